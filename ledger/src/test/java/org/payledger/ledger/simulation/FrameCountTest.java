package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.LedgerRules;

/**
 * Counts what the standard mix asks of each leader, and prints it by cause. The size is set with {@code -Dframes.shards},
 * {@code sweepers}, {@code rate}, {@code merchants} and {@code seconds}; the last fifth of the time is counted.
 */
final class FrameCountTest {
    private static final int SHARDS = Integer.getInteger("frames.shards", 32);
    /** As many as sweep at once in a real cluster of this size. */
    private static final int SWEEPERS = Integer.getInteger("frames.sweepers", 1);
    private static final int RATE = Integer.getInteger("frames.rate", 5000);
    private static final int MERCHANTS = Integer.getInteger("frames.merchants", 500);
    private static final int SECONDS = Integer.getInteger("frames.seconds", 5);
    private static final int COUNTED_SECONDS = SECONDS / 5;

    @Test
    void readsOfMerchantsCostLeadersFewerFramesThanPaymentsDo() {
        MeteredCluster cluster = new MeteredCluster(SHARDS, SWEEPERS, LedgerRules.defaults(1));
        StandardMix mix = new StandardMix(cluster, 100 * SHARDS, MERCHANTS);
        mix.offer(RATE, SECONDS - COUNTED_SECONDS);
        cluster.resetMeters();
        mix.waitsMicros.clear();
        mix.offer(RATE, COUNTED_SECONDS);
        print(cluster, mix);
        assertThat(frames(cluster, StandardMix.MERCHANT_READ) + frames(cluster, MeteredCluster.SWEEP))
                .isLessThan(frames(cluster, "payment") / 2);
    }

    private static long frames(MeteredCluster cluster, String cause) {
        return cluster.onShards.entrySet().stream().filter(each -> each.getKey().startsWith(cause))
                .mapToLong(each -> each.getValue().messages).sum();
    }

    private static void print(MeteredCluster cluster, StandardMix mix) {
        double leaderSeconds = (double) SHARDS * COUNTED_SECONDS;
        System.out.printf("Frames a second on a leader: mean %.0f, most %d%n", frames(cluster, "") / leaderSeconds,
                Arrays.stream(cluster.framesByShard).max().orElseThrow() / COUNTED_SECONDS);
        cluster.onShards.forEach((cause, meter) -> System.out.printf(
                "  %-28s %7.1f a second, each %6d bytes and %7.1f us%n", cause,
                meter.messages / leaderSeconds, meter.bytes / meter.messages, meter.nanos / 1e3 / meter.messages));
        mix.waitsMicros.forEach((cause, waits) -> {
            List<Long> sorted = waits.stream().sorted().toList();
            System.out.printf("%-14s %6d a second, %7.1f us on its gateway; p50 %d, p99 %d, longest %d ms%n", cause,
                    waits.size() / COUNTED_SECONDS,
                    Objects.requireNonNull(cluster.onGateways.get(cause)).nanos / 1e3 / waits.size(),
                    sorted.get(sorted.size() / 2) / 1000, sorted.get(sorted.size() * 99 / 100) / 1000,
                    sorted.getLast() / 1000);
        });
        MeteredCluster.Meter swept = cluster.onGateways.get(MeteredCluster.SWEEP);
        if (swept == null) return;
        System.out.printf("Sweepers take %d reads a second, each %d bytes and %.1f us; each is %.1f%% busy%n",
                swept.messages / COUNTED_SECONDS, swept.bytes / swept.messages, swept.nanos / 1e3 / swept.messages,
                swept.nanos / 1e7 / COUNTED_SECONDS / SWEEPERS);
    }
}
