package org.payledger.storage.lsm.run;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Row;

/**
 * Where each block of a run lies, and its <b>separator</b>: the shortest start of its first key that is above every
 * key before it. Four columns follow each other: the separators' {@linkplain Bytes#prefix prefixes}, the blocks' end
 * offsets, the separators' end offsets, and the separators.
 */
public final class BlockIndex {
    static final int FIXED_BYTES_PER_BLOCK = 2 * Long.BYTES + Integer.BYTES;

    private final Region columns;
    private final int blocks;

    BlockIndex(Region columns, int blocks) {
        this.columns = columns;
        this.blocks = blocks;
    }

    int blocks() {
        return blocks;
    }

    /** The offset of a block in the file; for the block after the last, the end of the blocks. */
    public long start(int block) {
        return block == 0 ? 0 : columns.getLong((blocks + block - 1L) * Long.BYTES);
    }

    /** The prefix of a block's separator. */
    long prefix(int block) {
        return columns.getLong((long) block * Long.BYTES);
    }

    /** The only block that can hold a key. */
    int blockOf(byte[] key, int keyLength, long prefix) {
        int high = columns.floor(prefix);
        if (prefix(high) < prefix) return high;
        // The separators after this one, up to that one, all have the key's prefix.
        int low = prefix == Long.MIN_VALUE ? 0 : columns.floor(prefix - 1);
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (separatorAtMost(middle, key, keyLength)) low = middle;
            else
                high = middle - 1;
        }
        return low;
    }

    private boolean separatorAtMost(int block, byte[] key, int keyLength) {
        long end = 2L * Long.BYTES * blocks + (long) Integer.BYTES * block;
        int from = columns.getInt(end - Integer.BYTES);
        int length = columns.getInt(end) - from;
        long start = (long) FIXED_BYTES_PER_BLOCK * blocks + from;
        for (int i = Long.BYTES; i < Math.min(length, keyLength); i++) {
            int order = Byte.compareUnsigned(columns.getByte(start + i), key[i]);
            if (order != 0) return order < 0;
        }
        return length <= keyLength;
    }

    /** Collects the index while a run is written. */
    static final class Builder {
        private final ByteArrayOutputStream separators = new ByteArrayOutputStream();
        private long[] prefixes = new long[64];
        private long[] blockEnds = new long[64];
        private int[] separatorEnds = new int[64];
        private int blocks;

        int blocks() {
            return blocks;
        }

        void startBlock(Row first, int separatorLength) {
            if (blocks == prefixes.length) {
                prefixes = Arrays.copyOf(prefixes, 2 * blocks);
                blockEnds = Arrays.copyOf(blockEnds, 2 * blocks);
                separatorEnds = Arrays.copyOf(separatorEnds, 2 * blocks);
            }
            prefixes[blocks] = Bytes.prefix(first.key, first.keyOffset, separatorLength);
            // A prefix says all of a short separator, unless its padding could be taken for the separator's own zeros.
            if (separatorLength > Long.BYTES
                    || (separatorLength > 0 && first.key[first.keyOffset + separatorLength - 1] == 0)) {
                separators.write(first.key, first.keyOffset, separatorLength);
            }
            separatorEnds[blocks] = separators.size();
        }

        void endBlock(long offset) {
            blockEnds[blocks++] = offset;
        }

        /** Returns the number of bytes written. */
        long writeTo(OutputStream out) throws IOException {
            ByteBuffer fixed = ByteBuffer.allocate(FIXED_BYTES_PER_BLOCK * blocks).order(ByteOrder.LITTLE_ENDIAN);
            fixed.asLongBuffer().put(prefixes, 0, blocks).put(blockEnds, 0, blocks);
            fixed.position(2 * Long.BYTES * blocks).asIntBuffer().put(separatorEnds, 0, blocks);
            out.write(fixed.array());
            separators.writeTo(out);
            return (long) fixed.capacity() + separators.size();
        }
    }
}
