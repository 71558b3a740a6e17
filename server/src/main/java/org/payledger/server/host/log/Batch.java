package org.payledger.server.host.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.LaterFormat;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;

/**
 * The frames of one log entry. The entry is a format byte, from format 4 the version of its rules, the leader's clock,
 * from format 2 its stopwatch, from format 3 its count of forced quorums, from format 4 its latest digest and that
 * one's time, from the rules of 0.5.0 the jump that the leader's clock leaves out, from those of 0.6.0 a flag and any lapsed stopwatch,
 * from those of 0.8.0 the time up to which its outcomes are vouched for, and then each frame after its id and length.
 *
 * @param doubtedMicros how far the clocks have jumped ahead of {@code clockMicros}, while that is in doubt. It is negated if only half of them are ahead
 * @param lapsed see {@link Shard#noteLapsed}
 * @param digestTime -1 if there is no digest
 * @param vouchedTime the leader's {@link UnvouchedWrites#vouchedTime}, which is never after {@code digestTime}. It is -1 under earlier rules
 */
public record Batch(RuleVersion rules, long clockMicros, long doubtedMicros, @Nullable Stopwatch stopwatch,
        @Nullable Stopwatch lapsed, int forcedQuorums,
        long digestTime, long digest, long vouchedTime, List<Part> frames) {
    /** A {@link Frame}, whose calls may lie in a larger array. */
    public record Part(long id, byte[] bytes, int from, int size) {
        static Part of(Frame frame) {
            return new Part(frame.id(), frame.calls(), 0, frame.size());
        }

        public Decoder calls() {
            return new Decoder(bytes, from, size);
        }
    }

    /** A shard that serves logs an entry every second, and elects a leader in about as long. */
    private static final long LONGEST_SERVING_STEP_MICROS = TimeUnit.SECONDS.toMicros(5);
    private static final byte UNTIMED = 1;
    private static final byte COUNTED = 3;
    private static final byte FORMAT = 4;

    byte[] encode() {
        Stopwatch reading = Objects.requireNonNull(stopwatch, "only the latest format is written");
        int size = 2 + (hasDoubt(rules) ? 6 : 5) * Long.BYTES + Integer.BYTES;
        if (hasLapse(rules)) size += 1 + (lapsed == null ? 0 : 2 * Long.BYTES);
        if (hasVouchedTime(rules)) size += Long.BYTES;
        for (Part frame : frames)
            size += Long.BYTES + Integer.BYTES + frame.size();
        ByteBuffer entry = ByteBuffer.allocate(size).put(FORMAT).put((byte) rules.ordinal())
                .putLong(clockMicros).putLong(reading.run())
                .putLong(reading.micros()).putInt(forcedQuorums).putLong(digestTime).putLong(digest);
        if (hasDoubt(rules)) entry.putLong(doubtedMicros);
        if (hasLapse(rules)) {
            entry.put((byte) (lapsed == null ? 0 : 1));
            if (lapsed != null) entry.putLong(lapsed.run()).putLong(lapsed.micros());
        }
        if (hasVouchedTime(rules)) entry.putLong(vouchedTime);
        for (Part frame : frames)
            entry.putLong(frame.id()).putInt(frame.size()).put(frame.bytes, frame.from, frame.size);
        return entry.array();
    }

    public List<Decoder> calls() {
        List<Decoder> calls = new ArrayList<>(frames.size());
        for (Part frame : frames)
            calls.add(frame.calls());
        return calls;
    }

    /** Starts the entry on a shard, by the rules of the release that wrote it. */
    public void beginOn(Shard shard) {
        shard.doubtClocks(doubtedMicros);
        shard.noteLapsed(lapsed);
        if (rules.atLeast(RuleVersion.V0_9)) shard.takeForAnOutage(LONGEST_SERVING_STEP_MICROS);
        shard.begin(rules, clockMicros, stopwatch, forcedQuorums);
    }

    /** Applies the whole entry, where nobody waits for its replies. */
    public void replayOn(Shard shard) {
        beginOn(shard);
        frames.forEach(frame -> shard.apply(frame.calls(), false, frame.id()));
        shard.end();
    }

    public static Batch decode(ByteBuffer entry) {
        byte format = entry.get();
        if (format > FORMAT) throw new LaterFormat("a log entry of format " + format);
        if (format < UNTIMED) throw new IllegalStateException("a log entry has format " + format);
        RuleVersion rules = rules(format, entry);
        long clockMicros = entry.getLong();
        Stopwatch stopwatch = format == UNTIMED ? null : new Stopwatch(entry.getLong(), entry.getLong());
        int forcedQuorums = format >= COUNTED ? entry.getInt() : 0;
        long digestTime = format == FORMAT ? entry.getLong() : -1;
        long digest = format == FORMAT ? entry.getLong() : 0;
        long doubtedMicros = hasDoubt(rules) ? entry.getLong() : 0;
        Stopwatch lapsed = hasLapse(rules) && entry.get() != 0 ? new Stopwatch(entry.getLong(), entry.getLong()) : null;
        long vouchedTime = hasVouchedTime(rules) ? entry.getLong() : -1;
        List<Part> frames = new ArrayList<>();
        while (entry.hasRemaining()) {
            long id = entry.getLong();
            int length = entry.getInt();
            if (length < 0 || length > entry.remaining())
                throw new IllegalStateException("a frame overruns its log entry");
            frames.add(new Part(id, entry.array(), entry.arrayOffset() + entry.position(), length));
            entry.position(entry.position() + length);
        }
        return new Batch(rules, clockMicros, doubtedMicros, stopwatch, lapsed, forcedQuorums, digestTime, digest,
                vouchedTime, frames);
    }

    private static boolean hasDoubt(RuleVersion rules) {
        return rules.atLeast(RuleVersion.V0_5);
    }

    private static boolean hasLapse(RuleVersion rules) {
        return rules.atLeast(RuleVersion.V0_6);
    }

    private static boolean hasVouchedTime(RuleVersion rules) {
        return rules.atLeast(RuleVersion.V0_8);
    }

    private static RuleVersion rules(byte format, ByteBuffer entry) {
        if (format < FORMAT) return format == COUNTED ? RuleVersion.V0_3 : RuleVersion.V0_2;
        return RuleVersion.numbered(RuleVersion.V0_2.number() + Byte.toUnsignedInt(entry.get()), "a log entry");
    }
}
