package org.payledger.ledger.shard;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The parts of {@link Leaps} that a replica did see pass, but could tell of only afterwards. They age holds after all. */
final class Witnessed {
    private final Rows<Gap> rows;
    /** For the end of a leap, how much of it was seen. */
    private final NavigableMap<Long, Long> seen = new TreeMap<>();

    Witnessed(Store store) {
        rows = new Rows<>(store, Table.REGISTERS, Gap.class);
        store.scan(Table.REGISTERS, RowKeys.WITNESSED, (key, value) -> {
            if (!RowKeys.startsWith(key, RowKeys.WITNESSED)) return false;
            Gap part = rows.codec().decode(value);
            seen.put(part.to(), part.length());
            return true;
        });
    }

    /** Returns how much of it the leap had room for. */
    long add(Gap leap, long micros) {
        long before = seen.getOrDefault(leap.to(), 0L);
        long total = Math.min(leap.length(), before + micros);
        seen.put(leap.to(), total);
        rows.put(RowKeys.timed(RowKeys.WITNESSED, leap.to(), 0), new Gap(leap.to() - total, leap.to()));
        return total - before;
    }

    void forgetOne(LongPredicate isPast) {
        if (!seen.isEmpty() && isPast.test(seen.firstKey()))
            rows.delete(RowKeys.timed(RowKeys.WITNESSED, seen.pollFirstEntry().getKey(), 0));
    }

    long microsSince(long time) {
        return seen.isEmpty() ? 0 : seen.tailMap(time, false).values().stream().mapToLong(Long::longValue).sum();
    }

    boolean isEmpty() {
        return seen.isEmpty();
    }
}
