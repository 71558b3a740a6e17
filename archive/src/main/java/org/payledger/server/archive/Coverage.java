package org.payledger.server.archive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The times to which one shard can be restored.
 *
 * @param growth see {@link Standing}. It is empty if the archive has nothing of the shard
 */
public record Coverage(int shard, List<Span> spans, List<Standing.Growth> growth) {
    public static Coverage of(int shard, List<Extent> extents) {
        List<Span> spans = Span.union(
                extents.stream().map(extent -> new Span(extent.fromMicros(), extent.untilMicrosAmong(extents))));
        // A stretch cannot say when a shard was heard of before it began, but it was not within the stretches before.
        // An abandoned lineage may have heard of it later than the one that took its place.
        NavigableMap<Integer, Long> heard = new TreeMap<>();
        long before = 0;
        for (Extent extent : extents.stream()
                .sorted(Comparator.comparingLong(each -> each.untilMicrosAmong(extents))).toList()) {
            Chunk.Head last = extent.last();
            if (last == null) continue;
            for (Standing.Growth step : last.end().growth())
                heard.merge(step.shards(), step.fromMicros() == 0 ? before : step.fromMicros(), Math::min);
            before = Math.max(before, extent.untilMicrosAmong(extents));
        }
        return new Coverage(shard, spans,
                heard.entrySet().stream().map(step -> new Standing.Growth(step.getKey(), step.getValue())).toList());
    }

    /** The latest of them, or -1. */
    public long untilMicros() {
        return spans.isEmpty() ? -1 : spans.getLast().untilMicros();
    }

    /**
     * The times to which the whole ledger can be restored.
     *
     * @param shards by number. Any that are left out have nothing in the archive
     * @param firstShards how many the ledger began with
     */
    public static List<Span> ofLedger(List<Coverage> shards, int firstShards) {
        List<Span> all = List.of(new Span(0, Long.MAX_VALUE));
        List<Long> needed = neededFrom(shards, firstShards);
        for (int shard = 0; shard < needed.size(); shard++) {
            long from = needed.get(shard);
            List<Span> own = shard < shards.size() ? shards.get(shard).spans : List.of();
            all = Span.intersection(all, Span.union(Stream.concat(own.stream(), Stream.of(new Span(0, from - 1)))));
        }
        return all;
    }

    /** The time from which a restore needs each shard, since another that it needs knew of it. Later shards are never needed. */
    static List<Long> neededFrom(List<Coverage> shards, int firstShards) {
        List<Long> needed = new ArrayList<>(Collections.nCopies(firstShards, 0L));
        while (true) {
            int next = needed.size();
            long from = Long.MAX_VALUE;
            for (int other = 0; other < Math.min(next, shards.size()); other++)
                from = Math.min(from, Math.max(needed.get(other), shards.get(other).heardOf(next)));
            if (from == Long.MAX_VALUE) return needed;
            needed.add(from);
        }
    }

    private long heardOf(int other) {
        long first = Long.MAX_VALUE;
        for (Standing.Growth step : growth) {
            if (step.shards() > other) first = Math.min(first, step.fromMicros());
        }
        return first;
    }
}
