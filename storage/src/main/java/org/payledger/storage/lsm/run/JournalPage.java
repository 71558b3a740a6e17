package org.payledger.storage.lsm.run;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.payledger.ledger.store.Slice;
import org.payledger.storage.lsm.bytes.Bytes;

/**
 * The journal's tree holds one row for each {@value #RECORDS} records, keyed by the page's number. Its value is the
 * offset of the first record, the records' lengths as varints, and the records.
 */
public final class JournalPage {
    public static final int RECORDS = 64;

    public static final int HEADER_BYTES = Integer.BYTES;

    private JournalPage() {}

    public static byte[] key(long position) {
        byte[] key = new byte[Long.BYTES];
        Bytes.putLong(key, 0, numberOf(position));
        return key;
    }

    private static long numberOf(long position) {
        return (position - 1) / RECORDS;
    }

    public static int indexOf(long position) {
        return (int) ((position - 1) % RECORDS);
    }

    /** Reads one page's records. Reading them in order, or one again, costs no search. */
    public static final class Reader {
        private ByteBuffer page = ByteBuffer.wrap(Bytes.NONE);
        private byte[] copy = Bytes.NONE;
        private long number = -1;
        private int nextIndex;
        private int nextLength;
        private int nextRecord;
        private int copiedLength;

        public boolean holds(long position) {
            return number == numberOf(position);
        }

        /** The bytes must stay valid until the next page is opened, or this one is closed. */
        public void open(long position, ByteBuffer bytes) {
            page = bytes.order(ByteOrder.LITTLE_ENDIAN);
            number = numberOf(position);
            rewind();
        }

        public void close() {
            number = -1;
        }

        public void record(long position, Slice record) {
            int index = indexOf(position);
            if (index != nextIndex - 1) copy(index);
            record.set(copy, 0, copiedLength);
        }

        private void copy(int index) {
            if (index < nextIndex) rewind();
            int at = nextLength;
            int start = nextRecord;
            int length = 0;
            for (int i = nextIndex; i <= index; i++) {
                start += length;
                byte next = page.get(at++);
                length = next & 0x7F;
                for (int shift = 7; next < 0; shift += 7) {
                    next = page.get(at++);
                    length |= (next & 0x7F) << shift;
                }
            }
            if (copy.length < length) copy = Bytes.atLeast(copy, length);
            page.get(start, copy, 0, length);
            copiedLength = length;
            nextIndex = index + 1;
            nextLength = at;
            nextRecord = start + length;
        }

        private void rewind() {
            nextIndex = 0;
            nextLength = HEADER_BYTES;
            nextRecord = page.getInt(0);
        }
    }
}
