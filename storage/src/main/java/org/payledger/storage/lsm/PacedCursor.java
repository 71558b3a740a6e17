package org.payledger.storage.lsm;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a merge over time. One of a hundred million rows would otherwise take half of a small node's only core for a
 * minute. It rests for most of the time, unless new rows arrive so fast that it would fall behind them.
 */
final class PacedCursor implements Cursor {
    private static final int ROWS_PER_TURN = 4096;
    private static final int REST_PER_WORK = 24;
    /** A turn that waited for the disk or the processor has rested already. */
    private static final long MAX_REST_NANOS = 20_000_000;
    /** Its inputs cost each look-up a filter until it ends, so under heavy writes it must end soon. */
    private static final int ROWS_PER_ARRIVAL = 8;

    private final Cursor source;
    private final LongSupplier arrived;
    private final long arrivedBefore;
    private long rows;
    private long turnNanos = System.nanoTime();

    /** @param arrived how many rows the tree has flushed so far */
    PacedCursor(Cursor source, LongSupplier arrived) {
        this.source = source;
        this.arrived = arrived;
        arrivedBefore = arrived.getAsLong();
    }

    @Override
    public @Nullable Row next() {
        if (++rows % ROWS_PER_TURN == 0) {
            if (rows > ROWS_PER_ARRIVAL * (arrived.getAsLong() - arrivedBefore)) {
                LockSupport.parkNanos(Math.min(MAX_REST_NANOS, REST_PER_WORK * (System.nanoTime() - turnNanos)));
            }
            turnNanos = System.nanoTime();
        }
        return source.next();
    }
}
