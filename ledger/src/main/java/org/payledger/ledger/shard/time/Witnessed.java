package org.payledger.ledger.shard.time;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The parts of {@link ClockJumps} and {@link ClockSteps} that a replica did see pass, but could tell of only afterwards. They age
 * holds after all. It is frozen with {@link OldClockJumps}.
 */
public final class Witnessed {
    /** So much of the leap or step at {@code end} was seen. Only holds from before {@code holdsBefore} are sure to have lived through it. */
    private record Part(long end, long micros, long holdsBefore) {}

    private final Rows<Part> rows;
    private final NavigableMap<Long, Part> parts = new TreeMap<>();

    Witnessed(Store store) {
        rows = new Rows<>(store, Table.REGISTERS, Part.class);
        store.scan(Table.REGISTERS, RowKeys.WITNESSED, (key, value) -> {
            if (!RowKeys.startsWith(key, RowKeys.WITNESSED)) return false;
            Part part = rows.codec().decode(value);
            parts.put(part.end, part);
            return true;
        });
    }

    /** Adds to what was seen of a leap or step of some length. Returns how much of it there was room for. */
    long add(long end, long length, long micros, long holdsBefore) {
        Part before = parts.getOrDefault(end, new Part(end, 0, end));
        long added = Math.min(length - before.micros, micros);
        if (added <= 0) return 0;
        var part = new Part(end, before.micros + added, Math.min(before.holdsBefore, holdsBefore));
        parts.put(end, part);
        rows.put(key(end), part);
        return added;
    }

    void forgetOne(LongPredicate isPast) {
        if (!parts.isEmpty() && isPast.test(parts.firstKey())) rows.delete(key(parts.pollFirstEntry().getKey()));
    }

    /** What a hold that was placed at a time has lived through. */
    public long microsSince(long time) {
        return parts.isEmpty()
                ? 0
                : parts.tailMap(time, false).values().stream().filter(part -> time < part.holdsBefore)
                        .mapToLong(Part::micros).sum();
    }

    /** All that replicas have told of since a time, which must not be counted again. */
    long toldSince(long time) {
        return parts.tailMap(time, false).values().stream().mapToLong(Part::micros).sum();
    }

    public boolean isEmpty() {
        return parts.isEmpty();
    }

    private static byte[] key(long end) {
        return RowKeys.timed(RowKeys.WITNESSED, end, 0);
    }
}
