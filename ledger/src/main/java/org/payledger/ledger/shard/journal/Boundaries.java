package org.payledger.ledger.shard.journal;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where in a journal the times of the latest listings fall, since every page of one needs that. It is only a cache, which a
 * shard shares with the copies that answer its queries. Thread-safe: a race only loses a boundary.
 */
final class Boundaries {
    private static final int MOST = 16;

    /** The position and time of the last record that is not later than {@code asOf}. */
    record Boundary(long asOf, long position, long time) {}

    private volatile List<Boundary> latest = List.of();

    @Nullable
    Boundary at(long asOf) {
        for (Boundary known : latest) {
            if (known.asOf == asOf) return known;
        }
        return null;
    }

    void add(Boundary found) {
        latest = Stream.concat(Stream.of(found), latest.stream()).limit(MOST).toList();
    }
}
