package org.payledger.server.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.Stopwatch;

/**
 * The frames of one log entry. The entry is a version byte, the leader's clock, from version 2 its stopwatch, in
 * version 3 its count of forced quorums, and then each frame after its id and length.
 */
record Batch(long clockMicros, @Nullable Stopwatch stopwatch, int forcedQuorums, List<Frame> frames) {
    private static final byte UNTIMED = 1;
    private static final byte VERSION = 3;
    /** The count in an entry of an earlier release. */
    private static final int UNCOUNTED = -1;

    byte[] encode() {
        Stopwatch reading = Objects.requireNonNull(stopwatch, "only the latest version is written");
        int size = 1 + 3 * Long.BYTES + Integer.BYTES;
        for (Frame frame : frames)
            size += Long.BYTES + Integer.BYTES + frame.size();
        ByteBuffer entry = ByteBuffer.allocate(size).put(VERSION).putLong(clockMicros).putLong(reading.run())
                .putLong(reading.micros()).putInt(forcedQuorums);
        for (Frame frame : frames)
            entry.putLong(frame.id()).putInt(frame.size()).put(frame.calls());
        return entry.array();
    }

    /** Starts the entry on a shard, by the rules of the release that wrote it. */
    void beginOn(Shard shard) {
        if (stopwatch == null || forcedQuorums == UNCOUNTED) {
            shard.begin(clockMicros, stopwatch);
        } else {
            shard.begin(clockMicros, stopwatch, forcedQuorums);
        }
    }

    static Batch decode(ByteBuffer entry) {
        byte version = entry.get();
        if (version < UNTIMED || version > VERSION) {
            throw new IllegalStateException(
                    "a log entry has format " + version + ", and this release knows only 1 to " + VERSION);
        }
        long clockMicros = entry.getLong();
        Stopwatch stopwatch = version == UNTIMED ? null : new Stopwatch(entry.getLong(), entry.getLong());
        int forcedQuorums = version == VERSION ? entry.getInt() : UNCOUNTED;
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
