package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Mended;
import org.payledger.simulator.Machine;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Reply;

/** Shard 1's leader is cut off. The others reserve keys whose payments are made on shard 0, and are then lost. */
final class DeposedLeaderTest {
    /** The leader's last tick comes at different points of the others' work. */
    @ParameterizedTest
    @CsvSource({"0, false", "250, true", "500, false", "750, true"})
    void noKeyPaysTwiceOrIsSaidToHaveNoPayment(long delayMillis, boolean restarts) {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.growToTwoCells();
            SlotMap slots = cluster.map().slots();
            List<String> names = IntStream.range(0, 100).mapToObj(number -> "a" + number)
                    .filter(id -> slots.shardOf(SlotMap.slotOf(id)) == 0).toList();
            Function<String, Pay> order = key -> new Pay(key, names.get(0), names.get(1), 1, 0, "USD", null);
            script.callers.await(new OpenAccount(names.get(0), "customer", "USD", 1000, 0));
            script.callers.await(new OpenAccount(names.get(1), "merchant", "USD", 0, 0));
            script.callers.await(order.apply("first"));
            cluster.scheduler.runFor(Duration.ofMillis(delayMillis));
            long cutMillis = Machine.START.plusNanos(cluster.scheduler.nowNanos()).toEpochMilli();

            int survivor = cluster.leadersOf(1).getFirst();
            cluster.ids().stream().filter(id -> id != survivor)
                    .forEach(id -> cluster.simulation.network().cut(survivor, id));
            cluster.demand("a new leader", () -> cluster.leadersOf(1).stream().anyMatch(id -> id != survivor));
            int leader = cluster.leadersOf(1).stream().filter(id -> id != survivor).findAny().orElseThrow();
            Map<Pay, CompletableFuture<Reply>> paid = new LinkedHashMap<>();
            IntStream.range(0, 20).mapToObj(number -> "order-" + number)
                    .filter(key -> slots.shardOf(KeyHash.of(Hashes.sha256(), key).slot()) == 1)
                    .map(order)
                    .forEach(payment -> paid.put(payment, script.callers.once(leader, payment)));
            script.runFor(5);
            paid.values().removeIf(reply -> !reply.isDone() || !reply.join().succeeded());
            assertThat(paid).isNotEmpty();

            List<Integer> lost = cluster.map().holdersOf(1).stream().filter(id -> id != survivor).toList();
            lost.forEach(script::kill);
            cluster.simulation.network().heal();
            if (restarts) {
                script.kill(survivor);
                script.start(survivor);
            }
            script.force(survivor, 1);
            paid.forEach((payment, first) -> {
                CompletableFuture<Reply> found = script.callers.once(survivor, new Operation.ReadKey(payment.key()));
                found.thenAccept(reply -> cluster.diary.require(reply.status() != 404, "A key that paid is found",
                        payment::toString));
            });
            Supplier<List<String>> problems = () -> script.node(survivor).hosts().stream()
                    .map(host -> host.fitness().problem())
                    .filter(Objects::nonNull).filter(problem -> problem.contains("mended")).toList();
            cluster.demand("the mending to be named", () -> !problems.get().isEmpty());
            script.callers.awaitAnswers();
            paid.forEach((payment, first) -> assertThat(script.callers.await(payment))
                    .matches(first.join()::sameResult));

            cluster.demand("the end of the mending", () -> problems.get().isEmpty());

            var sound = new CompletableFuture<Register>();
            script.node(survivor).enter(new SplittableRandom(1),
                    gateway -> gateway.register(1, Mended.SOUND_REGISTER).thenAccept(sound::complete));
            cluster.demand("the register", sound::isDone);
            assertThat(ByteBuffer.wrap(sound.join().value()).getLong() / 1000).as("where the search began")
                    .isBetween(cutMillis - 2000, cutMillis);
        }
    }
}
