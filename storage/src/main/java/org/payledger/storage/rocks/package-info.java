/** Stores on RocksDB, with a column family for each table and one for the journal. */
package org.payledger.storage.rocks;
