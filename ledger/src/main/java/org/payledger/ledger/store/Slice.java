package org.payledger.ledger.store;

/** Points at some bytes in another's array. It is reused, and its bytes must not be changed. */
public final class Slice {
    /** Stands for no {@link #place}. */
    public static final long NOWHERE = 0;

    public byte[] bytes = {};
    public int offset;
    public int length;
    /** Where a store has found these bytes as a row's value. Only that store can make sense of it, and it may go stale. */
    public long place;

    public void set(byte[] array, int from, int count) {
        bytes = array;
        offset = from;
        length = count;
        place = NOWHERE;
    }
}
