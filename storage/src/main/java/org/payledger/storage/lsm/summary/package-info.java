/** Summaries of sealed runs. One page of a summary tells which of many runs may hold a key. */
package org.payledger.storage.lsm.summary;
