package org.payledger.tools.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** What one loop measured during one step; or, added up, all loops. Latencies are in microseconds. */
final class Tally {
    private static final int DIGITS = 3;

    /** A tally as text, with each histogram whole, so that percentiles can be taken over several generators. */
    record Written(Map<Kind, String> latencies, long payments, long unsent, long resends, long markedAsReplays) {}

    private final long fromNanos;
    private final long untilNanos;
    private final Map<Kind, Histogram> latencies = new EnumMap<>(Kind.class);
    /** Payments acknowledged within the measured time, whenever they were due. */
    long payments;
    /** Payments that were due but never sent, because too many were outstanding. */
    long unsent;
    long resends;
    /** First answers that said that they were replays. */
    long markedAsReplays;

    Tally(long fromNanos, long untilNanos) {
        this.fromNanos = fromNanos;
        this.untilNanos = untilNanos;
    }

    void answered(Kind kind, long dueNanos, long nowNanos) {
        if (measures(dueNanos)) latency(kind).recordValue(Math.max(0, nowNanos - dueNanos) / 1000);
        if (kind.isPayment() && measures(nowNanos)) payments++;
    }

    private boolean measures(long nanos) {
        return nanos - fromNanos >= 0 && nanos - untilNanos < 0;
    }

    Map<Kind, Histogram> latencies() {
        return latencies;
    }

    Histogram latency(Kind kind) {
        return latencies.computeIfAbsent(kind, _ -> new Histogram(DIGITS));
    }

    Histogram overall() {
        Histogram all = new Histogram(DIGITS);
        latencies.values().forEach(all::add);
        return all;
    }

    Written written() {
        Map<Kind, String> texts = new EnumMap<>(Kind.class);
        latencies.forEach((kind, histogram) -> {
            ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoByteBuffer(bytes);
            texts.put(kind, Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length)));
        });
        return new Written(texts, payments, unsent, resends, markedAsReplays);
    }

    static Tally read(Written written) {
        Tally tally = new Tally(0, 0);
        written.latencies().forEach((kind, text) -> tally.latencies.put(kind,
                Histogram.decodeFromByteBuffer(ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0)));
        tally.payments = written.payments();
        tally.unsent = written.unsent();
        tally.resends = written.resends();
        tally.markedAsReplays = written.markedAsReplays();
        return tally;
    }

    void add(Tally other) {
        other.latencies.forEach((kind, histogram) -> latency(kind).add(histogram));
        payments += other.payments;
        unsent += other.unsent;
        resends += other.resends;
        markedAsReplays += other.markedAsReplays;
    }
}
