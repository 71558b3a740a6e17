package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.server.archive.TakeOver;
import org.payledger.server.objects.Location;
import org.payledger.tools.chaos.history.Operation.Transfer;

/** Old nodes that come back at about the time of a fence either pay nothing, or have the fence's writer declined. */
final class WakingNodesTest extends ArchivedShard {
    private static final int WATCH_MILLIS = 6000;

    private int paid;

    /** From the first watch of a takeover, which fences after 6 s and ends after 12 s. */
    static IntStream moments() {
        return IntStream.concat(IntStream.iterate(4600, at -> at <= 6000, at -> at + 200),
                IntStream.of(3000, 9000, 14000));
    }

    @ParameterizedTest
    @MethodSource("moments")
    void pausedNodesDoNotPayUnnoticedByATakeover(int wakeMillis) throws IOException {
        pauseTheLeaderLast();

        after(wakeMillis, () -> {
            cluster.running().forEach(node -> node.process.resume());
            keepPaying();
        });

        assertOneHistory();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void nodesWhosePartitionHealsDoNotPayUnnoticedByATakeover(int healMillis) throws IOException {
        cutAllOff();

        after(healMillis, () -> {
            heal();
            keepPaying();
        });

        assertOneHistory();
    }

    @ParameterizedTest
    @CsvSource({"true, 500", "true, 3000", "false, 500", "false, 3000"})
    void nodesThatPayAndDieBeforeTheyUploadHaveATakeoverDeclined(boolean werePaused, int backMillis)
            throws IOException {
        if (werePaused) pauseTheLeaderLast();
        else
            cutAllOff();
        after(backMillis, () -> {
            if (werePaused) cluster.running().forEach(node -> node.process.resume());
            else
                heal();
            payOnceAndDie();
        });

        boolean tookOver = takesOver();

        assertThat(paid).as("payments that the archive lacks").isPositive();
        assertThat(tookOver).as("the takeover succeeds").isFalse();
        assertThat(takesOver()).as("it succeeds when it is repeated").isTrue();
    }

    @Test
    void theFollowersOfALeaderThatCannotUploadHaveATakeoverDeclined() throws IOException {
        archive.bucket.failing.put(cluster.leadersOf(0).getFirst(), 1.0);
        keepPaying();

        assertThat(takesOver()).isFalse();
    }

    @Test
    void aNodeThatWakesAloneDoesNotHoldATakeoverUp() throws IOException {
        int leader = cluster.leadersOf(0).getFirst();
        pauseTheLeaderLast();
        cluster.ids().stream().filter(id -> id != leader).forEach(script::kill);

        after(WATCH_MILLIS + 500, script.node(leader).process::resume);

        assertThat(takesOver()).isTrue();
    }

    @Test
    void theFollowerOfALeaderThatCannotUploadHasAForcedQuorumDeclined() throws IOException {
        int leader = cluster.leadersOf(0).getFirst();
        int survivor = (leader + 1) % 3;
        archive.bucket.failing.put(leader, 1.0);
        cluster.isolate(survivor);
        script.runFor(10);
        archive.ask(survivor, 0);

        cluster.requestForce(survivor, 0, List.of(leader, (leader + 2) % 3), script.recorded, script.terms());

        assertThat(cluster.await(() -> cluster.leadersOf(0).contains(survivor), Duration.ofSeconds(30)))
                .as("the survivor leads").isFalse();
        assertThat(script.problem(survivor, 0)).contains("were serving shard 0");
    }

    @Test
    void aLeaderThatWakesWithItsFollowersAfterATakeoverPaysNothingBeforeItHasReadTheFence() throws IOException {
        cluster.running().forEach(node -> node.process.pause());
        assertThat(takesOver()).isTrue();
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));

        cluster.running().forEach(node -> node.process.resume());
        keepPaying();
        script.runFor(15);

        assertThat(paid).isZero();
    }

    /** It has stepped down by then. One that wakes as a leader uploads the end of its log, which has any fence's writer declined. */
    private void pauseTheLeaderLast() {
        int leader = cluster.leadersOf(0).getFirst();
        cluster.running().stream().filter(node -> node.id != leader).forEach(node -> node.process.pause());
        script.runFor(5);
        script.node(leader).process.pause();
        script.runFor(20);
    }

    private void cutAllOff() {
        cluster.ids().forEach(cluster::isolate);
        // This puts the fence late in a round of the nodes' work for the archive.
        cluster.await(() -> false, Duration.ofMillis(20_700));
    }

    private void heal() {
        cluster.simulation.network().heal();
        cluster.ids().forEach(cluster.simulation.network()::reset);
    }

    private void assertOneHistory() throws IOException {
        boolean tookOver = takesOver();
        script.runFor(15);
        if (tookOver) assertThat(paid).as("payments that the new cluster lacks").isZero();
        else
            assertThat(cluster.leadersOf(0)).as("the old cluster's leaders").hasSize(1);
    }

    private boolean takesOver() throws IOException {
        try {
            TakeOver.from(List.of(new TakeOver.Place(new Location(Bucket.SETTINGS.location()), stored.cluster())),
                    _ -> archive.store)
                    .raiseFence("new", null, new TakeOver.Source(stored.cluster(), 0),
                            () -> script.runFor(WATCH_MILLIS / 1000));
            return true;
        } catch (TakeOver.Declined _) {
            return false;
        }
    }

    private void keepPaying() {
        for (int i = 0; i < 60; i++) {
            var deposit = new Transfer("late-" + i, "funding:USD", "ann", 1, "USD");
            after(100 * i, () -> script.callers.send(deposit, reply -> paid += reply.status() == 201 ? 1 : 0));
        }
    }

    private void payOnceAndDie() {
        for (int i = 0; i < 250; i++) {
            var deposit = new Transfer("last-" + i, "funding:USD", "ann", 1, "USD");
            after(20 * i, () -> {
                if (paid > 0) return;
                script.callers.once(0, deposit).thenAccept(reply -> {
                    if (reply.status() == 201 && paid++ == 0) after(0, () -> script.kill(0, 1, 2));
                });
            });
        }
    }

    private void after(int millis, Runnable step) {
        cluster.scheduler.after(Duration.ofMillis(millis), step);
    }
}
