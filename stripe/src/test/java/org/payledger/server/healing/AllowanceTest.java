package org.payledger.server.healing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AllowanceTest {
    private static final long MONTH = Duration.ofDays(30).toSeconds();
    private static final long STEP = 15;

    /** A ledger may be busy with another processor's payments while Stripe has none. */
    @ParameterizedTest
    @CsvSource({"0, false, 1", "0, true, 1", "20, true, 1", "30, false, 1", "1000, true, 1", "10800, false, 1",
            "0, true, 8", "1000, true, 40"})
    void aMonthsReadsAreWithinStripesAllocation(int transactions, boolean busyLedger, int accounts) {
        var now = new AtomicLong();
        var allowance = new Allowance(() -> Instant.ofEpochSecond(now.get()), () -> accounts);
        long[] lastRead = new long[2];
        long reads = accounts * Sweep.within(Duration.ofDays(30)).stream()
                .mapToLong(sweep -> MONTH / allowance.stretch(sweep.rest()).toSeconds()).sum();
        while (now.addAndGet(STEP) <= MONTH) {
            boolean transaction = transactions > 0 && now.get() % (MONTH / transactions) < STEP;
            if (transaction) allowance.earn(1);
            if (transaction || busyLedger) allowance.noteChange();
            for (int pass = 0; pass < lastRead.length; pass++) {
                if (!allowance.permits(Duration.ofSeconds(now.get() - lastRead[pass]))) continue;
                lastRead[pass] = now.get();
                reads += accounts;
            }
        }
        assertThat(reads).isBetween(Math.max(5_760, 15L * transactions), Math.max(10_000, 500L * transactions));
    }
}
