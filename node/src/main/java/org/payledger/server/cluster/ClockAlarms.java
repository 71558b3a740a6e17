package org.payledger.server.cluster;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells an operator when ledger time does not follow this node's clock.
 *
 * @param jumpMicros how far the node's clock has jumped, while that is in doubt
 * @param lagMicros how far the time of a shard here is behind clocks that it will not follow by itself
 */
public record ClockAlarms(LongSupplier jumpMicros, LongSupplier lagMicros) {
    public void addTo(MeterRegistry registry) {
        Gauge.builder("payledger.clock.jump", () -> jumpMicros.getAsLong() / 1e6).baseUnit("seconds")
                .description("How far this node's clock has jumped in the last ten minutes").register(registry);
        Gauge.builder("payledger.ledger.time.lag", () -> lastingLagMicros() / 1e6).baseUnit("seconds")
                .description("How far ledger time is behind clocks that it will not follow").register(registry);
    }

    public List<String> problems() {
        List<String> problems = new ArrayList<>();
        long jump = jumpMicros.getAsLong();
        if (jump != 0) {
            problems.add("Its clock has jumped " + TimeUnit.MICROSECONDS.toSeconds(Math.abs(jump)) + " s "
                    + (jump > 0 ? "ahead, and is ignored until that has lasted ten minutes." : "back."));
        }
        long lag = lastingLagMicros();
        if (lag > 0) {
            problems.add("Ledger time is " + TimeUnit.MICROSECONDS.toDays(lag) + " days behind the clocks."
                    + " If they are right, run `payledger cluster advance-time`.");
        }
        return problems;
    }

    /** The entry in which a shard is given its time, as a new one is, leaves it a moment behind until the next. */
    private long lastingLagMicros() {
        long lag = lagMicros.getAsLong();
        return lag < TimeUnit.DAYS.toMicros(1) ? 0 : lag;
    }
}
