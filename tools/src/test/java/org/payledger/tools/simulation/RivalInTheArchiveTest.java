package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest.Stage;

/** Node 0 is forced and ships its log. It is given up for node 2, whose clock is behind, so that node 0's force request looks the later. */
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
        assertThat(ask(2, false)).isEqualTo(Stage.DONE);
        assertBalanceAfterAForceRequest(2, 3);
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "true, 2"})
    void aSurvivorThatHasShippedNothingGivesWayToTheArchiveOnlyIfTheOperatorSaysSo(boolean saysSo, long balance)
            throws IOException {
        serveUnshipped();
        assertThat(ask(2, false)).isEqualTo(Stage.UNDECIDED);
        assertThat(archive.fetchCopy(2, 0).getLast()).contains("--prefer replica", "--prefer archive");
        if (saysSo) assertThat(ask(2, true)).isEqualTo(Stage.DONE);
        else
            script.prefer(ArchiveTerms.Preference.REPLICA);
        assertBalanceAfterAForceRequest(2, balance);
    }

    @Test
    void aSurvivorKeepsItsCopyThoughAnotherNodeIsForcedWithARivalsThatLooksLater() throws IOException {
        serveUnshipped();
        script.start(1);
        script.runFor(2);
        ask(1, false);
        script.start(2);
        script.requestForceWithMap(1, 0);
        script.assertDeclined(1, 0, "Stop whichever nodes the latest force request took for gone");

        script.kill(1);
        script.prefer(ArchiveTerms.Preference.REPLICA);
        assertBalanceAfterAForceRequest(2, 3);
        script.start(0, 1);
        script.awaitWell();
        assertThat(archive.balanceAfterADeposit()).isEqualTo(4);
    }

    private void serveUnshipped() {
        archive.bucket.failing.put(2, 1.0);
        serveAndLosePower();
        archive.bucket.failing.clear();
    }

    private void serveAndLosePower() {
        script.terms = ArchiveTerms.WITHOUT;
        script.forceWithMap(2, 0);
        archive.deposit();
        archive.deposit();
        script.runFor(10);
        assertThat(script.balance("ann")).isEqualTo(3);
        cluster.machine(2).losePower();
    }

    private Stage ask(int node, boolean prefersArchive) throws IOException {
        script.start(node);
        script.runFor(2);
        cluster.invariants.forgetStates(0, 1);
        script.prefer(prefersArchive ? ArchiveTerms.Preference.ARCHIVE : null);
        return archive.ask(node, 0).stage();
    }

    private void assertBalanceAfterAForceRequest(int node, long balance) {
        script.forceWithMap(node, 0);
        assertThat(script.balance("ann")).as("the balance after the next force request").isEqualTo(balance);
    }
}
