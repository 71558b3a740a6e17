package org.payledger.server.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.Stopwatch;

/**
 * The frames of one log entry. The entry is a version byte, the leader's clock, from version 2 its stopwatch, and then
 * each frame after its id and length.
 */
record Batch(long clockMicros, @Nullable Stopwatch stopwatch, List<Frame> frames) {
    private static final byte UNTIMED = 1;
    private static final byte VERSION = 2;

    byte[] encode() {
        int size = 1 + (stopwatch == null ? 1 : 3) * Long.BYTES;
        for (Frame frame : frames)
            size += Long.BYTES + Integer.BYTES + frame.size();
        ByteBuffer entry = ByteBuffer.allocate(size).put(stopwatch == null ? UNTIMED : VERSION).putLong(clockMicros);
        if (stopwatch != null) entry.putLong(stopwatch.run()).putLong(stopwatch.micros());
        for (Frame frame : frames)
            entry.putLong(frame.id()).putInt(frame.size()).put(frame.calls());
        return entry.array();
    }

    static Batch decode(ByteBuffer entry) {
        byte version = entry.get();
        if (version != VERSION && version != UNTIMED) {
            throw new IllegalStateException(
                    "a log entry has format " + version + ", and this release knows only 1 to " + VERSION);
        }
        long clockMicros = entry.getLong();
        Stopwatch stopwatch = version == UNTIMED ? null : new Stopwatch(entry.getLong(), entry.getLong());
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
        return new Batch(clockMicros, stopwatch, frames);
    }
}
