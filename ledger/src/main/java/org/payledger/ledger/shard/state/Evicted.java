package org.payledger.ledger.shard.state;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Seek;
import org.payledger.ledger.protocol.Walk;

/** Ends a read that needs a transaction which has left the nodes. That is neither absent nor lost. */
public final class Evicted extends RuntimeException {
    private static final int MOST_POSITIONS = 2048;

    private final Set<Long> positions = new LinkedHashSet<>();
    private final Map<Long, Walk> walks = new LinkedHashMap<>();
    private @Nullable Seek seek;

    Evicted(long position) {
        super(null, null, false, false);
        positions.add(position);
    }

    /** Tries the reads that would have come next, so that what they lack is fetched together with this. */
    public <T> Evicted foreseeing(Stream<T> later, Consumer<T> read) {
        later.takeWhile(_ -> positions.size() < MOST_POSITIONS).forEach(each -> {
            try {
                read.accept(each);
            } catch (Evicted more) {
                positions.addAll(more.positions);
                walks.putAll(more.walks);
            }
        });
        return this;
    }

    /** Says that the read was a step of a walk. */
    public Evicted during(Walk walk) {
        walks.put(walk.from(), walk);
        return this;
    }

    /** Says that the read was a step of a seek. */
    public Evicted during(Seek search) {
        seek = search;
        return this;
    }

    @Nullable
    Seek seek() {
        return seek;
    }

    List<Walk> walks() {
        return List.copyOf(walks.values());
    }

    /** The one that was needed comes first. */
    public List<Long> positions() {
        return List.copyOf(positions);
    }

    @Override
    public String getMessage() {
        return "the records at " + positions + " are only in the archive";
    }
}
