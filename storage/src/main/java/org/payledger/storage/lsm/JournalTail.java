package org.payledger.storage.lsm;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.payledger.ledger.store.Slice;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.JournalPage;

/** The records after the journal's last full {@linkplain JournalPage page}, end to end. */
final class JournalTail {
    private final int[] starts = new int[JournalPage.RECORDS + 1];
    private byte[] bytes = Bytes.NONE;
    private int count;

    JournalTail(List<byte[]> records) {
        for (byte[] record : records)
            add(record, 0, record.length);
    }

    JournalTail copy() {
        JournalTail copy = new JournalTail(List.of());
        System.arraycopy(starts, 0, copy.starts, 0, count + 1);
        copy.bytes = Arrays.copyOf(bytes, starts[count]);
        copy.count = count;
        return copy;
    }

    boolean isFull() {
        return count == JournalPage.RECORDS;
    }

    void add(byte[] record, int offset, int length) {
        int at = starts[count];
        bytes = Bytes.atLeast(bytes, Math.addExact(at, length));
        System.arraycopy(record, offset, bytes, at, length);
        starts[++count] = at + length;
    }

    void record(int index, Slice record) {
        record.set(bytes, starts[index], starts[index + 1] - starts[index]);
    }

    private byte[] record(int index) {
        return Arrays.copyOfRange(bytes, starts[index], starts[index + 1]);
    }

    List<byte[]> records() {
        return IntStream.range(0, count).mapToObj(this::record).toList();
    }

    int maxPageBytes() {
        return JournalPage.HEADER_BYTES + count * Bytes.MAX_VARINT_BYTES + starts[count];
    }

    /** Moves the records into a page, and returns its length. */
    int drainTo(byte[] page) {
        int at = JournalPage.HEADER_BYTES;
        for (int i = 0; i < count; i++)
            at = Bytes.putVarint(page, at, starts[i + 1] - starts[i]);
        Bytes.putInt(page, 0, at);
        int length = starts[count];
        System.arraycopy(bytes, 0, page, at, length);
        count = 0;
        bytes = Bytes.unlessLarge(bytes);
        return at + length;
    }
}
