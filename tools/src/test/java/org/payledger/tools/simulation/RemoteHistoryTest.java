package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.Restoration;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.simulator.Simulation;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;

/** A restored cluster serves while all its history is still at the source. Ann had {@link #DEPOSITS} deposits of 1. */
final class RemoteHistoryTest {
    private static final int DEPOSITS = 80;

    private final ArchiveScript old = new ArchiveScript(Plan.calm());
    private final Simulation simulation = new Simulation(2);
    private final Diary diary = new Diary(simulation.scheduler(), _ -> {});
    private Cluster restored;
    private RestoreSource source;
    private Callers callers;

    @BeforeEach
    void restore() throws IOException {
        old.bucket.checkpointEvery = Duration.ofSeconds(10);
        old.passDays(0, 0);
        for (int deposit = 1; deposit < DEPOSITS; deposit++)
            old.deposit();
        old.script.runFor(40);
        old.depositAndShip();
        RestorePoint point = old.planner().newest().point();
        var random = new SplittableRandom(3);
        restored = new Cluster(simulation, Plan.calm(), diary,
                ClusterMap.empty(3, point.rules(), point.genesis(), point.slots()),
                (shard, directory) -> {
                    new Restoration("", point, List.of()).fetch(old.store, shard, ClusterMap.FORMAT,
                            Files.createDirectories(directory), random, new Restoration.Listener(_ -> {}, _ -> {}),
                            RestoreSource.ALL_HISTORY);
                    return directory;
                });
        source = new RestoreSource(restored, old.store);
        restored.invariants.isHistoryOutOfReach = () -> source.isDown;
        for (int id : restored.ids()) {
            restored.machine(id).shiftClock(Duration.ofNanos(old.cluster.scheduler.nowNanos()));
            restored.start(id);
        }
        callers = new Traffic(restored).callers;
        restored.demand("a cluster that is well", restored::isWell);
        assertThat(RestoreSource.isNeededBy(restored)).isTrue();
    }

    @AfterEach
    void close() {
        diary.close();
        old.close();
    }

    @Test
    void anOldKeyWaitsForASourceThatIsDownAndNeverPaysAgain() {
        deposit("first");
        source.isDown = true;
        assertThat(deposit("new").replayed()).isFalse();
        var ofOldKey = new CompletableFuture<Reply>();
        var ofNewKey = new CompletableFuture<Reply>();
        callers.send(transfer("deposit-0"), ofOldKey::complete);
        restored.scheduler.runFor(Duration.ofSeconds(20));
        callers.send(transfer("newer"), ofNewKey::complete);
        restored.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(ofOldKey).isNotDone();
        assertThat(ofNewKey).isCompletedWithValueMatching(Reply::succeeded);

        source.isDown = false;
        callers.awaitAnswers();
        assertThat(ofOldKey.join().replayed()).isTrue();
        assertEveryOldKeyReplays(3);
    }

    @Test
    void newKeysGoOnAfterARestartWhileTheSourceIsDown() {
        assertNewKeysGoOnAfterARestartWithoutTheSource();
    }

    @Test
    @KnownIssue(symptom = "\\[the answer to a new key\\]")
    void anEarlierRetryOfAnOldKeyDoesNotStopNewKeysAfterARestart() {
        assertThat(deposit("deposit-0").replayed()).isTrue();
        assertNewKeysGoOnAfterARestartWithoutTheSource();
    }

    @Test
    void restartsAndANewCopyGoOnWithTheFetch() {
        deposit("new");
        for (int checkpoints = 0; checkpoints < 4; checkpoints++) {
            restored.scheduler.runFor(Duration.ofSeconds(4));
            restored.running().forEach(node -> node.hosts().forEach(host -> host.replica().checkpoint()));
        }
        restored.ids().forEach(id -> restored.machine(id).kill());
        restored.ids().forEach(restored::start);
        restored.demand("a cluster that is well", restored::isWell);
        restored.machine(2).kill();
        restored.erase(2);
        restored.start(2);
        restored.demand("the copy", restored::isWell);
        assertEveryOldKeyReplays(1);

        fetchAll();
        source.isDown = true;
        assertEveryOldKeyReplays(1);
    }

    @Test
    void theStatusNamesTheSourceAndTheArchiveGetsACheckpointOnlyOnceAllIsThere() {
        var changed = restored.running().getFirst().change(map -> map.withArchive(Bucket.SETTINGS));
        restored.scheduler.runFor(Duration.ofSeconds(60));
        assertThat(changed).isCompleted();
        assertThat(problems())
                .anyMatch(problem -> problem.contains("has yet to fetch") && problem.contains("s3://restore-source"));
        assertThat(restored.bucket.store.namesWith(".manifest")).isEmpty();
        assertThat(restored.running())
                .noneMatch(node -> node.hosts().stream().anyMatch(host -> host.replica().isDamaged()));

        fetchAll();
        restored.demand("a checkpoint", () -> !restored.bucket.store.namesWith(".manifest").isEmpty());
        restored.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(problems()).noneMatch(problem -> problem.contains("fetch"));
    }

    private void assertNewKeysGoOnAfterARestartWithoutTheSource() {
        deposit("first");
        source.isDown = true;
        assertThat(deposit("new").replayed()).isFalse();
        restored.ids().forEach(id -> restored.machine(id).kill());
        restored.ids().forEach(restored::start);
        var ofNewKey = new CompletableFuture<Reply>();
        callers.send(transfer("newer"), ofNewKey::complete);
        restored.scheduler.runFor(Duration.ofSeconds(60));
        boolean wasAnswered = ofNewKey.isDone();

        source.isDown = false;
        callers.awaitAnswers();
        assertEveryOldKeyReplays(3);
        assertThat(wasAnswered).as("the answer to a new key").isTrue();
    }

    private void fetchAll() {
        source.withholdsFiles = false;
        assertThat(restored.await(() -> !RestoreSource.isNeededBy(restored), Duration.ofMinutes(10))).isTrue();
    }

    private List<String> problems() {
        return restored.running().stream().flatMap(node -> node.report().problems().stream()).toList();
    }

    private void assertEveryOldKeyReplays(int newDeposits) {
        for (int deposit = 0; deposit < DEPOSITS; deposit++)
            assertThat(deposit("deposit-" + deposit).replayed()).isTrue();
        assertThat(callers.await(new ReadAccount("ann", null)).as(Views.Account.class).balance())
                .isEqualTo(DEPOSITS + newDeposits);
        restored.diary.reached.remove(Rare.STATES_COMPARED);
        restored.demand("a comparison of whole states", () -> {
            restored.invariants.compareAll();
            return restored.diary.reached.contains(Rare.STATES_COMPARED);
        });
    }

    private Reply deposit(String key) {
        return callers.await(transfer(key));
    }

    private static Transfer transfer(String key) {
        return new Transfer(key, "funding:USD", "ann", 1, "USD");
    }
}
