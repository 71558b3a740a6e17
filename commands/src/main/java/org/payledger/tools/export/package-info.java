/**
 * {@code payledger export}: the ledger as of one time, as a file. Partitions are read in parallel and written a page
 * at a time, so memory does not grow with the ledger.
 */
package org.payledger.tools.export;
