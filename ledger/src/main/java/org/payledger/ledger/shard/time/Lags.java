package org.payledger.ledger.shard.time;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** From each of some times on, how far ledger time was behind clocks that it did not follow. It is frozen with {@link OldClockJumps}. */
final class Lags {
    private final Rows<Gap> rows;
    private final byte[] prefix;
    private final NavigableMap<Long, Long> lags = new TreeMap<>();

    Lags(Store store, byte[] prefix) {
        this.prefix = prefix;
        rows = new Rows<>(store, Table.REGISTERS, Gap.class);
        store.scan(Table.REGISTERS, prefix, (key, value) -> {
            if (!RowKeys.startsWith(key, prefix)) return false;
            Gap lag = rows.codec().decode(value);
            lags.put(lag.from(), lag.length());
            return true;
        });
    }

    /** Keeps a lag, unless it is about the same as the last. */
    void note(long time, long lag) {
        if ((lag == 0 && lags.isEmpty()) || Math.abs(lag - at(time)) <= ClockJumps.TOLERANCE_MICROS) return;
        put(time, lag);
    }

    void put(long time, long lag) {
        rows.put(RowKeys.timed(prefix, time, 0), new Gap(time, time + lag));
        lags.put(time, lag);
    }

    long at(long time) {
        Map.Entry<Long, Long> last = lags.floorEntry(time);
        return last == null ? 0 : last.getValue();
    }

    /** When the first lag after a time began, or 0. */
    long firstTimeAfter(long time) {
        return Objects.requireNonNullElse(lags.higherKey(time), 0L);
    }

    /** When the last lag began, or 0. */
    long lastTime() {
        return lags.isEmpty() ? 0 : lags.lastKey();
    }

    boolean isEmpty() {
        return lags.isEmpty();
    }

    /** Drops the first lag, if the next began at a time that is of no more interest. */
    void forgetOne(LongPredicate isPast) {
        Long second = lags.isEmpty() ? null : lags.higherKey(lags.firstKey());
        if (second != null && isPast.test(second))
            rows.delete(RowKeys.timed(prefix, lags.pollFirstEntry().getKey(), 0));
    }

    Map<Long, Long> upTo(long time) {
        return lags.headMap(time, true);
    }

    Map<Long, Long> after(long time) {
        return lags.tailMap(time, false);
    }
}
