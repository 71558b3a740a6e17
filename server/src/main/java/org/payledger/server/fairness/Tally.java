package org.payledger.server.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Adds up what each API key has lately written through all nodes, and names the keys whose batches give way. Batches give way to
 * another key's single writes, and to the batches of a key that writes far less. Single writes never give way: that costs some
 * of the cluster's capacity, and they may be the peak that it was sized for. Any thread may call it.
 */
public final class Tally {
    /**
     * One key's recent writes.
     *
     * @param singles those that were requests, or calls in a stream
     * @param items those that were in batches
     */
    public record Count(long key, long singles, long items) {
        long total() {
            return singles + items;
        }

        private Count plus(Count other) {
            return new Count(key, singles + other.singles, items + other.items);
        }
    }

    /** What one node has seen. */
    public record Report(List<Count> counts) {}

    /** @param nanos the tally's clock, by which all nodes {@linkplain Pace probe} together */
    public record Verdict(List<Long> givingWay, long nanos) {}

    /** Fewer writes than this would be over before anyone had given way. */
    private static final int FEWEST = 3;
    /** A key gives way until its share has fallen by this factor below where it would begin to, so that it does not flap. */
    private static final int MARGIN = 4;
    private static final long JUDGING_NANOS = MILLISECONDS.toNanos(50);

    private record Heard(Report report, long untilNanos) {}

    private final Map<Integer, Heard> byNode = new HashMap<>();
    private Set<Long> givingWay = Set.of();
    private long judgedNanos;

    public Tally(long nowNanos) {
        judgedNanos = nowNanos - JUDGING_NANOS;
    }

    /** @param validNanos how long the report counts, unless that node sends another */
    public synchronized Verdict hear(int node, Report report, long nowNanos, long validNanos) {
        byNode.put(node, new Heard(report, nowNanos + validNanos));
        if (nowNanos - judgedNanos >= JUDGING_NANOS) judge(nowNanos);
        return new Verdict(List.copyOf(givingWay), nowNanos);
    }

    private void judge(long nowNanos) {
        judgedNanos = nowNanos;
        byNode.values().removeIf(heard -> nowNanos - heard.untilNanos > 0);
        Collection<Count> keys = byNode.values().stream().flatMap(heard -> heard.report.counts.stream())
                .collect(Collectors.toMap(Count::key, count -> count, Count::plus)).values();
        long singles = keys.stream().mapToLong(Count::singles).sum();
        // A key is never far heavier than itself, so the lightest of all will do for the lightest of the others.
        long lightest = keys.stream().mapToLong(Count::total).filter(total -> total >= FEWEST).min()
                .orElse(Long.MAX_VALUE);
        givingWay = keys.stream().filter(own -> givesWay(own, singles - own.singles, lightest)).map(Count::key)
                .collect(Collectors.toSet());
    }

    /** Batches that are few beside the others' single writes are not what those wait for, and would only starve. */
    private boolean givesWay(Count own, long othersSingles, long lightest) {
        boolean already = givingWay.contains(own.key);
        if (own.items * (already ? MARGIN : 1) <= othersSingles) return false;
        return othersSingles >= FEWEST || own.items / (already ? 1 : MARGIN) > lightest;
    }
}
