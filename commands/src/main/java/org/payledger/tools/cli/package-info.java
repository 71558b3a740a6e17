/** What all commands share: finding the cluster, printing results, showing progress and reporting failure. */
package org.payledger.tools.cli;
