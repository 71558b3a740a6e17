package org.payledger.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * What a node can tell of the load balancers in front of it, from their health checks. A stopping node serves on until
 * they have noticed, since their clients may not retry. Thread-safe.
 */
final class Balancers {
    /** Balancers commonly give up on a node after this many failed checks. A script that waits for it needs one pass. */
    private static final int CHECKS = 3;
    private static final long SLOWEST_NANOS = SECONDS.toNanos(15);
    private static final long QUIET_NANOS = SECONDS.toNanos(1);
    private static final long LONGEST_NANOS = SECONDS.toNanos(20);

    /** Anyone may check a node's health, so only so many are remembered. */
    private static final int MOST_CHECKERS = 256;

    /** The checks from one address. Each balancer counts only its own. */
    private static final class Checker {
        private int passes;
        private long checkedNanos;
        private long periodNanos;
        private int failures;

        void checked(long now, boolean healthy) {
            if (passes == 0 || now - checkedNanos > SLOWEST_NANOS) {
                passes = 0;
                periodNanos = 0;
            } else {
                // The longest recent gap, which wears off as time passes.
                long gap = now - checkedNanos;
                periodNanos = Math.max(gap, periodNanos - gap);
            }
            checkedNanos = now;
            if (healthy) passes = Math.min(passes + 1, CHECKS);
            failures = healthy ? 0 : Math.min(failures + 1, CHECKS);
        }

        boolean watches(long now) {
            return passes == CHECKS && now - checkedNanos < 2 * periodNanos + QUIET_NANOS;
        }
    }

    private final LongSupplier nanos;
    private final DoubleSupplier requests;
    /** The least recent first. */
    private final SequencedMap<InetAddress, Checker> checkers = new LinkedHashMap<>();
    private boolean leaving;
    private long leftNanos;
    private double requestsSeen;
    private long requestedNanos;

    /** {@code requests} counts the API's requests, apart from health checks. */
    Balancers(LongSupplier nanos, DoubleSupplier requests) {
        this.nanos = nanos;
        this.requests = requests;
    }

    static Balancers of(MeterRegistry registry) {
        return new Balancers(System::nanoTime, () -> registry.find("payledger.http.requests")
                .tag("route", route -> route.contains("/v1/")).counters().stream().mapToDouble(Counter::count).sum());
    }

    /** Notes the answer to a health check, and returns it. */
    synchronized boolean checked(InetAddress from, boolean healthy) {
        Checker checker = checkers.computeIfAbsent(from, _ -> new Checker());
        checker.checked(nanos.getAsLong(), healthy);
        checkers.putLast(from, checker);
        if (checkers.size() > MOST_CHECKERS) checkers.pollFirstEntry();
        return healthy;
    }

    /** Whether a node whose checks have begun to fail should serve on. Ask several times a second. */
    synchronized boolean mayStillSend() {
        long now = nanos.getAsLong();
        double count = requests.getAsDouble();
        if (!leaving) leftNanos = now;
        if (!leaving || count != requestsSeen) requestedNanos = now;
        leaving = true;
        requestsSeen = count;
        boolean busy = now - requestedNanos < QUIET_NANOS;
        return now - leftNanos < LONGEST_NANOS && checkers.values().stream()
                .anyMatch(checker -> checker.watches(now) && (busy || checker.failures < CHECKS));
    }
}
