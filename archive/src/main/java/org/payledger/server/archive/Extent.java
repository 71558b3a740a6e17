package org.payledger.server.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the archive holds of one stretch.
 *
 * @param checkpoints oldest first
 * @param last its last chunk that can be read
 * @param damage why a later chunk cannot be, in which case nothing can be added to the stretch
 */
public record Extent(Stretch stretch, List<Checkpoint.Name> checkpoints, Chunk.@Nullable Head last,
        @Nullable String damage) {
    /** Whether anything was uploaded between two surveys of a shard. Damage and pruning can only shorten its stretches. */
    public static boolean haveGrown(List<Extent> before, List<Extent> after) {
        return after.stream().anyMatch(now -> now.lastIndex() > before.stream()
                .filter(then -> then.stretch.equals(now.stretch)).mapToLong(Extent::lastIndex).max().orElse(0));
    }

    private long lastIndex() {
        return last == null ? 0 : last.last();
    }

    /** The earliest time that it could be restored to, once its log reaches that far. */
    long fromMicros() {
        return checkpoints.isEmpty() ? Long.MAX_VALUE : checkpoints.getFirst().timeMicros();
    }

    /** The shard's clock must have passed a time, since more could otherwise happen at it. */
    public long untilMicros() {
        return last == null ? -1 : last.end().timeMicros() - 1;
    }

    /** The same, but not beyond where a stretch that outranks it has taken its place. */
    long untilMicrosAmong(List<Extent> all) {
        return cappedAmong(all, untilMicros());
    }

    /** The same, or as far as a checkpoint shows that the shard ran, though the log there is missing. */
    long seenMicrosAmong(List<Extent> all) {
        return cappedAmong(all,
                Math.max(untilMicros(), checkpoints.isEmpty() ? -1 : checkpoints.getLast().timeMicros()));
    }

    long cappedAmong(List<Extent> all, long timeMicros) {
        return all.stream().filter(other -> Stretch.BY_RANK.compare(other.stretch, stretch) > 0)
                .mapToLong(other -> Math.min(other.fromMicros(), other.partedFrom(stretch)) - 1)
                .reduce(timeMicros, Math::min);
    }

    /** When a forced quorum made this lineage another. A lineage that was given up may have run far beyond that. */
    private long partedFrom(Stretch other) {
        List<Long> times = last == null || Stretch.BY_LINEAGE.compare(stretch, other) == 0
                ? List.of()
                : last.end().forcedMicros();
        return times.isEmpty() ? Long.MAX_VALUE : times.get(Math.min(other.forcedQuorums(), times.size() - 1));
    }
}
