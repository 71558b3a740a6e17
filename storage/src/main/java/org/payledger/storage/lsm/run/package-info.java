/**
 * Runs, which are immutable sorted files: their layout, blocks, indexes and filters, how they are read, written and
 * cached, and which of them to merge. Any thread may read a run.
 */
package org.payledger.storage.lsm.run;
