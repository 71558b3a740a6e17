package org.payledger.ledger.shard;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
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
    private final Header header;
    private long dateMicros;

    Leaps(Store store, Header header) {
        this.header = header;
        rows = new Rows<>(store, Table.REGISTERS, Gap.class);
    }

    /** Starts a log entry, which is about to take the shard's clock to a time. */
    void enter(long leaderClockMicros, @Nullable Stopwatch stopwatch, long time) {
        dateMicros = leaderClockMicros;
        note(header.clock + header.ageing.seenUntil(stopwatch), time,
                header.ageing.watchedUntil(stopwatch) ? TOLERANCE_MICROS : LONGEST_OUTAGE_MICROS);
    }

    /** Called before another shard's time carries the clock forward. */
    void follow(long time) {
        note(header.clock, time, TOLERANCE_MICROS);
    }

    /** The leader's date in this entry. Unlike ledger time, it comes back after a jump. */
    long dateMicros() {
        return dateMicros;
    }

    long microsSince(long time) {
        return rows.page(key(time + 1), key -> RowKeys.startsWith(key, RowKeys.LEAP), Integer.MAX_VALUE).rows().stream()
                .mapToLong(row -> row.value().length()).sum();
    }

    private void note(long from, long to, long beyondMicros) {
        if (to - from > beyondMicros && header.follows(RuleVersion.V0_3) && header.clock > 0)
            rows.put(key(to), new Gap(from, to));
    }

    private static byte[] key(long end) {
        return RowKeys.timed(RowKeys.LEAP, end, 0);
    }
}
