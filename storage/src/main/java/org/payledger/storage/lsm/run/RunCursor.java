package org.payledger.storage.lsm.run;

import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Row;

/** Decodes the rows that a {@link RunWriter} wrote. It can be moved to another run, to reuse its buffers. */
public final class RunCursor extends Row implements Cursor {
    private final BlockReader blocks;
    private int block;
    private int at;
    /** Whether {@link #seek} stopped at a row that {@link #next} has yet to give. */
    private boolean waiting;

    public RunCursor(Run run, BlockCache.Access cache) {
        blocks = new BlockReader(run, cache);
    }

    /** Moves to the row of a key, if the run has one. The key must start its array. */
    @SuppressWarnings("ReferenceEquality")
    public boolean find(Run run, Probe probe) {
        waiting &= run == blocks.run();
        blocks.switchTo(run);
        seek(probe.bytes, probe.length, probe.prefix);
        return waiting && compareKey(probe.bytes, 0, probe.length) == 0;
    }

    /** Moves to just before the first row whose key is at least the given one. Reads only one block. */
    void seek(byte[] from, int length, long prefix) {
        int wanted = blocks.run().index.blockOf(from, length, prefix);
        // Keys that are sought in order then decode each row once.
        boolean isAhead = waiting && wanted == block && compareKey(from, 0, length) < 0;
        waiting = false;
        if (!isAhead) enter(wanted);
        while (!waiting && at < blocks.end) {
            decode();
            long own = prefix();
            waiting = own > prefix || (own == prefix && compareKey(from, 0, length) >= 0);
        }
    }

    @Override
    public @Nullable Row next() {
        if (waiting) {
            waiting = false;
            return this;
        }
        if (at == blocks.end) {
            if (block + 1 == blocks.run().index.blocks()) return null;
            enter(block + 1);
        }
        decode();
        return this;
    }

    int block() {
        return block;
    }

    boolean endsBlock() {
        return at == blocks.end;
    }

    private void enter(int number) {
        blocks.load(number);
        block = number;
        value = blocks.rows;
        at = blocks.start;
        keyLength = 0;
        valueLength = 0;
    }

    private void decode() {
        int header = readVarint();
        int shared = header >>> 1;
        if (shared > keyLength) throw malformed();
        if ((header & 1) != 0) {
            keyLength = readVarint();
            valueLength = readVarint() - 1;
            if (keyLength < shared || keyLength > Row.MAX_KEY_BYTES) throw malformed();
            if (key.length < keyLength) key = Bytes.atLeast(key, keyLength);
        }
        int rest = keyLength - shared;
        int valueBytes = Math.max(valueLength, 0);
        if (valueBytes > blocks.end - at - rest) throw malformed();
        System.arraycopy(value, at, key, shared, rest);
        valueOffset = at + rest;
        at = valueOffset + valueBytes;
    }

    private int readVarint() {
        int number = 0;
        for (int shift = 0; shift < Integer.SIZE && at < blocks.end; shift += 7) {
            byte next = value[at++];
            number |= (next & 0x7F) << shift;
            if (next >= 0 && number >= 0) return number;
        }
        throw malformed();
    }

    private DamagedStore malformed() {
        return blocks.run().file.damaged("block " + block + " holds a malformed row");
    }
}
