package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;

/**
 * Requests that need a wrong row arrive at random while its replica becomes the sole source. Each must get the right answer or none,
 * and the shard must then serve its sound rows, or have stopped for a documented reason.
 * {@code -Dfuzz.seeds=N} runs the first N seeds.
 */
final class SoleFuzzTest {
    enum Fault {
        MISSING_ACCOUNT, FORGOTTEN_REVERSAL, STALE_BALANCE
    }

    enum Way {
        BOTH_COPY, THIRD_DIES, FORCED, LEADER_OF_COPIES_DIES
    }

    static IntStream seeds() {
        Integer count = Integer.getInteger("fuzz.seeds");
        return count == null ? IntStream.of(3, 4, 10, 12, 16, 23, 32, 66, 77) : IntStream.rangeClosed(1, count);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noAnswerComesOfAWrongRow(int seed) {
        var run = new Run(seed);
        try {
            run.spoil();
            run.askThroughTheChange();
            boolean serves = run.answersFromASoundRow();
            assertThat(run.wrong).as("the wrong answers with %s and %s", run.fault, run.way).isEmpty();
            assertThat(serves || run.hasStoppedForAReason())
                    .as("an answer from a sound row with %s and %s, where the problem is: %s", run.fault, run.way,
                            run.problem())
                    .isTrue();
        } finally {
            run.close();
        }
    }

    static final class Run extends DivergenceScript {
        final List<String> wrong = new ArrayList<>();
        final Fault fault;
        final Way way;
        int right;
        private final boolean writes;
        private final SplittableRandom random;
        private final int copy = (leader + 1) % 3;
        private final int third = (leader + 2) % 3;

        Run(int seed) {
            super(seed);
            random = new SplittableRandom(seed);
            fault = Fault.values()[seed % 3];
            way = Way.values()[seed / 3 % 4];
            writes = seed / 12 % 2 == 0;
        }

        void spoil() {
            byte[] key = RowKeys.account("bob");
            var before = host(leader).locally((_, store) -> requireNonNull(store.get(Table.ACCOUNTS, key)));
            call(payment("all", "bob", "funding:USD", 500));
            call(payment("top", "funding:USD", "ann", 1));
            switch (fault) {
                case MISSING_ACCOUNT -> alter(leader, store -> store.delete(Table.ACCOUNTS, key));
                case STALE_BALANCE -> alter(leader, store -> store.put(Table.ACCOUNTS, key, before.join()));
                case FORGOTTEN_REVERSAL -> {
                    call(payment("back", "funding:USD", "bob", 100));
                    forget(leader);
                }
            }
            if (way == Way.FORCED) {
                force();
                return;
            }
            copyFromTheLeader(copy);
            if (way != Way.THIRD_DIES) copyFromTheLeader(third);
        }

        void askThroughTheChange() {
            int death = random.nextInt(4);
            for (int step = 0; step < 60; step++) {
                if (step == death && way == Way.THIRD_DIES) cluster.machine(third).kill();
                if (step == death && way == Way.LEADER_OF_COPIES_DIES) cluster.machine(leader).kill();
                if (way != Way.FORCED && random.nextInt(10) == 0) {
                    var process = cluster.machine(random.nextInt(3)).process();
                    if (process != null) process.starve(Duration.ofMillis(random.nextInt(600)));
                }
                if (way == Way.THIRD_DIES && step < death) {
                    cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(300)));
                    continue;
                }
                askAny(step);
                cluster.scheduler
                        .runFor(Duration.ofNanos(random.nextInt(random.nextBoolean() ? 2_000_000 : 400_000_000)));
            }
            cluster.scheduler.runFor(Duration.ofSeconds(15));
        }

        boolean answersFromASoundRow() {
            int before = right;
            askBalance("ann", 501);
            cluster.scheduler.runFor(Duration.ofSeconds(15));
            return right > before;
        }

        /**
         * A write that is in flight as the second source goes may use the wrong row, which stops the shard. A forced survivor has no
         * such write. The other stop is a known issue: a leader has mended a row in its memory, and its only follower has not.
         */
        boolean hasStoppedForAReason() {
            if (problem().contains("refuses all requests")) return writes && way != Way.FORCED;
            return fault == Fault.MISSING_ACCOUNT && way == Way.THIRD_DIES
                    && problem().contains("has refused a request because another");
        }

        String problem() {
            return cluster.leadersOf(0).stream().map(node -> host(node).fitness().problem()).toList().toString();
        }

        private void force() {
            cluster.demand("a checkpoint", host(leader).replica().checkpoint()::isDone);
            cluster.machine(copy).kill();
            cluster.machine(third).kill();
            cluster.lostWrites = true;
            cluster.scheduler.runFor(Duration.ofSeconds(10));
            cluster.requestForce(leader, 0, List.of(copy, third));
            cluster.scheduler.runFor(Duration.ofSeconds(4));
        }

        private void askAny(int step) {
            switch (random.nextInt(writes ? 6 : 3)) {
                case 0 -> askBalance("bob", fault == Fault.FORGOTTEN_REVERSAL ? 100 : 0);
                case 1 -> ask(gateway -> gateway.balances(null, null, 100), list -> list.toString().contains("bob"));
                case 2 -> askBalance("ann", 501);
                case 3 -> ask(reversal("r" + step), outcome -> !(outcome instanceof Outcome.Applied));
                case 4 -> ask(payment("p" + step, "bob", "ann", 400), outcome -> outcome instanceof Outcome.Refused
                        && outcome.toString().toLowerCase(Locale.ROOT).contains("insufficient"));
                default -> ask(
                        gateway -> gateway
                                .createAccount(new AccountDefinition("bob", AccountKind.CUSTOMER, "USD", 77, 0)),
                        outcome -> !(outcome instanceof Outcome.Applied));
            }
        }

        private void askBalance(String id, long available) {
            ask(gateway -> gateway.account(id),
                    found -> found.isPresent() && found.get().available().longValueExact() == available);
        }

        private <T> void ask(Function<Gateway, CompletableFuture<T>> call, Predicate<T> isRight) {
            var gateway = new CompletableFuture<Gateway>();
            gateway.thenCompose(call).thenAccept(answer -> {
                if (isRight.test(answer)) right++;
                else
                    wrong.add(String.valueOf(answer));
            });
            requireNonNull(cluster.up(way == Way.LEADER_OF_COPIES_DIES ? copy : leader))
                    .enter(cluster.scheduler.random(), gateway::complete);
        }

        private static Function<Gateway, CompletableFuture<Outcome<Recorded>>> payment(String key, String from,
                String to,
                long amount) {
            return gateway -> gateway.submit(key, new Operation.Transfer(from, to, amount, "USD", Metadata.NONE));
        }
    }
}
