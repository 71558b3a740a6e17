package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.net.Message;
import org.payledger.net.Service;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;

/** Counts the round trips of calls to any node of a quiet cluster that is large enough to have relays. */
final class HopsTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(2);
    private static final int NODES = 24;

    @Test
    void eachStepIsOneRoundTripToItsLeaderAndOneToAFollower() {
        try (var script = new Script(1, Plan.calm(NODES, 3, 8))) {
            Cluster cluster = script.cluster;
            for (int id : cluster.ids()) {
                cluster.machine(id).setStumbles(false);
                cluster.machine(id).setTurnDelay(Duration.ofNanos(1_000));
                cluster.machine(id).setDiskDelay(Duration.ofNanos(1_000));
            }
            cluster.simulation.network().setSteadyDelay(ROUND_TRIP.dividedBy(2));
            script.callers.await(new OpenAccount("shop", "merchant", "USD", 0, 0));
            script.callers.await(new OpenAccount("ann", "customer", "USD", 1_000_000, 0));
            // A node's first call to a leader finds out that it has room.
            for (int i = 0; i < 3 * 8 * NODES; i++) {
                int shard = i / NODES % 8;
                String account = Script.accountIn("nobody", slot -> cluster.map().slots().shardOf(slot) == shard);
                time(script, i % NODES, new ReadAccount(account, null), new ArrayList<>());
            }
            List<Message> relayed = new ArrayList<>();
            cluster.simulation.network().lose(message -> {
                if (message.service() == Service.SHARD.ordinal() && message.via().length > 0) relayed.add(message);
                return false;
            });
            List<Double> payments = new ArrayList<>();
            List<Double> reads = new ArrayList<>();
            for (int i = 0; i < 10 * NODES; i++) {
                time(script, i % NODES, pay("sale" + i), payments);
                time(script, i % NODES, new ReadAccount("ann", null), reads);
            }
            assertThat(relayed).isEmpty();
            // The simulated callers give up one call in eight, and now and then are slow to send one.
            assertThat(payments).filteredOn(trips -> trips < 4.5).hasSizeGreaterThan(190);
            assertThat(reads).filteredOn(trips -> trips < 2.5).hasSizeGreaterThan(190);
        }
    }

    private static Pay pay(String key) {
        return new Pay(key, "ann", "shop", 1, 0, "USD", null);
    }

    private static void time(Script script, int node, Operation operation, List<Double> roundTrips) {
        long start = script.cluster.scheduler.nowNanos();
        script.callers.once(node, operation).thenAccept(reply -> {
            if (reply.succeeded())
                roundTrips.add((double) (script.cluster.scheduler.nowNanos() - start) / ROUND_TRIP.toNanos());
        });
        script.cluster.scheduler.runFor(Duration.ofMillis(25));
    }
}
