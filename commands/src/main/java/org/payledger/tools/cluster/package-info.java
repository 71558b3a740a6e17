/** The commands that make, run, show and change a cluster. */
package org.payledger.tools.cluster;
