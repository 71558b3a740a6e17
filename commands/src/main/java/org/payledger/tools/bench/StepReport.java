package org.payledger.tools.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.Output;

/**
 * What a step measured.
 *
 * @param offered payments a second, without a flash sale's; 0 for flat out
 * @param latencies one row for each kind of request, payments first, and a last one for all together
 * @param unsent payments that were due but never sent, because the cluster was too far behind
 * @param resent requests sent again after a lost connection, a timeout, a 429 or a 503, warm-up included
 * @param markedAsReplays first answers that had {@code Idempotent-Replayed}, as they may during a fault
 * @param serverCpuMicros for each payment, over all nodes and with the rest of the mix included
 */
record StepReport(int offered, long seconds, long paymentsPerSecond, List<Latency> latencies, long unsent, long resent,
        long markedAsReplays,
        @Nullable Double serverCpuMicros, @Nullable Double generatorCpuMicros) {
    record Latency(String request, long count, double p50Ms, double p90Ms, double p99Ms, double p999Ms, double maxMs) {
        static Latency of(String request, Histogram micros) {
            return new Latency(request, micros.getTotalCount(), millis(micros, 50), millis(micros, 90),
                    millis(micros, 99),
                    millis(micros, 99.9), millis(micros, 100));
        }

        private static double millis(Histogram micros, double percentile) {
            return Math.round(micros.getValueAtPercentile(percentile) / 100.0) / 10.0;
        }
    }

    static StepReport of(Step step, Tally tally, CpuTime before, CpuTime after) {
        List<Latency> latencies = new ArrayList<>();
        tally.latencies().forEach((kind, histogram) -> latencies.add(Latency.of(kind.label(), histogram)));
        latencies.add(Latency.of("all", tally.overall()));
        return new StepReport(step.rate(), step.measured().toSeconds(),
                tally.payments * 1000 / step.measured().toMillis(), latencies,
                tally.unsent, tally.resends, tally.markedAsReplays,
                microsEach(before.servers(), after.servers(), tally.payments),
                microsEach(before.generator(), after.generator(), tally.payments));
    }

    private static @Nullable Double microsEach(Optional<Duration> before, Optional<Duration> after, long payments) {
        if (before.isEmpty() || after.isEmpty() || payments == 0) return null;
        return Math.round(after.get().minus(before.get()).toNanos() / 100.0 / payments) / 10.0;
    }

    /** Whether every payment was sent, and both payments and all requests together have their p99 within the limit. */
    boolean holds(double p99Millis) {
        return unsent == 0 && latencies.getFirst().p99Ms() <= p99Millis && latencies.getLast().p99Ms() <= p99Millis;
    }

    static void print(List<Latency> latencies, Output output) {
        output.table(List.of("request", "count", "p50 ms", "p90 ms", "p99 ms", "p99.9 ms", "max ms"), latencies.stream()
                .map(row -> List.of(row.request(), row.count(), row.p50Ms(), row.p90Ms(), row.p99Ms(), row.p999Ms(),
                        row.maxMs()))
                .toList());
    }

    String summary() {
        return String.format(Locale.ROOT, "%s for %d s: %,d payments/s, p50 %.1f ms, p99 %.1f ms, longest wait %.0f ms",
                offered == Step.FLAT_OUT ? "flat out" : String.format(Locale.ROOT, "%,d/s offered", offered), seconds,
                paymentsPerSecond,
                latencies.getFirst().p50Ms(), latencies.getFirst().p99Ms(), latencies.getLast().maxMs())
                + (unsent > 0 ? ", " + unsent + " never sent" : "") + (resent > 0 ? ", " + resent + " resent" : "")
                + (markedAsReplays > 0 ? ", " + markedAsReplays + " first answers marked as replays" : "")
                + (serverCpuMicros == null ? "" : ", server CPU " + serverCpuMicros + " us/payment")
                + (generatorCpuMicros == null ? "" : ", own CPU " + generatorCpuMicros + " us/payment");
    }
}
