package org.payledger.server.archive;

import java.util.List;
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
 */
public record ArchiveStatus(@Nullable String location, @Nullable Integer restoreDays, @Nullable String restorableFrom,
        @Nullable String restorableUntil, List<Gap> gaps) {
    public static final ArchiveStatus NONE = new ArchiveStatus(null, null, null, null, List.of());

    /** The times after one and before another. Those two can be restored. */
    public record Gap(String after, String before) {}

    /** @param problems sentences for an operator, about what no one node can see */
    public record Survey(ArchiveStatus status, List<String> problems) {
        public static final Survey NONE = new Survey(ArchiveStatus.NONE, List.of());
    }

    public static ArchiveStatus of(Location location, int restoreDays, List<Span> spans) {
        if (spans.isEmpty()) return new ArchiveStatus(location.text(), restoreDays, null, null, List.of());
        return new ArchiveStatus(location.text(), restoreDays, Times.format(spans.getFirst().fromMicros()),
                Times.format(spans.getLast().untilMicros()),
                IntStream.range(1, spans.size()).mapToObj(i -> new Gap(Times.format(spans.get(i - 1).untilMicros()),
                        Times.format(spans.get(i).fromMicros()))).toList());
    }
}
