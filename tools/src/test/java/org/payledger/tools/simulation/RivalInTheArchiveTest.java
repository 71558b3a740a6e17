package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.testkit.KnownIssue;

/** Node 0 is forced and ships its log. It is given up for node 2, whose clock is behind, so that node 0's order looks the later. */
final class RivalInTheArchiveTest {
    private final ArchiveScript archive = new ArchiveScript(Plan.calm());
    private final Script script = archive.script;
    private final Cluster cluster = archive.cluster;

    RivalInTheArchiveTest() {
        archive.depositAndShip();
        script.kill(1, 2);
        script.forceWithMap(0, 0);
        archive.depositAndShip();
        script.kill(0);
        cluster.invariants.forgetStates(0, 1);
        cluster.machine(2).shiftClock(Duration.ofMinutes(-1));
        script.start(2);
    }

    @AfterEach
    void close() {
        archive.close();
    }

    @Test
    void aSurvivorThatHasShippedSomeLogButNoCheckpointKeepsItsCopyBesideARivalThatLooksLater() throws IOException {
        Set<String> before = Set.copyOf(archive.store.objects.keySet());
        serveAndLosePower();
        archive.store.objects.keySet().removeIf(name -> !before.contains(name) && !name.contains("/log/"));
        assertKeptByTheNextOrder();
    }

    /** It cannot tell that from having been the earlier survivor, whose copy must give way to the archive's. */
    @Test
    @KnownIssue(symptom = "the balance after the next order] expected: 3L but was: 2L")
    void aSurvivorThatHasShippedNothingKeepsItsCopyBesideARivalThatLooksLater() throws IOException {
        archive.bucket.failing.put(2, 1.0);
        serveAndLosePower();
        archive.bucket.failing.clear();
        assertKeptByTheNextOrder();
    }

    private void serveAndLosePower() {
        script.forceWithMap(2, 0);
        archive.deposit();
        archive.deposit();
        script.runFor(10);
        assertThat(script.balance("ann")).isEqualTo(3);
        cluster.machine(2).losePower();
    }

    private void assertKeptByTheNextOrder() throws IOException {
        script.start(2);
        script.runFor(2);
        cluster.invariants.forgetStates(0, 1);
        archive.fetchCopy(2, 0);
        script.forceWithMap(2, 0);
        assertThat(script.balance("ann")).as("the balance after the next order").isEqualTo(3);
    }
}
