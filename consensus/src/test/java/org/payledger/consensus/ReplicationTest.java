package org.payledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.log.Device;
import org.payledger.net.Lane;
import org.payledger.storage.files.Disk;

class ReplicationTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsEveryEntryThroughARestartOfAllReplicas(int size) throws IOException {
        try (Group group = Group.started(root, size)) {
            group.write(15);
            group.replica(group.leader()).checkpoint().join();
            group.write(5);
            group.running().forEach(group::kill);
            group.hint.forEach(group::start);
            group.write(1);
            group.awaitAgreement();
            assertThat(group.read(group.leader()).orElseThrow()).containsAll(group.acknowledged());
        }
    }

    @Test
    void goesOnWithoutItsLeaderAndDiscardsWhatThatOneDidAlone() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int old = group.leader();
            group.network.isolate(old);
            assertThat(group.propose(old, "never committed").join()).isFalse();
            group.write(3);
            group.network.heal();
            group.awaitAgreement();
            assertThat(group.node(old).diary().lines()).doesNotContain("never committed");
        }
    }

    @Test
    void aLeaderThatIsCutOffServesNoRead() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int old = group.leader();
            group.network.isolate(old);
            assertThat(group.read(old)).isEmpty();
        }
    }

    @Test
    void aReadDoesNotRideOnAnEntryThatWasProposedBeforeIt() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int old = group.leader();
            var disk = new CompletableFuture<Void>();
            var reached = new CompletableFuture<Void>();
            group.devices.put(old, (file, bytes, offset) -> {
                reached.complete(null);
                disk.join();
                Device.REAL.persist(file, bytes, offset);
            });
            // One follower acknowledges the entry, and the leader's own fsync will commit it later.
            List<Integer> followers = group.followersOf(old);
            group.network.lose(letter -> letter.lane() == Lane.DATA && letter.to() == followers.getLast());
            CompletableFuture<Boolean> early = group.propose(old, "early");
            reached.join();
            LockSupport.parkNanos(Group.TIMEOUT.toNanos() / 2);
            group.network.isolate(old);
            var served = new CompletableFuture<Boolean>();
            group.replica(old).read(() -> served.complete(true), () -> served.complete(false));
            disk.complete(null);
            early.join();
            assertThat(served.join()).isFalse();
        }
    }

    @Test
    void readsBesideAStreamOfEntriesSeeAllThatWasAcknowledged() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int leader = group.leader();
            var writing = CompletableFuture.runAsync(() -> group.write(300));
            while (!writing.isDone()) {
                List<String> before = group.acknowledged();
                group.read(leader).ifPresent(lines -> assertThat(lines).containsSubsequence(before));
            }
            writing.join();
        }
    }

    @Test
    void handsLeadershipOver() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int next = group.followers().getFirst();
            group.await("a hand-over", () -> {
                group.replica(group.leader()).transferLeadership(next).exceptionally(_ -> null).join();
                return group.leader() == next;
            });
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void keepsItsLogShortAndSendsALaggardOnlyTheFilesThatItLacks() throws IOException {
        try (Group group = new Group(root, 3)) {
            group.checkpointLogBytes = 64 << 10;
            group.hint.forEach(group::start);
            group.write(20 * Diary.LINES_PER_FILE);
            group.awaitAgreement();
            int laggard = group.followers().getFirst();
            group.checkpoint(laggard);
            group.kill(laggard);
            for (int round = 0; round < 3; round++) {
                group.write(Diary.LINES_PER_FILE);
                for (int node : group.running())
                    group.checkpoint(node);
            }
            AtomicInteger bulkRequests = new AtomicInteger();
            group.network.lose(letter -> letter.lane() == Lane.BULK && !letter.isReply()
                    && bulkRequests.incrementAndGet() < 0);
            group.start(laggard);
            group.awaitAgreement();
            assertThat(bulkRequests.get()).isBetween(2, 12);
            Path log = group.home(group.leader()).resolve("log");
            group.await("old segments to go", () -> !Files.exists(log.resolve("000000000001.log")));
        }
    }

    @Test
    void growsFromOneFounderAndMovesAway() throws IOException {
        try (Group group = Group.started(root, 1)) {
            group.write(12);
            for (int node : List.of(2, 3, 4)) {
                group.start(node);
                assertThat(group.status(node).caughtUp()).isFalse();
                group.await("a new member",
                        () -> group.replica(group.leader()).addMember(node).handle((_, e) -> e == null).join());
                group.hint.add(node);
            }
            group.await("a removal", () -> {
                int leader = group.leader();
                var step = leader == 1 ? group.replica(1).transferLeadership(2) : group.replica(leader).removeMember(1);
                return step.handle((_, e) -> e == null).join() && leader != 1;
            });
            group.node(1).consensus().delete(Group.NUMBER);
            assertThat(group.home(1)).doesNotExist();
            group.kill(1);
            group.write(1);
            group.awaitAgreement();
            group.await("the new members", () -> group.status(group.leader()).members().equals(List.of(2, 3, 4)));
        }
    }

    @Test
    void startsFromAGivenState() throws IOException {
        try (Group group = new Group(root, 0)) {
            Path state = Files.createDirectory(root.resolve("state"));
            Files.write(state.resolve("lines"), List.of("inherited"));
            Consensus.found(group.data(1), Group.NUMBER, 1, List.of(1), state);
            Disk.deleteTree(state);
            group.hint.addAll(List.of(1, 2));
            group.hint.forEach(group::start);
            group.write(1);
            group.awaitAgreement();
            assertThat(group.node(2).diary().lines()).startsWith("inherited");
        }
    }

    @Test
    void refusesToFoundTwiceOrToTakeAnEntryThatIsTooLarge() throws IOException {
        try (Group group = Group.started(root, 1)) {
            assertThatThrownBy(() -> Consensus.found(group.data(1), Group.NUMBER, 1, List.of(1)))
                    .hasMessageContaining("here already");
            assertThatThrownBy(() -> group.propose(1, "x".repeat(Replica.MAX_ENTRY_BYTES + 1)))
                    .hasMessageContaining("is over");
            assertThat(group.status(1).phase()).isEqualTo(Phase.LEADING);
        }
    }
}
