package org.payledger.storage.lsm;

import org.jspecify.annotations.Nullable;

/** Rows in key order, tombstones included. */
interface Cursor {
    /** The next row, which is valid until the next call; null at the end. */
    @Nullable
    Row next();
}
