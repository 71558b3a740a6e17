package org.payledger.server.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The frames of one log entry. The entry is a version byte, the leader's clock, then each frame after its id and length. */
record Batch(long clockMicros, List<Frame> frames) {
    private static final byte VERSION = 1;

    byte[] encode() {
        int size = 1 + Long.BYTES;
        for (Frame frame : frames)
            size += Long.BYTES + Integer.BYTES + frame.size();
        ByteBuffer entry = ByteBuffer.allocate(size).put(VERSION).putLong(clockMicros);
        for (Frame frame : frames)
            entry.putLong(frame.id()).putInt(frame.size()).put(frame.calls());
        return entry.array();
    }

    static Batch decode(ByteBuffer entry) {
        byte version = entry.get();
        if (version != VERSION) {
            throw new IllegalStateException(
                    "a log entry has format " + version + ", and this release knows only " + VERSION);
        }
        long clockMicros = entry.getLong();
        List<Frame> frames = new ArrayList<>();
        while (entry.hasRemaining()) {
            long id = entry.getLong();
            int length = entry.getInt();
            if (length < 0 || length > entry.remaining())
                throw new IllegalStateException("a frame overruns its log entry");
            byte[] frame = new byte[length];
            entry.get(frame);
            frames.add(new Frame(id, frame));
        }
        return new Batch(clockMicros, frames);
    }
}
