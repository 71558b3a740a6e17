package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.core.Message;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.storage.files.Disk;

class ReplicationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsEveryEntryThroughAPowerLossOfAllReplicas(int size) {
        Group group = Group.started(size);
        group.write(15);
        group.await(group.replica(group.leader()).checkpoint());
        group.write(5);
        group.hint.forEach(group::losePower);
        group.startAll();
        group.awaitAgreement();
        assertThat(group.node(0).diary().lines()).hasSize(23);
    }

    @Test
    void aReplicaWithNoLeaderCanBeInspectedButNotRead() {
        Group group = Group.started(3);
        group.kill(1, 2);
        group.runFor(2_000);
        var read = new CompletableFuture<Boolean>();
        var inspected = new CompletableFuture<Boolean>();
        group.node(0).loop().execute(() -> {
            group.replica(0).readLocal(() -> read.complete(true), () -> read.complete(false));
            group.replica(0).inspect(() -> inspected.complete(true), () -> inspected.complete(false));
        });
        assertThat(group.await(read)).isFalse();
        assertThat(group.await(inspected)).isTrue();
    }

    @Test
    void aFollowerIsShownTheNextFewEntriesOnceEachBeforeItAppliesThem() {
        Group group = Group.started(3);
        group.awaitAgreement();
        Diary follower = group.node(group.followers().getFirst()).diary();
        follower.expected.clear();
        follower.stalled = true;
        group.write(20);
        assertThat(follower.expected).hasSize(8);
        follower.stalled = false;
        follower.wake.run();
        group.awaitAgreement();
        assertThat(follower.expected).doesNotHaveDuplicates().isSorted();
    }

    @Test
    void readsThatAReplayWouldRepeatBringACheckpointForward() {
        Group group = Group.started(1);
        Diary diary = group.node(0).diary();
        int[] checkpoints = {0};
        diary.afterWriting = () -> CompletableFuture.completedFuture(++checkpoints[0]);
        group.write(1);
        group.simulation.scheduler().runFor(Duration.ofSeconds(2));
        assertThat(checkpoints[0]).isZero();
        diary.readingNanos = Duration.ofSeconds(4).toNanos();
        group.simulation.scheduler().runFor(Duration.ofSeconds(2));
        assertThat(checkpoints[0]).isOne();
    }

    @Test
    void aLeaderThatIsCutOffServesNothingAndDiscardsWhatItDidAlone() {
        Group group = Group.started(3);
        int old = group.leader();
        group.followers().forEach(other -> group.simulation.network().cut(old, other));
        CompletableFuture<Boolean> read = group.read(old);
        assertThat(group.await(group.propose(old, 0))).isFalse();
        assertThat(group.await(read)).isFalse();
        group.write(3);
        group.simulation.network().heal();
        group.awaitAgreement();
        assertThat(group.node(old).diary().lines()).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderServesWithinAThirdOfASecond(boolean silent) {
        for (int seed = 0; seed < 40; seed++) {
            Group group = new Group(seed, seed % 4 == 0 ? 5 : 3);
            group.thrifty = seed % 2 == 0;
            group.startAll();
            group.awaitAgreement();
            group.write(1 + seed);
            int old = group.leader();
            if (silent) group.losePower(old);
            else
                group.kill(old);
            long start = group.scheduler.nowNanos();
            group.write(1);
            assertThat(Duration.ofNanos(group.scheduler.nowNanos() - start)).as("seed %d", seed)
                    .isLessThan(Duration.ofMillis(silent ? 300 : 150));
        }
    }

    @Test
    void followersThatWereStalledOrCutOffDoNotDeposeTheirLeader() {
        Group group = Group.started(3);
        int leader = group.leader();
        long term = Objects.requireNonNull(group.raft(leader)).term();
        List<Integer> followers = group.followers();
        followers.forEach(node -> group.node(node).process().pause());
        group.runFor(600);
        followers.forEach(node -> group.node(node).process().resume());
        group.runFor(500);
        group.simulation.network().cut(leader, followers.getFirst());
        group.runFor(3_000);
        group.simulation.network().heal();
        group.awaitAgreement();
        assertThat(Objects.requireNonNull(group.raft(leader)).term()).isEqualTo(term);
    }

    @Test
    void aClockThatIsSetBackSilencesNobody() {
        Group group = Group.started(3);
        int leader = group.leader();
        group.machine(leader).shiftClock(Duration.ofHours(-1));
        assertThat(group.scheduler.runUntil(() -> !group.leaders().contains(leader), Duration.ofSeconds(3))).isFalse();
    }

    @Test
    void aThriftyLeaderSendsEachEntryAtOnceToOneFollowerUntilThatOneIsLate() {
        Group group = new Group(1, 3);
        group.thrifty = true;
        group.startAll();
        group.awaitAgreement();
        group.write(50);
        Map<Integer, Integer> sent = new TreeMap<>();
        group.lost = letter -> letter.message() instanceof Message.Append
                && sent.merge(letter.to(), 1, Integer::sum) < 0;
        group.write(200);
        assertThat(sent.values().stream().mapToInt(count -> count).sum()).isBetween(200, 250);
        group.followers().forEach(node -> {
            group.node(node).process().pause();
            long start = group.scheduler.nowNanos();
            group.write(20);
            assertThat(Duration.ofNanos(group.scheduler.nowNanos() - start)).isLessThan(Duration.ofMillis(120));
            group.node(node).process().resume();
            group.awaitAgreement();
        });
    }

    @Test
    void readsThatWaitTogetherShareARound() {
        Group group = Group.started(3);
        int leader = group.leader();
        AtomicInteger appends = new AtomicInteger();
        group.lost = letter -> letter.message() instanceof Message.Append && appends.incrementAndGet() < 0;
        Stream.generate(() -> group.read(leader)).limit(100).toList()
                .forEach(read -> assertThat(group.await(read)).isTrue());
        assertThat(appends.get()).isEqualTo(2);
    }

    @Test
    void aHandOverAnswersTheEntriesInFlight() {
        Group group = Group.started(3);
        int leader = group.leader();
        int next = group.followers().getFirst();
        CompletableFuture<Boolean> entry = group.propose(leader, 0);
        group.await(group.replica(leader).transferLeadership(next));
        assertThat(group.await(entry)).isTrue();
        assertThat(group.leader()).isEqualTo(next);
    }

    @Test
    void aLeaderWhoseFsyncHangsHandsOverAndThenHalts() {
        Group group = Group.started(3);
        int sick = group.leader();
        group.machine(sick).setDiskHangs(true);
        assertThat(group.await(group.propose(sick, 0))).isTrue();
        group.runFor(2_500);
        assertThat(group.leader()).isNotEqualTo(sick);
        group.awaitProblem(sick, "has hung");
        group.machine(sick).setDiskHangs(false);
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void slowDisksStillElectALeader() {
        Group group = Group.started(3);
        group.hint.forEach(node -> group.machine(node).setDiskDelay(Duration.ofMillis(500)));
        group.kill(group.leader());
        group.write(3);
    }

    @Test
    void aStateMachineThatIsNotReadyHoldsUpNoReplication() {
        Group group = Group.started(3);
        group.kill(group.followers().getFirst());
        Diary diary = group.node(group.followers().getFirst()).diary();
        diary.stalled = true;
        group.write(5);
        assertThat(diary.lines()).hasSize(3);
        diary.stalled = false;
        diary.wake.run();
        group.awaitAgreement();
    }

    @Test
    void keepsItsLogShortAndSendsALaggardOnlyTheFilesThatItLacksThoughOffersAreLost() {
        Group group = new Group(1, 3);
        group.checkpointLogBytes = 64 << 10;
        group.startAll();
        group.write(20 * Diary.LINES_PER_FILE);
        group.awaitAgreement();
        int laggard = group.followers().getFirst();
        group.await(group.replica(laggard).checkpoint());
        group.kill(laggard);
        group.awaitDeactivated(laggard);
        for (int round = 0; round < 3; round++) {
            group.write(Diary.LINES_PER_FILE);
            group.await(group.replica(group.leader()).checkpoint());
        }
        group.runFor(100);
        group.bulkRequests = 0;
        AtomicInteger offers = new AtomicInteger();
        group.lost = letter -> letter.message() instanceof Message.Offer && offers.incrementAndGet() < 20;
        group.start(laggard);
        group.awaitAgreement();
        assertThat(group.bulkRequests).isBetween(2, 6);
        assertThat(Files.exists(group.directory(group.leader()).log().resolve("000000000001.log"))).isFalse();
    }

    @Test
    void aFollowerThatHasBeenCutOffIsNotCaughtUpWhileItCopiesACheckpoint() {
        Group group = Group.started(3);
        int leader = group.leader();
        int laggard = group.followers().getFirst();
        group.simulation.network().cut(laggard, leader);
        group.runFor(3_000);
        group.outgrowKeptLog();
        for (int round = 0; round < 3; round++) {
            for (int entry = 0; entry < 4; entry++)
                group.await(group.propose(leader, 400_000));
            group.await(group.replica(leader).checkpoint());
        }
        long committed = group.status(leader).appliedIndex();
        group.simulation.network().reset(laggard);
        group.simulation.network().heal();

        group.scheduler.runUntil(() -> group.status(laggard).caughtUp(), Duration.ofSeconds(30));
        assertThat(group.bulkRequests).isPositive();
        assertThat(group.status(laggard).appliedIndex()).isGreaterThanOrEqualTo(committed);
    }

    @Test
    void aLaggardThatLosesItsDiskJustAfterACopyIsOfferedACheckpointThatStillExists() {
        Group group = new Group(1, 3);
        group.checkpointLogBytes = 64 << 20;
        group.startAll();
        group.awaitAgreement();
        int leader = group.leader();
        int laggard = group.followers().getFirst();
        group.kill(laggard);
        group.awaitDeactivated(laggard);
        for (int round = 0; round < 2; round++) {
            group.write(3);
            group.await(group.replica(leader).checkpoint());
        }
        long copied = group.status(leader).appliedIndex();
        group.runFor(100);
        // It copies that checkpoint, and then gets only the first of the entries that lead to the next.
        group.lost = letter -> letter.to() == laggard && letter.message() instanceof Message.Append append
                && append.previous().index() > copied;
        group.await(group.propose(leader, 400_000));
        group.await(group.propose(leader, 400_000));
        Predicate<Group.Letter> later = group.lost;
        group.lost = letter -> letter.message() instanceof Message.Offer;
        group.start(laggard);
        group.runFor(500);
        group.await(group.replica(leader).checkpoint());
        group.lost = later;
        group.await("the copy", () -> group.status(laggard).appliedIndex() > copied);
        group.runFor(500);
        group.kill(laggard);
        group.machine(laggard).disk().erase();
        group.lost = _ -> false;
        group.start(laggard);
        group.awaitAgreement();
    }

    @Test
    void growsFromAGivenStateOnOneFounderAndMovesAway() throws IOException {
        Group group = new Group(1, 0);
        Path state = Files.createDirectory(group.machine(0).disk().root().resolve("state"));
        Diary.write(state.resolve("lines"), List.of("inherited"));
        Consensus.found(group.data(0), Group.NUMBER, 0, List.of(0), state);
        Disk.deleteTree(state);
        group.start(0);
        group.write(12);
        for (int node : List.of(1, 2, 3)) {
            group.start(node);
            group.await(group.replica(0).addMember(node));
            group.hint.add(node);
        }
        assertThatThrownBy(() -> group.await(group.replica(0).removeMember(0))).hasMessageContaining("hand over");
        group.await(group.replica(0).transferLeadership(3));
        group.await(group.replica(group.leader()).removeMember(0));
        group.await(group.node(0).consensus().delete(Group.NUMBER, group.hint));
        assertThat(Disk.list(group.data(0))).isEmpty();
        group.write(1);
        group.awaitAgreement();
        assertThat(group.status(1).members()).containsExactly(1, 2, 3);
        assertThat(group.node(1).diary().lines()).startsWith("inherited");
    }

    @Test
    void aNodeThatNeverAnswersIsNotMadeAVoterAndALiveOneIsNotRemovedFromUnderTheQuorum() {
        Group group = Group.started(3);
        Replica<?> leader = group.replica(group.leader());
        assertThatThrownBy(() -> group.await(leader.addMember(3))).hasMessageContaining("no replica");
        List<Integer> followers = group.followers();
        group.kill(followers.getFirst());
        group.runFor(500);
        assertThatThrownBy(() -> group.await(leader.removeMember(followers.getLast())))
                .hasMessageContaining("no quorum");
        assertThat(leader.status().members()).containsExactly(0, 1, 2);
    }

    @Test
    void refusesToFoundTwiceOrToTakeAnEntryThatIsTooLarge() {
        Group group = Group.started(1);
        assertThatThrownBy(() -> Consensus.found(group.data(0), Group.NUMBER, 0, List.of(0)))
                .hasMessageContaining("here already");
        group.propose(0, Replica.MAX_ENTRY_BYTES);
        assertThatThrownBy(() -> group.runFor(10)).hasMessageContaining("is over");
        assertThat(group.status(0).phase()).isEqualTo(Phase.LEADING);
    }

    @Test
    void garbageFromAPeerChangesNothing() {
        Group group = Group.started(3);
        int sender = group.followers().getFirst();
        int leader = group.leader();
        Network network = group.node(sender).process().network();
        for (int i = 0; i < 500; i++) {
            byte[] request = Wire.encode(Group.NUMBER,
                    new Request.OfCheckpoint(0, Request.Part.RANGE, group.random.nextInt(), -1, -1));
            byte[] cut = Arrays.copyOf(request, group.random.nextInt(request.length + 1));
            network.send(leader, Service.RAFT, cut);
            assertThatThrownBy(() -> group.await(network.call(leader, Service.RECOVERY, Lane.CONTROL, cut, 100)))
                    .isInstanceOf(CallFailed.class);
        }
        group.write(1);
        assertThat(group.leader()).isEqualTo(leader);
    }

    @Test
    void aFollowerThatReturnsCatchesUpAtAPaceUnlessItIsNeeded() {
        Group group = new Group(1, 3);
        group.checkpointLogBytes = 1 << 30;
        group.startAll();
        group.awaitAgreement();
        int leader = group.leader();
        List<Integer> followers = group.followers();
        group.kill(followers.getFirst());
        for (int i = 0; i < 100; i++)
            group.await(group.propose(leader, 200_000));
        long[] sentBytes = {0};
        group.lost = letter -> {
            if (letter.to() == followers.getFirst() && letter.message() instanceof Message.Append append)
                append.entries().forEach(entry -> sentBytes[0] += entry.data().length);
            return false;
        };
        for (int step = 0; step < 110; step++) {
            if (step == 10) group.start(followers.getFirst());
            group.propose(leader, 2_000);
            group.runFor(10);
        }
        assertThat(sentBytes[0]).isBetween(2L << 20, 6L << 20);

        group.kill(followers.getLast());
        var answer = group.propose(leader, 2_000);
        group.runFor(600);
        assertThat(answer).isCompletedWithValue(true);
    }
}
