package org.payledger.storage.lsm;

import java.util.Arrays;

/**
 * The journal's tree holds one row for each {@value #RECORDS} records, keyed by the page's number. Its value is the
 * offset of the first record, the records' lengths as varints, and the records.
 */
final class JournalPage {
    static final int RECORDS = 64;

    private static final int HEADER_BYTES = Integer.BYTES;

    private JournalPage() {}

    static byte[] key(long position) {
        byte[] key = new byte[Long.BYTES];
        Bytes.putLong(key, 0, (position - 1) / RECORDS);
        return key;
    }

    static int indexOf(long position) {
        return (int) ((position - 1) % RECORDS);
    }

    static int maxBytes(byte[][] records) {
        int bytes = HEADER_BYTES;
        for (byte[] record : records)
            bytes = Math.addExact(bytes, Bytes.MAX_VARINT_BYTES + record.length);
        return bytes;
    }

    /** Returns the page's length. */
    static int pack(byte[][] records, byte[] page) {
        int at = HEADER_BYTES;
        for (byte[] record : records)
            at = Bytes.putVarint(page, at, record.length);
        Bytes.putInt(page, 0, at);
        for (byte[] record : records) {
            System.arraycopy(record, 0, page, at, record.length);
            at += record.length;
        }
        return at;
    }

    static byte[] record(Row page, int index) {
        int start = page.valueOffset + Bytes.getInt(page.value, page.valueOffset);
        int at = page.valueOffset + HEADER_BYTES;
        int length = 0;
        for (int i = 0; i <= index; i++) {
            start += length;
            length = page.value[at] & 0x7F;
            for (int shift = 7; page.value[at++] < 0; shift += 7)
                length |= (page.value[at] & 0x7F) << shift;
        }
        return Arrays.copyOfRange(page.value, start, start + length);
    }
}
