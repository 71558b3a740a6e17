package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.store.Table;
import org.payledger.tools.chaos.history.Operation;

/**
 * Whole nodes run for four lives of a key, while the uses of the first keys leave for an archive that fails and is damaged.
 * Meanwhile nodes lose power, a shard is added and a quorum is forced. {@code -Duses.seeds=N} runs more seeds.
 */
@ParameterizedClass
@MethodSource("seeds")
final class EvictedUsesTest {
    private static final int STEPS = 40;
    private static final int SECONDS_PER_STEP = 30;
    private static final Fact REFUND = new Fact(Fact.Type.REFUND_SUCCEEDED, "re", 1);

    private final Script script;
    private final Cluster cluster;
    private final Archives archives;
    private final SplittableRandom random;
    private final List<String> keys = new ArrayList<>();
    private long received;

    EvictedUsesTest(long seed) {
        script = new Script(seed, Plan.calm().withShortKeys());
        cluster = script.cluster;
        random = new SplittableRandom(seed);
        script.kill(0, 1, 2);
        archives = new Archives(cluster, true);
        script.start(0, 1, 2);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("uses.seeds", 1));
    }

    @AfterEach
    void close() {
        script.close();
    }

    @Test
    void aNoticeByKeyIsAppliedExactlyIfItsKeyWasNeverUsedBefore() {
        archives.begin();
        script.callers.await(new Operation.OpenAccount("ann", "customer", "USD", 1_000_000, 0));
        script.callers.await(new Operation.OpenAccount("shop", "merchant", "USD", 0, 0));
        while (keys.size() < 2 * STEPS)
            sellUnderANewKey();
        int growthStep = random.nextInt(STEPS);
        int forcingStep = random.nextInt(STEPS);
        for (int step = 0; step < STEPS; step++) {
            if (step == forcingStep) force();
            if (step == growthStep) script.change(0, map -> map.withShards(2));
            if (random.nextInt(3) == 0) losePower(random.nextInt(3));
            for (int sale = 0; sale < 5; sale++)
                sellUnderANewKey();
            if (step >= STEPS / 2) reuse(keys.get(step));
            script.runFor(SECONDS_PER_STEP);
        }
        keys.subList(STEPS, 2 * STEPS).forEach(this::reuse);

        assertThat(script.balance("shop")).isEqualTo(received);
        var firstKept = script.node(0).hosts().iterator().next()
                .locally((_, rows) -> new Catalogue(rows).firstKept(Table.KEY_USES, new byte[0]));
        cluster.demand("a look at a replica", firstKept::isDone);
        assertThat(firstKept.join()).as("some period's rows have gone").isNotEmpty();
    }

    private void sellUnderANewKey() {
        String key = (random.nextBoolean() ? "{ann}" : "") + "order-" + keys.size();
        keys.add(key);
        boolean noticeComesFirst = random.nextBoolean();
        if (noticeComesFirst) assertThat(refund(key)).as(key).isEqualTo(Delivery.PARKED);
        pay(key);
        if (!noticeComesFirst) assertThat(refund(key)).as(key).isEqualTo(Delivery.APPLIED);
        received -= REFUND.amount();
    }

    private void reuse(String key) {
        pay(key);
        assertThat(refund(key)).as(key).isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    private void pay(String key) {
        assertThat(script.callers.await(new Operation.Pay(key, "ann", "shop", 10, 0, "USD", null)).succeeded())
                .isTrue();
        received += 10;
    }

    /** Sends the notice until it is answered, as a processor would. */
    private Delivery refund(String key) {
        var answer = new CompletableFuture<Delivery>();
        for (int tries = 0; !answer.isDone(); tries++) {
            assertThat(tries).as("the tries of a notice").isLessThan(300);
            script.node(random.nextInt(3)).enter(random,
                    gateway -> gateway.notifyByKey(key, REFUND).thenAccept(answer::complete));
            cluster.await(answer::isDone, Duration.ofSeconds(1));
        }
        return answer.join();
    }

    private void losePower(int node) {
        cluster.machine(node).losePower();
        script.start(node);
        script.awaitWell();
    }

    /** No force request may be obeyed while the archive is down, so one that meets such a fault is given again. */
    private void force() {
        script.awaitWell();
        script.kill(1, 2);
        script.runFor(8);
        int shards = cluster.map().slots().shards();
        for (int forceRequests = 1; unled(shards).length > 0; forceRequests++) {
            assertThat(forceRequests).as("the force requests").isLessThan(10);
            Arrays.stream(unled(shards))
                    .forEach(shard -> cluster.requestForce(0, shard, List.of(1, 2), script.recorded, script.terms()));
            var failed = new HashSet<Integer>();
            boolean obeyed = cluster.await(() -> {
                failed.addAll(cluster.bucket.failing.keySet());
                return unled(shards).length == 0;
            }, Duration.ofSeconds(15));
            assertThat(obeyed || failed.contains(0)).as("the force request is obeyed: %s", cluster).isTrue();
            for (int shard : unled(shards))
                assertThat(script.problem(0, shard)).contains("The archive of shard");
        }
        script.start(1, 2);
        script.awaitWell();
    }

    private int[] unled(int shards) {
        return IntStream.range(0, shards).filter(shard -> !cluster.leadersOf(shard).contains(0)).toArray();
    }
}
