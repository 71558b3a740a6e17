package org.payledger.storage.lsm.run;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.payledger.storage.lsm.bytes.Bytes;

/**
 * What always stays in memory of a {@link Region}: each page's checksum, and the first word of each page of the sorted
 * words with which the region may begin. It does not change once every page has been noted.
 */
public final class PageSums {
    public static final int PAGE_BYTES = 4096;
    static final int PAGE_WORDS = PAGE_BYTES / Long.BYTES;

    final long regionBytes;
    final int sortedWords;
    final long[] firstWords;
    private final int[] checksums;

    public PageSums(long regionBytes, int sortedWords) {
        this.regionBytes = regionBytes;
        this.sortedWords = sortedWords;
        checksums = new int[Math.toIntExact(Math.ceilDiv(regionBytes, PAGE_BYTES))];
        firstWords = new long[Math.ceilDiv(sortedWords, PAGE_WORDS)];
    }

    int pages() {
        return checksums.length;
    }

    /** Takes some whole pages, which begin at an offset in the region. */
    public void note(long offset, byte[] bytes, int length) {
        for (int at = 0; at < length; at += PAGE_BYTES) {
            int page = (int) ((offset + at) / PAGE_BYTES);
            checksums[page] = checksum(ByteBuffer.wrap(bytes, at, Math.min(PAGE_BYTES, length - at)));
            if (page < firstWords.length) firstWords[page] = Bytes.getWord(bytes, at);
        }
    }

    boolean matches(int page, ByteBuffer bytes) {
        return checksum(bytes) == checksums[page];
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    public int encodedBytes() {
        return Integer.BYTES * checksums.length + Long.BYTES * firstWords.length;
    }

    public void write(ByteBuffer out) {
        for (int checksum : checksums)
            out.putInt(checksum);
        for (long word : firstWords)
            out.putLong(word);
    }

    public void read(ByteBuffer in) {
        for (int page = 0; page < checksums.length; page++)
            checksums[page] = in.getInt();
        for (int page = 0; page < firstWords.length; page++)
            firstWords[page] = in.getLong();
    }
}
