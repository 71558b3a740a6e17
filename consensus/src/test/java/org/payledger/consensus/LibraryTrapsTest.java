package org.payledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.Switchboard.Letter;
import org.payledger.consensus.jraft.Messages;
import org.payledger.consensus.log.Device;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Member;
import org.payledger.net.Lane;

/**
 * The ways in which SOFAJRaft loses data or time with its defaults. Its log's blindness to flipped bits is in
 * {@code LogTest}, and the votes of empty and old disks are in {@link ComingBackTest}.
 */
class LibraryTrapsTest {
    @TempDir
    Path root;

    @Test
    void aVoteIsOnDiskBeforeItCounts() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int old = group.leader();
            List<Integer> rest = group.followers();
            var disk = new CompletableFuture<Void>();
            group.devices.put(rest.getFirst(), stalledUntil(disk));
            group.kill(old);
            group.assertNoLeader();
            disk.complete(null);
            int leader = group.leader();
            rest.forEach(group::kill);
            for (int node : rest) {
                try (Log log = Log.open(group.home(node).resolve("log"), Device.REAL, 1 << 20)) {
                    assertThat(log.vote().term()).isGreaterThanOrEqualTo(log.last().term());
                    if (log.vote().term() == log.last().term()) {
                        assertThat(log.vote().candidate()).isEqualTo(new Member(leader, 0));
                    }
                }
            }
        }
    }

    @Test
    void anEntryIsAcknowledgedOnlyWhenAMajorityHasSyncedIt() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int leader = group.leader();
            var disks = new CompletableFuture<Void>();
            group.followers().forEach(node -> group.devices.put(node, stalledUntil(disks)));
            CompletableFuture<Boolean> acknowledged = group.propose(leader, "waits");
            LockSupport.parkNanos(3 * Group.TIMEOUT.toNanos());
            assertThat(acknowledged.getNow(false)).isFalse();
            disks.complete(null);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void membersChangeOneAtATimeAndTheLeaderStays() throws IOException {
        try (Group group = Group.started(root, 5)) {
            int leader = group.leader();
            List<Integer> others = group.followers();
            assertThatThrownBy(group.replica(leader).removeMember(leader)::join).hasMessageContaining("hand over");
            // With entries held up, the first removal stays half done, and reads need only the new members.
            group.network.lose(letter -> letter.lane() == Lane.DATA);
            var first = group.replica(leader).removeMember(others.get(0));
            var second = group.replica(leader).removeMember(others.get(1));
            assertThatThrownBy(CompletableFuture.anyOf(first, second)::join).hasMessageContaining("another change");
            group.network.isolate(leader);
            assertThat(group.read(leader)).isEmpty();
        }
    }

    @Test
    void aMemberThatWasAddedCanBeElected() throws IOException {
        try (Group group = Group.started(root, 2)) {
            group.hint.add(3);
            group.start(3);
            group.awaitAgreement();
            group.kill(1);
            group.write(2);
            group.kill(2);
            group.start(1);
            assertThat(group.leader()).isEqualTo(3);
            group.awaitAgreement();
        }
    }

    @Test
    void aLostOfferOfACheckpointIsMadeAgain() throws IOException {
        try (Group group = Group.started(root, 1)) {
            for (int round = 0; round < 2; round++) {
                group.write(3);
                group.checkpoint(1);
            }
            AtomicBoolean lostOne = new AtomicBoolean();
            group.network.lose(letter -> Messages.isInstall(letter.service(), letter.request())
                    && !lostOne.getAndSet(true));
            group.hint.add(2);
            group.start(2);
            group.awaitAgreement();
            assertThat(lostOne).isTrue();
        }
    }

    @Test
    void aRejectionThatComesDuringAnInstallDoesNotStrandTheFollower() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int first = group.leader();
            int behind = group.followersOf(first).getFirst();
            group.kill(behind);
            group.write(3);
            // A new leader guesses that the follower has everything, so its probes and heartbeats are rejected.
            group.kill(first);
            group.start(first);
            group.write(1);
            Predicate<Letter> probe = letter -> Messages.isProbe(letter.service(), letter.request());
            Predicate<Letter> heartbeat = letter -> Messages.isHeartbeat(letter.service(), letter.request());
            Predicate<Letter> install = letter -> Messages.isInstall(letter.service(), letter.request());
            // Until it runs, which its wish for votes shows, the follower would refuse rather than reject.
            Predicate<Letter> vote = letter -> Messages.isVote(letter.service(), letter.request());
            group.network.lose(letter -> letter.to() == behind);
            group.network.hold(vote.and(letter -> letter.from() == behind));
            group.start(behind);
            group.await("its replica", () -> group.network.holds(vote));
            group.network.hold(letter -> letter.from() == behind && letter.isReply());
            group.network.heal();
            group.await("two rejections", () -> group.network.holds(probe) && group.network.holds(heartbeat));
            for (int i = 0; i < 3; i++) {
                group.write(1);
                group.checkpoint(group.leader());
            }
            group.network.release(heartbeat);
            group.await("an install", () -> group.network.holds(install));
            group.network.hold(_ -> false);
            group.network.release(probe);
            group.network.release(_ -> true);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aStateMachineThatThrowsNeitherRepeatsNorSkipsEntries() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int leader = group.leader();
            group.node(leader).diary().failNext = true;
            var outcomes = IntStream.range(0, 50).mapToObj(i -> group.propose(leader, "burst " + i)).toList();
            assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.join()).isFalse());
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aLeaderWhoseFsyncHangsHandsOverAndThenHalts() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int sick = group.leader();
            var disk = new CompletableFuture<Void>();
            group.devices.put(sick, stalledUntil(disk));
            group.write(1);
            group.await("another leader", () -> group.followersOf(sick).stream()
                    .anyMatch(node -> group.status(node).phase() == Phase.LEADING));
            group.write(1);
            group.awaitProblem(sick, "hung");
            disk.complete(null);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void slowDisksStillElectALeader() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int old = group.leader();
            for (int node : group.hint) {
                group.devices.put(node, (file, bytes, offset) -> {
                    LockSupport.parkNanos(2 * Group.TIMEOUT.toNanos());
                    Device.REAL.persist(file, bytes, offset);
                });
            }
            group.kill(old);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aFollowerLooksAtASilentLeaderSeveralTimesInEachTimeout() throws IOException {
        try (Group group = Group.started(root, 2)) {
            int follower = group.followers().getFirst();
            AtomicInteger canvasses = new AtomicInteger();
            AtomicInteger joins = new AtomicInteger();
            group.network.lose(letter -> {
                if (letter.from() == follower) {
                    (Messages.isVote(letter.service(), letter.request()) ? canvasses : joins).incrementAndGet();
                }
                return true;
            });
            // The stock timer would canvass about once in 600 ms, less often than a replica asks to join.
            group.await("canvasses", () -> canvasses.get() > joins.get() + 10);
        }
    }

    @Test
    void theStockTransportAndItsDeserializerAreAbsent() {
        for (String name : List.of("com.alipay.remoting.rpc.RpcServer", "com.caucho.hessian.io.Hessian2Input"))
            assertThatThrownBy(() -> Class.forName(name)).isInstanceOf(ClassNotFoundException.class);
    }

    @Test
    void theJvmCanStillSampleItsThreads() throws IOException {
        Path samples = root.resolve("samples.jfr");
        try (Group group = Group.started(root, 1); Recording recording = new Recording()) {
            recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(10));
            recording.start();
            group.await("a sample", () -> {
                try {
                    assertThat(new Random(1).longs(5_000_000).max()).isPresent();
                    recording.dump(samples);
                    return RecordingFile.readAllEvents(samples).stream()
                            .anyMatch(event -> event.getEventType().getName().equals("jdk.ExecutionSample"));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    private static Device stalledUntil(CompletableFuture<Void> released) {
        return (file, bytes, offset) -> {
            released.join();
            Device.REAL.persist(file, bytes, offset);
        };
    }
}
