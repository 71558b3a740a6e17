package org.payledger.storage.lsm;

import org.payledger.ledger.store.Slice;

/**
 * The journal's tree holds one row for each {@value #RECORDS} records, keyed by the page's number. Its value is the
 * offset of the first record, the records' lengths as varints, and the records.
 */
final class JournalPage {
    static final int RECORDS = 64;

    static final int HEADER_BYTES = Integer.BYTES;

    private JournalPage() {}

    static byte[] key(long position) {
        byte[] key = new byte[Long.BYTES];
        Bytes.putLong(key, 0, numberOf(position));
        return key;
    }

    private static long numberOf(long position) {
        return (position - 1) / RECORDS;
    }

    static int indexOf(long position) {
        return (int) ((position - 1) % RECORDS);
    }

    /** Reads one page's records. Reading them in order costs no search. */
    static final class Reader {
        private final Row page = new Row();
        private long number = -1;
        private int nextIndex;
        private int nextLength;
        private int nextRecord;

        boolean holds(long position) {
            return number == numberOf(position);
        }

        /** The row's bytes must stay valid until the next page is opened, or this one is closed. */
        void open(long position, Row row) {
            page.value = row.value;
            page.valueOffset = row.valueOffset;
            number = numberOf(position);
            rewind();
        }

        void close() {
            number = -1;
        }

        void record(long position, Slice record) {
            int index = indexOf(position);
            if (index < nextIndex) rewind();
            int at = nextLength;
            int start = nextRecord;
            int length = 0;
            for (int i = nextIndex; i <= index; i++) {
                start += length;
                length = page.value[at] & 0x7F;
                for (int shift = 7; page.value[at++] < 0; shift += 7)
                    length |= (page.value[at] & 0x7F) << shift;
            }
            nextIndex = index + 1;
            nextLength = at;
            nextRecord = start + length;
            record.set(page.value, start, length);
        }

        private void rewind() {
            nextIndex = 0;
            nextLength = page.valueOffset + HEADER_BYTES;
            nextRecord = page.valueOffset + Bytes.getInt(page.value, page.valueOffset);
        }
    }
}
