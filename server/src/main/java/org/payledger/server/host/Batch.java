package org.payledger.server.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.Stopwatch;

/**
 * The frames of one log entry. The entry is a version byte, the leader's clock, from version 2 its stopwatch, in
 * version 3 its count of forced quorums, and then each frame after its id and length.
 */
record Batch(long clockMicros, @Nullable Stopwatch stopwatch, int forcedQuorums, List<Frame> frames) {
    private static final byte UNTIMED = 1;
    private static final byte UNFORCED = 2;
    private static final byte VERSION = 3;

    byte[] encode() {
        byte version = stopwatch == null ? UNTIMED : forcedQuorums == 0 ? UNFORCED : VERSION;
        int size = 1 + (stopwatch == null ? 1 : 3) * Long.BYTES + (version == VERSION ? Integer.BYTES : 0);
        for (Frame frame : frames)
            size += Long.BYTES + Integer.BYTES + frame.size();
        ByteBuffer entry = ByteBuffer.allocate(size).put(version).putLong(clockMicros);
        if (stopwatch != null) entry.putLong(stopwatch.run()).putLong(stopwatch.micros());
        if (version == VERSION) entry.putInt(forcedQuorums);
        for (Frame frame : frames)
            entry.putLong(frame.id()).putInt(frame.size()).put(frame.calls());
        return entry.array();
    }

    static Batch decode(ByteBuffer entry) {
        byte version = entry.get();
        if (version < UNTIMED || version > VERSION) {
            throw new IllegalStateException(
                    "a log entry has format " + version + ", and this release knows only 1 to " + VERSION);
        }
        long clockMicros = entry.getLong();
        Stopwatch stopwatch = version == UNTIMED ? null : new Stopwatch(entry.getLong(), entry.getLong());
        int forcedQuorums = version == VERSION ? entry.getInt() : 0;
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
        return new Batch(clockMicros, stopwatch, forcedQuorums, frames);
    }
}
