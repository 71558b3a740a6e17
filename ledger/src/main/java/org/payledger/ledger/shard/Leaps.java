package org.payledger.ledger.shard;

import java.util.concurrent.TimeUnit;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The steps of ledger time that may not really have passed, and so age no hold. Unlike the gaps of {@link Ageing} they
 * leave out ordinary downtime, since a key may be kept too long but a hold's funds should come back on time.
 */
final class Leaps {
    private static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(1);
    /** Between two leaders nothing tells a wrong date from downtime, so only an unlikely outage is doubted. */
    private static final long LONGEST_OUTAGE_MICROS = TimeUnit.DAYS.toMicros(7);

    private final Rows<Gap> rows;
    private long dateMicros;
    private boolean noting;

    Leaps(Store store) {
        rows = new Rows<>(store, Table.REGISTERS, Gap.class);
    }

    /** Starts a log entry. Those of earlier releases note nothing, so that they are replayed as they first ran. */
    void enter(long leaderClockMicros, boolean notes) {
        dateMicros = leaderClockMicros;
        noting = notes;
    }

    /** The leader's date in this entry. Unlike ledger time, it comes back after a jump. */
    long dateMicros() {
        return dateMicros;
    }

    /** @param watched whether a stopwatch ran throughout, and did not see this stretch pass */
    void note(long from, long to, boolean watched) {
        long least = watched ? TOLERANCE_MICROS : LONGEST_OUTAGE_MICROS;
        if (noting && to - from > least) rows.put(key(to), new Gap(from, to));
    }

    long microsSince(long time) {
        return rows.page(key(time + 1), key -> RowKeys.startsWith(key, RowKeys.LEAP), Integer.MAX_VALUE).rows().stream()
                .mapToLong(row -> row.value().length()).sum();
    }

    private static byte[] key(long end) {
        return RowKeys.timed(RowKeys.LEAP, end, 0);
    }
}
