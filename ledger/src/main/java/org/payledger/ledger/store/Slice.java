package org.payledger.ledger.store;

/** Points at some bytes in another's array. It is reused, and its bytes must not be changed. */
public final class Slice {
    public byte[] bytes = {};
    public int offset;
    public int length;

    public void set(byte[] array, int from, int count) {
        bytes = array;
        offset = from;
        length = count;
    }
}
