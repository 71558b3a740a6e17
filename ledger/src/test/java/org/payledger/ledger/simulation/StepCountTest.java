package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/**
 * Counts the steps in a row, frames and commands that payments to Zipf merchants take, while parts open and retire. Every
 * step takes the same time. The {@code steps.*} properties choose the size.
 */
final class StepCountTest {
    private static final int SHARDS = Integer.getInteger("steps.shards", 16);
    private static final int GATEWAYS = Integer.getInteger("steps.gateways", 3 * SHARDS);
    private static final int MERCHANTS = Integer.getInteger("steps.merchants", 500);
    private static final int RATE = Integer.getInteger("steps.rate", 20);
    private static final int BATCH = Integer.getInteger("steps.batch", 1);
    private static final int CUSTOMERS = 50 * SHARDS;
    private static final long SECOND = 1_000_000;
    private static final long STEP_MICROS = 8000;

    private static final class Counts {
        long requests;
        long slow;
        long frames;
        long commands;

        double slowShare() {
            return (double) slow / requests;
        }

        double perPayment(long count) {
            return (double) count / (requests * BATCH);
        }
    }

    private final Scheduler scheduler = new Scheduler();
    private final SplittableRandom random = new SplittableRandom(1);
    private final LedgerRules rules = LedgerRules.defaults(1);
    private final SlotMap map = SlotMap.even(SHARDS);
    private final List<Shard> shards = IntStream.range(0, SHARDS)
            .mapToObj(shard -> new Shard(shard, rules, map, new MemoryStore())).toList();
    private final List<Gateway> gateways = IntStream.range(0, GATEWAYS).mapToObj(_ -> gateway(true)).toList();
    private final Gateway background = gateway(false);
    private final List<Janitor> janitors = IntStream.range(0, SHARDS).mapToObj(shard -> new Janitor(background, shard))
            .toList();
    private final double[] weights = IntStream.rangeClosed(1, MERCHANTS).mapToDouble(rank -> 1.0 / rank).toArray();
    private Counts counts = new Counts();
    private long sent;
    private long applied;

    @Test
    void nearlyEveryPaymentTakesTwoSteps() {
        Arrays.parallelPrefix(weights, Double::sum);
        IntStream.range(0, MERCHANTS).forEach(i -> create("m" + i, AccountKind.MERCHANT, 0));
        IntStream.range(0, CUSTOMERS).forEach(i -> create("c" + i, AccountKind.CUSTOMER, 1L << 40));
        scheduler.runUntil(() -> false, SECOND);

        run(0, 30);
        run(30, 120);
        run(120, 900);
        Counts steady = run(900, 1200);

        assertThat(applied).isEqualTo(sent);
        assertThat(steady.slowShare()).isLessThan(0.01 * BATCH);
        assertThat(steady.perPayment(steady.commands)).isLessThan(2.8);
    }

    private Counts run(int fromSecond, int toSecond) {
        counts = new Counts();
        for (int second = fromSecond; second < toSecond; second++) {
            for (int i = 0; i < RATE / BATCH; i++) {
                scheduler.after(random.nextLong(SECOND - 10 * STEP_MICROS), this::request);
            }
            if (second % 10 == 0) janitors.forEach(Janitor::run);
            scheduler.runUntil(() -> false, SECOND);
        }
        System.out.printf("%d to %d s: %.2f%% over two steps, %.2f frames and %.2f commands a payment%n", fromSecond,
                toSecond, 100 * counts.slowShare(), counts.perPayment(counts.frames),
                counts.perPayment(counts.commands));
        return counts;
    }

    private void request() {
        Gateway gateway = gateways.get(random.nextInt(GATEWAYS));
        long start = scheduler.now();
        CompletableFuture.allOf(IntStream.range(0, BATCH).mapToObj(_ -> pay(gateway)).toArray(CompletableFuture[]::new))
                .thenRun(() -> {
                    counts.requests++;
                    if (scheduler.now() - start > 2 * STEP_MICROS) counts.slow++;
                });
    }

    private CompletableFuture<Void> pay(Gateway gateway) {
        int found = Arrays.binarySearch(weights, random.nextDouble(weights[MERCHANTS - 1]));
        Operation operation = new Operation.Payment("c" + random.nextInt(CUSTOMERS),
                "m" + (found < 0 ? -found - 1 : found), 100, 3,
                "USD", Metadata.NONE);
        return gateway.submit("k" + sent++, operation).thenAccept(outcome -> {
            if (outcome instanceof Outcome.Applied) applied++;
        });
    }

    private void create(String id, AccountKind kind, long balance) {
        background.createAccount(new AccountDefinition(id, kind, "USD", balance, 0));
    }

    private Gateway gateway(boolean counted) {
        return new Gateway(new ShardPort() {
            @Override
            public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
                if (counted) count(frame);
                CompletableFuture<byte[]> reply = new CompletableFuture<>();
                scheduler.after(STEP_MICROS, () -> reply.complete(answer(shards.get(shard), access, frame)));
                return reply;
            }

            @Override
            public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
                return background.sweep(request);
            }

            @Override
            public void soon(Runnable task) {
                scheduler.after(0, task);
            }

            @Override
            public void after(long delayMillis, Runnable task) {
                scheduler.after(delayMillis * 1000, task);
            }
        }, rules, () -> map);
    }

    private void count(byte[] frame) {
        counts.frames++;
        Decoder in = new Decoder(frame);
        for (Frames.open(in); in.hasMore(); Frames.COMMANDS.read(in)) {
            counts.commands++;
        }
    }

    private byte[] answer(Shard shard, ShardPort.Access access, byte[] frame) {
        if (access == ShardPort.Access.READ) return shard.read(frame);
        shard.begin(1_800_000_000 * SECOND + scheduler.now(), new Stopwatch(0, scheduler.now()));
        byte[] replies = shard.apply(frame, true);
        shard.end();
        return replies;
    }
}
