package org.payledger.server.http.bytes;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Bytes that have arrived and are yet to be parsed. What is parsed is read where it lies, so nothing here is ever
 * overwritten: bytes are appended, or go to a new array. With none left, it holds no memory.
 */
public abstract class Unparsed {
    private static final byte[] EMPTY = {};

    protected byte[] bytes = EMPTY;
    /** Where the unparsed bytes start, how far they are known to have no line feed, and where they end. */
    protected int start;
    protected int searched;
    protected int end;
    /** How far the array may be filled. */
    private int limit;

    public final void add(ByteBuffer more) {
        int length = more.remaining();
        reserve(length);
        more.get(bytes, end, length);
        end += length;
    }

    /** Bytes that have nothing to follow stay in the array that they are in. */
    public final void add(byte[] more, int from, int length) {
        if (start == end) {
            bytes = more;
            start = searched = from;
            end = limit = from + length;
            return;
        }
        reserve(length);
        System.arraycopy(more, from, bytes, end, length);
        end += length;
    }

    public final int unparsedBytes() {
        return end - start;
    }

    public final int heldBytes() {
        return bytes.length;
    }

    public final boolean startsWith(byte[] prefix) {
        return Arrays.equals(bytes, start, Math.min(end, start + prefix.length), prefix, 0, prefix.length);
    }

    public final void appendTo(StringBuilder text) {
        text.append(new String(bytes, start, end - start, StandardCharsets.ISO_8859_1));
    }

    /** Moves {@link #searched} to the next line feed, and returns whether there is one. */
    public final boolean findLineFeed() {
        searched = Words.lineFeed(bytes, searched, end);
        return searched < end;
    }

    public final void skipTo(int index) {
        start = searched = index;
        if (start == end) discard();
    }

    public final void discard() {
        bytes = EMPTY;
        start = searched = end = limit = 0;
    }

    private void reserve(int length) {
        if (end + length <= limit) return;
        int kept = end - start;
        bytes = kept == 0 ? new byte[length] : Arrays.copyOfRange(bytes, start, start + 2 * kept + length);
        searched -= start;
        start = 0;
        end = kept;
        limit = bytes.length;
    }
}
