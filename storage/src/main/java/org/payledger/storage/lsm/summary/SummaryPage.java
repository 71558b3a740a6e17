package org.payledger.storage.lsm.summary;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.PageSums;
import org.payledger.storage.lsm.run.RunInfo;

/**
 * Reads one page of ascending numbers, in the code of Elias and Fano. Each number's distance from the first is split in two.
 * The low parts have a fixed width. The high parts are in unary: that of number {@code i} sets bit {@code high + i}. That
 * takes under two bits more than any code could, however unevenly the numbers lie.
 *
 * <pre>checksum, 4 B | count, 2 B | width, 2 B | first number | low parts | high parts, from a new word</pre>
 */
public final class SummaryPage {
    public static final int BYTES = PageSums.PAGE_BYTES;
    /** Above every number. */
    public static final long END = Long.MAX_VALUE;
    static final int MAX_NUMBERS = BYTES * Byte.SIZE / 2;
    private static final int HEADER_WORDS = 2;
    private static final int WORDS = BYTES / Long.BYTES;

    private byte[] bytes = Bytes.NONE;
    private int start;
    private int count;
    private int width;
    private long first;
    private int highWords;
    /** The word of high parts that is being read, and those of its bits that have not been. */
    private int word;
    private long unread;
    private int index;

    /** Whether a page holds so many numbers, whose last is so much above their first. */
    static boolean fits(int count, long span) {
        int width = widthFor(count, span);
        return wordsOf((long) count * width) + wordsOf((span >>> width) + count) <= WORDS - HEADER_WORDS;
    }

    private static int widthFor(int count, long span) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(span / count | 1);
    }

    private static int wordsOf(long bits) {
        return (int) Math.ceilDiv(bits, Long.SIZE);
    }

    /** The page of some numbers that {@linkplain #fits fit}. Its checksum ties it to its place in its file. */
    public static byte[] encode(long[] numbers, int count, String file, int page) {
        int width = widthFor(count, numbers[count - 1] - numbers[0]);
        int highWords = HEADER_WORDS + wordsOf((long) count * width);
        long[] words = new long[WORDS];
        words[0] = (long) count << 32 | (long) width << 48;
        words[1] = numbers[0];
        for (int i = 0; i < count; i++) {
            long distance = numbers[i] - numbers[0];
            long low = distance & ((1L << width) - 1);
            int bit = HEADER_WORDS * Long.SIZE + i * width;
            words[bit / Long.SIZE] |= low << bit;
            if (bit % Long.SIZE + width > Long.SIZE) words[bit / Long.SIZE + 1] |= low >>> -bit;
            int high = (int) (distance >>> width) + i;
            words[highWords + high / Long.SIZE] |= 1L << high;
        }
        byte[] bytes = new byte[BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words);
        Bytes.putInt(bytes, 0, checksum(bytes, 0, file, page));
        return bytes;
    }

    static boolean isSound(byte[] bytes, int start, String file, int page) {
        return Bytes.getInt(bytes, start) == checksum(bytes, start, file, page);
    }

    private static int checksum(byte[] bytes, int start, String file, int page) {
        return RunInfo.blockChecksum(file, page, bytes, start + Integer.BYTES, BYTES - Integer.BYTES);
    }

    /** Moves to the start of a sound page. */
    public SummaryPage open(byte[] array, int offset) {
        bytes = array;
        start = offset;
        count = (char) (wordAt(0) >>> 32);
        width = (int) (wordAt(0) >>> 48);
        first = wordAt(1);
        highWords = HEADER_WORDS + wordsOf((long) count * width);
        word = 0;
        unread = wordAt(highWords);
        index = 0;
        return this;
    }

    /** Passes over most of the numbers that are below one, and over no other. */
    void approach(long number) {
        long high = Math.max(0, number - first) >>> width;
        for (int after = index + Long.bitCount(unread); after < count
                && (word + 1L) * Long.SIZE - after < high; after = index + Long.bitCount(unread)) {
            index = after;
            unread = wordAt(highWords + ++word);
        }
    }

    /** The next number, or {@link #END}. */
    public long next() {
        if (index == count) return END;
        while (unread == 0)
            unread = wordAt(highWords + ++word);
        long high = (long) word * Long.SIZE + Long.numberOfTrailingZeros(unread) - index;
        unread &= unread - 1;
        int bit = HEADER_WORDS * Long.SIZE + index++ * width;
        long low = wordAt(bit / Long.SIZE) >>> bit;
        if (bit % Long.SIZE + width > Long.SIZE) low |= wordAt(bit / Long.SIZE + 1) << -bit;
        return first + (high << width | (low & ((1L << width) - 1)));
    }

    private long wordAt(int number) {
        return Bytes.getWord(bytes, start + number * Long.BYTES);
    }
}
