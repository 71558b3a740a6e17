package org.payledger.server.cluster;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Which nodes' clocks a time daemon vouches for, and since when. Times are this node's monotonic ones. Thread-safe. */
final class SynchronisedClocks {
    /** A node asks its daemon every second, and is heard twice as often. */
    private static final long WORD_LIFE_MICROS = TimeUnit.SECONDS.toMicros(3);

    private record Word(long sinceMicros, long heardMicros) {}

    private final Map<Integer, Word> words = new ConcurrentHashMap<>();

    /** @param lastedMicros for how long the clock has been synchronised without a break, or null if it is not */
    void heard(int node, @Nullable Long lastedMicros, long nowMicros) {
        words.compute(node, (_, _) -> lastedMicros == null ? null : new Word(nowMicros - lastedMicros, nowMicros));
    }

    @Nullable
    Long lastedMicros(int node, long nowMicros) {
        Word word = words.get(node);
        return word == null || nowMicros - word.heardMicros > WORD_LIFE_MICROS ? null : nowMicros - word.sinceMicros;
    }

    /** The only one of some nodes whose clock is synchronised, if it has been for so long. */
    Optional<Integer> onlyAmong(Collection<Integer> nodes, long leastMicros, long nowMicros) {
        List<Integer> found = nodes.stream().filter(node -> lastedMicros(node, nowMicros) != null).toList();
        Long lasted = found.size() == 1 ? lastedMicros(found.getFirst(), nowMicros) : null;
        return lasted != null && lasted >= leastMicros ? Optional.of(found.getFirst()) : Optional.empty();
    }
}
