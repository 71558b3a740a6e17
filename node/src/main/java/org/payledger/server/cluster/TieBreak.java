package org.payledger.server.cluster;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of two clocks is right while no third is heard. Each node <b>remembers</b> the last time that enough clocks
 * agreed on, and carries it forward by its monotonic clock. That stands in for the third. Thread-safe.
 */
public final class TieBreak {
    /** Clocks that are this close agree. */
    public static final long AGREEMENT_MICROS = TimeUnit.SECONDS.toMicros(1);
    /** A machine's monotonic clock drifts with its date, so two that drift apart each remember their own. */
    private static final long DRIFT_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final LongSupplier nanos;
    /** What each node remembers, less this node's monotonic clock. */
    private final Map<Integer, Long> memories = new ConcurrentHashMap<>();
    private volatile LongSupplier ledgerMicros = () -> 0;

    TieBreak(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Takes a time that the ledger and its clocks have both reached, which outlives a restart. */
    void consult(LongSupplier reachedMicros) {
        ledgerMicros = reachedMicros;
    }

    /** @param micros null if the node remembers nothing, as after its start */
    void remember(int node, @Nullable Long micros) {
        memories.compute(node, (_, _) -> micros == null ? null : micros - nanos.getAsLong() / 1000);
    }

    @Nullable
    Long memoryOf(int node) {
        Long offset = memories.get(node);
        return offset == null ? null : offset + nanos.getAsLong() / 1000;
    }

    /**
     * One of two times, or empty if either may be far wrong.
     *
     * @param earliestDate the earlier of the two clocks as they are set, with any jump that is still in doubt
     * @param vouched the only one of the two that a time daemon vouches for. Its source may be wrong, so it settles only a drift
     */
    OptionalLong between(List<Integer> nodes, long early, long late, long earliestDate, @Nullable Long vouched) {
        List<Boolean> forLate = votesForLate(nodes, early, late);
        if (forLate.size() == 1) return OptionalLong.of(forLate.getFirst() ? late : early);
        long reached = ledgerMicros.getAsLong() - AGREEMENT_MICROS;
        // A replica may have yet to apply the entries that show a step back, so the later clock must be the nearer too.
        boolean earlyIsPast = early < reached && reached <= late && late - reached < reached - early;
        boolean earlyIsCorrected = Math.abs(late - earliestDate) <= AGREEMENT_MICROS;
        if (earlyIsPast || earlyIsCorrected) return OptionalLong.of(late);
        if (late - early > DRIFT_MICROS) return OptionalLong.empty();
        if (vouched != null) return OptionalLong.of(vouched);
        return forLate.isEmpty() ? OptionalLong.empty() : OptionalLong.of(early);
    }

    /** The distinct verdicts of these nodes' memories on whether the later of two clocks is right. */
    List<Boolean> votesForLate(List<Integer> nodes, long early, long late) {
        return nodes.stream().map(this::memoryOf).filter(Objects::nonNull)
                .map(memory -> late - memory <= Math.min((late - early) / 2, DRIFT_MICROS)).distinct().toList();
    }
}
