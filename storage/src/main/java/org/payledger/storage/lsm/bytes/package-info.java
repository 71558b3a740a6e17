/** What the other parts of the store share: rows and cursors over them, byte arrays, and memory outside the heap. */
package org.payledger.storage.lsm.bytes;
