/** {@code payledger verify}: starts the cluster's own full check, and reports it. */
package org.payledger.tools.verify;
