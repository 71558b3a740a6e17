package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.server.http.Lane;
import org.payledger.simulator.Simulation;

/**
 * All machines lose power under load, and come back slow. The callers are the worst that the manual allows: they keep no order
 * and no window, take any node, and repeat whatever fails about once a second. All times are simulated.
 */
final class CollapseTest {
    private static final int NODES = 9;
    private static final int SHARDS = 6;
    private static final int CUSTOMERS = 60;
    private static final int MERCHANTS = 300;
    private static final int PAYMENTS_A_SECOND = 50;
    private static final int READS_A_SECOND = 300;
    /** On average. The load then takes a small part of the cluster, and asking for the whole backlog at once far too much. */
    private static final Duration COLD_COST_OF_BYTE = Duration.ofNanos(7_000);
    private static final Duration OUTAGE = Duration.ofSeconds(20);
    private static final Duration TO_CLEAR = Duration.ofSeconds(40);

    private final Simulation simulation = new Simulation(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Diary diary = new Diary(simulation.scheduler(), _ -> {});
    private final Cluster cluster = new Cluster(simulation, Plan.calm(NODES, 3, SHARDS), diary);
    /** By merchant, the payments that have been made, and those that have been answered. Each is of one cent. */
    private final long[] made = new long[MERCHANTS];
    private final long[] paid = new long[MERCHANTS];
    private final List<String> wrong = new ArrayList<>();
    private int unanswered;
    private int keys;

    @Test
    void theBacklogOfALossOfPowerClearsWhileTheLoadGoesOn() {
        try (diary) {
            cluster.ids().forEach(cluster::start);
            cluster.demand("a start", cluster::isWell);
            openWideMerchants();

            cluster.ids().forEach(id -> cluster.machine(id).losePower());
            offerLoad(OUTAGE);
            for (int id : cluster.ids()) {
                cluster.machine(id).setCostOfByte(COLD_COST_OF_BYTE.multipliedBy(4 + id % 5).dividedBy(6));
                cluster.start(id);
            }
            offerLoad(TO_CLEAR);
            assertThat(unanswered).as("what waits, against the requests of one second")
                    .isLessThan(PAYMENTS_A_SECOND + READS_A_SECOND);
            assertThat(cluster.await(() -> unanswered == 0, Duration.ofSeconds(3))).as("none starves").isTrue();

            for (int merchant = 0; merchant < MERCHANTS; merchant++)
                read(merchant);
            cluster.demand("the final balances", () -> unanswered == 0);
            assertThat(wrong).isEmpty();
        }
    }

    private void openWideMerchants() {
        for (int i = 0; i < CUSTOMERS + MERCHANTS; i++) {
            var account = i < CUSTOMERS
                    ? new AccountDefinition("customer-" + i, AccountKind.CUSTOMER, "USD", 1 << 20, 0)
                    : new AccountDefinition(merchant(i - CUSTOMERS), AccountKind.MERCHANT, "USD", 0, 0);
            call(Lane.WRITES, gateway -> gateway.createAccount(account));
        }
        cluster.demand("the accounts", () -> unanswered == 0);
        for (int i = 0; i < 2 * SHARDS * MERCHANTS; i++)
            pay(i % MERCHANTS);
        cluster.demand("the first payments", () -> unanswered == 0);
    }

    private void offerLoad(Duration time) {
        for (int tick = 0; tick < 50 * time.toSeconds(); tick++) {
            for (int i = 0; i < PAYMENTS_A_SECOND / 50; i++)
                pay(random.nextInt(MERCHANTS));
            for (int i = 0; i < READS_A_SECOND / 50; i++)
                read(random.nextInt(MERCHANTS));
            cluster.scheduler.runFor(Duration.ofMillis(20));
        }
    }

    private static String merchant(int number) {
        return "merchant-" + number;
    }

    private void pay(int merchant) {
        String key = "key-" + keys++;
        var payment = new Operation.Payment("customer-" + random.nextInt(CUSTOMERS), merchant(merchant), 1, 0, "USD",
                Metadata.NONE);
        made[merchant]++;
        call(Lane.WRITES, gateway -> gateway.submit(key, payment).thenAccept(outcome -> {
            if (outcome instanceof Outcome.Applied) paid[merchant]++;
            else
                wrong.add(key + ": " + outcome);
        }));
    }

    private void read(int merchant) {
        call(Lane.READS, gateway -> {
            long least = paid[merchant];
            return gateway.account(merchant(merchant)).thenAccept(view -> {
                long balance = view.orElseThrow().balance().longValueExact();
                if (balance < least || balance > made[merchant])
                    wrong.add(merchant(merchant) + " has " + balance + " of " + least + " to " + made[merchant]);
            });
        });
    }

    private void call(Lane lane, Function<Gateway, CompletableFuture<?>> request) {
        unanswered++;
        attempt(lane, request);
    }

    private void attempt(Lane lane, Function<Gateway, CompletableFuture<?>> request) {
        Runnable retry = () -> cluster.scheduler.after(Duration.ofMillis(random.nextInt(500, 1000)).toNanos(),
                () -> attempt(lane, request));
        NodeProcess node = cluster.up(random.nextInt(NODES));
        if (node == null) {
            retry.run();
            return;
        }
        node.enter(random, gateway -> requireNonNull(node.laneOf(gateway, lane))
                .admit(() -> true, () -> request.apply(gateway).handle((_, failure) -> failure == null),
                        served -> served, false)
                .thenAccept(served -> {
                    if (served) unanswered--;
                    else
                        retry.run();
                }));
    }
}
