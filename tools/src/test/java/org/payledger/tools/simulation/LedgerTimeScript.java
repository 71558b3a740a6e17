package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.simulator.Simulation;

/** Whole nodes with a hold, for tests of outages and wrong clocks. */
abstract class LedgerTimeScript {
    static final String IN_DOUBT = "the hold's expiry time may have passed during a stop or a jump of the clocks; the hold can still be voided";
    static final int HOLD_SECONDS = 100;

    final Simulation simulation = new Simulation(1);
    final Diary diary = new Diary(simulation.scheduler(), _ -> {});

    @AfterEach
    void close() {
        diary.close();
    }

    Cluster started(Plan plan) {
        return started(new Cluster(simulation, plan, diary));
    }

    static Cluster started(Cluster cluster) {
        cluster.ids().forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
        return cluster;
    }

    static void shiftClocks(Cluster cluster, Duration step) {
        cluster.ids().forEach(id -> cluster.machine(id).shiftClock(step));
    }

    /** The node's next process then knows as little of its clock as after an upgrade. */
    static void forgetClockError(Cluster cluster, int id) {
        try {
            Files.delete(NodeProcess.directoryOn(cluster.machine(id).disk()).clockError());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void restartTwoWhileTheThirdIsCutOff(Cluster cluster) {
        List<Integer> stopped = List.of(0, 1);
        stopped.forEach(id -> cluster.machine(id).kill());
        stopped.forEach(id -> simulation.network().cut(id, 2));
        cluster.scheduler.runFor(Duration.ofSeconds(4));
        stopped.forEach(cluster::start);
        cluster.demand("a leader", () -> stopped.stream().anyMatch(cluster.leadersOf(0)::contains));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
    }

    static long placeHold(Cluster cluster) {
        return placeHold(cluster, HOLD_SECONDS);
    }

    /** Returns when it should expire, on the scheduler's clock. */
    static long placeHold(Cluster cluster, int seconds) {
        openAccounts(cluster);
        captureOf(cluster, "hold", seconds);
        return cluster.scheduler.nowNanos() + Duration.ofSeconds(seconds).toNanos();
    }

    /** Places a hold, unless the key has already. */
    static Operation captureOf(Cluster cluster, String key, long seconds) {
        Recorded hold = assertApplied(cluster, key,
                new Operation.Hold("ann", "shop", 10, "USD", seconds, Metadata.NONE));
        return new Operation.Capture(hold.id(), 10, 0, Metadata.NONE);
    }

    static Recorded assertApplied(Cluster cluster, String key, Operation operation) {
        Outcome<Recorded> outcome = call(cluster, gateway -> gateway.submit(key, operation));
        assertThat(outcome).isInstanceOf(Outcome.Applied.class);
        return ((Outcome.Applied<Recorded>) outcome).value();
    }

    static void openAccounts(Cluster cluster) {
        call(cluster,
                gateway -> gateway.createAccount(new AccountDefinition("ann", AccountKind.CUSTOMER, "USD", 10, 0)));
        call(cluster,
                gateway -> gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0)));
    }

    /** A read may show an expiry a second late. */
    static void assertHoldEndsAt(Cluster cluster, long expiryNanos) {
        cluster.scheduler.runFor(Duration.ofNanos(expiryNanos - cluster.scheduler.nowNanos()).minusMillis(500));
        assertThat(held(cluster)).isEqualTo(10);
        cluster.scheduler.runFor(Duration.ofMillis(1700));
        assertThat(held(cluster)).isZero();
    }

    /** After its real end the hold keeps its funds and is not captured, for no longer than some outages of under 7 s lasted. */
    static void assertHoldWaitsFrom(Cluster cluster, long expiryNanos, int outages) {
        runUntil(cluster, expiryNanos - Duration.ofMillis(500).toNanos());
        assertThat(held(cluster)).isEqualTo(10);
        var hold = (Outcome.Applied<Tracked>) call(cluster, gateway -> gateway.findByKey("hold")).orElseThrow();
        runUntil(cluster, expiryNanos + Duration.ofMillis(100).toNanos());
        Operation capture = new Operation.Capture(hold.value().recorded().id(), 10, 0, Metadata.NONE);
        Operation debit = new Operation.Transfer("ann", "shop", 10, "USD", Metadata.NONE);
        assertThatThrownBy(() -> attempt(cluster, gateway -> gateway.submit("capture", capture)).join())
                .hasMessageContaining(IN_DOUBT);
        assertThatThrownBy(() -> attempt(cluster, gateway -> gateway.submit("debit", debit)).join())
                .hasMessageContaining("the time is in doubt");
        runUntil(cluster, expiryNanos + Duration.ofSeconds(7L * outages).toNanos());
        assertThat(attempt(cluster, gateway -> gateway.submit("debit", debit)).join())
                .isInstanceOf(Outcome.Applied.class);
    }

    static void runUntil(Cluster cluster, long nanos) {
        cluster.scheduler.runFor(Duration.ofNanos(nanos - cluster.scheduler.nowNanos()));
    }

    static long held(Cluster cluster) {
        return call(cluster, gateway -> gateway.account("ann")).orElseThrow().held().longValueExact();
    }

    /** Tries for an answer, and at last throws why there is none. */
    static <T> T call(Cluster cluster, Function<Gateway, CompletableFuture<T>> request) {
        for (int tries = 1;; tries++) {
            CompletableFuture<T> answer = attempt(cluster, request);
            if (tries == 20 || !answer.isCompletedExceptionally()) return answer.join();
            cluster.scheduler.runFor(Duration.ofMillis(100));
        }
    }

    /** Sends a request once, and waits until it is done. */
    private static <T> CompletableFuture<T> attempt(Cluster cluster, Function<Gateway, CompletableFuture<T>> request) {
        var answer = new CompletableFuture<CompletableFuture<T>>();
        cluster.running().getFirst().enter(cluster.scheduler.random(), gateway -> {
            CompletableFuture<T> sent = request.apply(gateway);
            sent.whenComplete((_, _) -> answer.complete(sent));
        });
        cluster.demand("an answer", answer::isDone);
        return answer.join();
    }

    /** Node 1 has a wrong clock, and node 2 has been down for so long that its own is forgotten. The accounts are open. */
    Cluster withTwoClocksApartBy(Duration error) {
        var cluster = new Cluster(simulation, Plan.calm(), diary);
        cluster.machine(1).shiftClock(error);
        openAccounts(started(cluster));
        cluster.machine(2).kill();
        cluster.scheduler.runFor(Duration.ofSeconds(35));
        return cluster;
    }
}
