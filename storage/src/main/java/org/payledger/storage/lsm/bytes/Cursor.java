package org.payledger.storage.lsm.bytes;

import org.jspecify.annotations.Nullable;

/** Rows, tombstones included, in key order unless its maker says otherwise. */
public interface Cursor {
    /** The next row, which is valid until the next call; null at the end. */
    @Nullable
    Row next();
}
