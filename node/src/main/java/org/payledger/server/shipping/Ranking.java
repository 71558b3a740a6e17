package org.payledger.server.shipping;

import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.LogMark;
import org.payledger.server.archive.Extent;
import org.payledger.server.archive.Stretch;

/**
 * Decides the {@linkplain Stretch#rank rank} at which a leader ships. A lineage takes the archive over when it has the latest
 * fence, is new to it, or overrules its rivals. Any other does only once they have fallen silent, so replicas that were given up and still run cannot
 * displace the ones that took their place.
 */
final class Ranking {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private List<Extent> rivals = List.of();
    private long unchangedSince;

    /** Whether the last rank that it gave is below another lineage's. */
    boolean isOutranked() {
        return !rivals.isEmpty();
    }

    int rankOf(LogMark mark, List<Extent> extents, boolean hasFence, long nowNanos) {
        OptionalInt own = extents.stream().map(Extent::stretch).filter(stretch -> stretch.isInLineageOf(mark))
                .mapToInt(Stretch::rank).max();
        Stretch present = Stretch.after(mark, own.orElse(-1));
        List<Extent> above = extents.stream().filter(extent -> Stretch.BY_RANK.compare(extent.stretch(), present) > 0)
                .toList();
        if (!endsOf(above).equals(endsOf(rivals))) unchangedSince = nowNanos;
        rivals = above;
        if (above.isEmpty()) return own.orElse(0);
        boolean overrules = above.stream().allMatch(rival -> Stretch.BY_LINEAGE.compare(present, rival.stretch()) > 0);
        if (own.isPresent() && !hasFence && !overrules && nowNanos - unchangedSince < SILENCE_NANOS)
            return own.getAsInt();
        rivals = List.of();
        return 1 + above.stream().mapToInt(rival -> rival.stretch().rank()).max().orElseThrow();
    }

    private static List<Long> endsOf(List<Extent> extents) {
        return extents.stream().map(Extent::untilMicros).toList();
    }
}
