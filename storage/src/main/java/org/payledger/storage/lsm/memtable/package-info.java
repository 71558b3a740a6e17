/**
 * Memtables, which hold a tree's recent rows outside the heap, with the undo log that lets a view see their earlier
 * values. Only the store's owner writes to one.
 */
package org.payledger.storage.lsm.memtable;
