package org.payledger.ledger.protocol;

import java.util.function.LongUnaryOperator;

/** A search for the last record that is not later than a time. It is known to lie from one position up to another. */
public record Seek(long time, long low, long high) {
    /** Its position. A shard and a gateway ask for the times of the same records on the way. */
    public long find(LongUnaryOperator timeAt) {
        long found = low;
        for (long last = high; found < last && time > 0;) {
            long middle = (found + last + 1) >>> 1;
            if (timeAt.applyAsLong(middle) <= time) {
                found = middle;
            } else {
                last = middle - 1;
            }
        }
        return found;
    }
}
