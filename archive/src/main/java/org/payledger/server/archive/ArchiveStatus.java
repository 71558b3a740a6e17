package org.payledger.server.archive;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.api.Times;
import org.payledger.server.objects.Location;

/**
 * The archive's part of {@code GET /v1/status}.
 *
 * @param location null if the cluster has no archive
 * @param restorableFrom null, like {@code restorableUntil}, while no time can be restored
 * @param gaps the times between those two that cannot be
 * @param hotDays null if history stays on the nodes
 * @param evictedUntil all later history is on the nodes. It is null if none has left
 * @param historyElsewhere the earlier locations whose volumes have yet to be copied to this one
 * @param volumesWithoutSpare null if there is no spare location, or some node has yet to hear of it
 */
public record ArchiveStatus(@Nullable String location, @Nullable Integer restoreDays, @Nullable String restorableFrom,
        @Nullable String restorableUntil, List<Gap> gaps, @Nullable Integer hotDays, @Nullable String evictedUntil,
        List<String> historyElsewhere, @Nullable String spare, @Nullable Integer volumesWithoutSpare) {
    public static final ArchiveStatus NONE = new ArchiveStatus(null, null, null, null, List.of(), null, null,
            List.of(), null, null);

    /** The times after one and before another. Those two can be restored. */
    public record Gap(String after, String before) {}

    /** @param problems sentences for an operator, about what no one node can see */
    public record Survey(ArchiveStatus status, List<String> problems) {
        public static final Survey NONE = new Survey(ArchiveStatus.NONE, List.of());
    }

    public static ArchiveStatus of(Location location, ArchiveSettings settings, List<Span> spans,
            List<ArchiveReport> reports) {
        long evicted = reports.stream().mapToLong(ArchiveReport::evictedMicros).max().orElse(0);
        return new ArchiveStatus(location.text(), settings.restoreDays(),
                spans.isEmpty() ? null : Times.format(spans.getFirst().fromMicros()),
                spans.isEmpty() ? null : Times.format(spans.getLast().untilMicros()),
                IntStream.range(1, spans.size()).mapToObj(i -> new Gap(Times.format(spans.get(i - 1).untilMicros()),
                        Times.format(spans.get(i).fromMicros()))).toList(),
                settings.daysOnNodes(), evicted == 0 ? null : Times.format(evicted),
                reports.stream().flatMap(report -> report.elsewhere().stream()).distinct().sorted().toList(),
                settings.spare(), settings.spare() == null
                        || reports.stream().anyMatch(report -> !settings.spare().equals(report.spare()))
                                ? null
                                : reports.stream().map(ArchiveReport::withoutSpare).filter(Objects::nonNull).reduce(0,
                                        Integer::sum));
    }
}
