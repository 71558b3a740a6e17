package org.payledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.jraft.Messages;
import org.payledger.consensus.log.Device;
import org.payledger.net.Service;
import org.payledger.storage.files.Disk;

/** Replicas whose disks have forgotten something. */
class ComingBackTest {
    /** What happens to a stopped replica's disk, of which a copy was taken earlier. */
    enum Mishap {
        EMPTIED, OLD_COPY, OLD_COPY_AND_REBOOT, FLIPPED_BIT, FLIPPED_BIT_AND_REBOOT, LAST_SEGMENT_LOST_AND_REBOOT;

        void befall(Group group, int node) throws IOException {
            Path lastSegment = Disk.list(group.home(node).resolve("log")).getLast();
            switch (this) {
                case EMPTIED -> group.empty(node);
                case OLD_COPY, OLD_COPY_AND_REBOOT -> group.restoreCopy(node);
                case FLIPPED_BIT, FLIPPED_BIT_AND_REBOOT -> flipBit(lastSegment, 4096 + 30);
                case LAST_SEGMENT_LOST_AND_REBOOT -> Files.delete(lastSegment);
            }
            if (name().endsWith("REBOOT")) group.reboot(node);
        }
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void aReplicaThatForgotElectsNobodyWhileTheOnlyOtherOneIsBehind(Mishap mishap) throws IOException {
        try (Group group = Group.started(root, 3)) {
            int forgetful = 1;
            int behind = 2;
            int holder = 3;
            group.kill(forgetful);
            group.takeCopy(forgetful);
            group.start(forgetful);
            group.awaitAgreement();
            group.kill(behind);
            group.write(5);
            group.kill(holder);
            group.kill(forgetful);
            mishap.befall(group, forgetful);

            group.start(forgetful);
            group.start(behind);
            group.assertNoLeader();
            assertThat(group.status(forgetful).phase()).isEqualTo(Phase.REJOINING);

            group.start(holder);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aReplicaThatHasHeardWhatItMayHaveForgottenElectsNobodyBehindThat() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.kill(1);
            group.takeCopy(1);
            group.start(1);
            group.awaitAgreement();
            group.kill(2);
            group.write(5);
            group.kill(1);
            Mishap.OLD_COPY_AND_REBOOT.befall(group, 1);
            // Node 3, which alone holds the last entries, tells node 1 so and is not heard from again.
            group.network.lose(letter -> letter.service() == Service.RAFT
                    && (letter.from() == 3 || letter.to() == 3));
            group.await("node 3 to step down", () -> group.anyLeader().isEmpty());
            group.start(2);
            group.start(1);
            group.awaitProblem(1, "behind a peer");
            group.assertNoLeader();
            group.network.heal();
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aProcessRestartVotesAtOnce() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.running().forEach(group::kill);
            group.start(1);
            group.start(2);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aRebootOfEveryMachineNeedsNoOperatorEvenIfOneDiskIsLost() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.running().forEach(group::kill);
            for (int node : group.hint)
                group.reboot(node);
            group.empty(2);
            group.hint.forEach(group::start);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void fourOfFiveRebootedMachinesGoOnWithoutTheFifth() throws IOException {
        try (Group group = Group.started(root, 5)) {
            group.running().forEach(group::kill);
            for (int node : List.of(1, 2, 3, 4)) {
                group.reboot(node);
                group.start(node);
            }
            group.write(1);
            group.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSecondMemberThatStopsBeforeItHasAnyEntryStillElectsTheFirst(boolean reboots) throws IOException {
        try (Group group = Group.started(root, 1)) {
            group.network.lose(letter -> Messages.hasEntries(letter.service(), letter.request()));
            group.hint.add(2);
            group.start(2);
            // It counts as caught up once it is near the end of the log, and from then on nothing commits without it.
            group.await("the change to begin", () -> !group.propose(1, "unknown " + System.nanoTime())
                    .completeOnTimeout(false, 2 * Group.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join());
            group.kill(2);
            group.await("node 1 to step down", () -> group.anyLeader().isEmpty());
            if (reboots) group.reboot(2);
            group.network.heal();
            group.start(2);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFoundersGoOnWithoutTheThirdOnlyIfTheyKnowThatTheyAreNew(boolean known) throws IOException {
        try (Group group = new Group(root, 0)) {
            group.hint.addAll(List.of(1, 2, 3));
            group.foundAndStart(1, known);
            group.foundAndStart(2, known);
            if (known) {
                group.write(1);
            } else {
                group.awaitProblem(1, "it is new, and waits to hear from nodes [3]");
            }
            group.foundAndStart(3, known);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aFounderThatIsEmptiedAndFoundsAgainElectsNobodyWhoIsBehind() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.kill(2);
            group.write(5);
            group.kill(3);
            group.kill(1);
            group.empty(1);
            group.foundAndStart(1, false);
            group.start(2);
            group.assertNoLeader();
            group.start(3);
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void emptyDisksNeverFoundAGroup() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.running().forEach(group::kill);
            for (int node : group.hint) {
                group.empty(node);
                group.start(node);
            }
            group.assertNoLeader();
            group.awaitProblem(1, "its disk is empty");
        }
    }

    @Test
    void anOperatorCanGoOnWithTheLastReplica() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.write(3);
            group.awaitAgreement();
            group.running().forEach(group::kill);
            group.reboot(1);
            group.start(1);
            group.awaitProblem(1, "waits to hear from nodes [2, 3]");

            Consensus.forceQuorum(group.data(1), Group.NUMBER);
            group.write(2);
            group.await("the forced quorum to be counted", () -> group.status(1).forcedQuorums() == 1);
            group.empty(2);
            group.start(2);
            group.awaitAgreement();
            // A member that was given up returns with its old log, and is rebuilt once it is invited.
            group.start(3);
            group.await("node 3 to be added",
                    () -> group.replica(group.leader()).addMember(3).handle((_, e) -> e == null).join());
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void anOrderToForceAQuorumIsDeclinedWhileThereIsALeader() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int stopped = group.followers().getFirst();
            group.kill(stopped);
            for (int node : List.of(stopped, group.leader())) {
                Consensus.forceQuorum(group.data(node), Group.NUMBER);
                if (node == stopped) group.start(node);
                group.await("the order to be read", () -> !Files.exists(group.home(node).resolve("force-quorum")));
            }
            group.write(1);
            group.awaitAgreement();
            for (int node : group.running())
                assertThat(group.status(node).members()).containsExactly(1, 2, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedWriteOrFsyncHaltsTheReplicaUntilTheDiskRecovers(boolean afterWriting) throws IOException {
        try (Group group = Group.started(root, 3)) {
            int sick = group.leader();
            group.devices.put(sick, (file, bytes, offset) -> {
                if (afterWriting) Device.REAL.persist(file, bytes, offset);
                throw new IOException("No space left on device");
            });
            group.write(1);
            group.awaitProblem(sick, "No space left on device");
            group.write(3);
            group.devices.clear();
            group.awaitAgreement();
        }
    }

    @Test
    void aDiskThatFillsUnderEveryReplicaLosesNothing() throws IOException {
        try (Group group = Group.started(root, 3)) {
            int leader = group.leader();
            for (int node : group.hint) {
                group.devices.put(node, (_, _, _) -> {
                    throw new IOException("No space left on device");
                });
            }
            assertThat(group.tryWrite(leader)).isFalse();
            group.devices.clear();
            group.write(1);
            group.awaitAgreement();
        }
    }

    @Test
    void aDamagedCheckpointIsNotSpreadAndIsRepairedFromPeers() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.kill(3);
            for (int round = 0; round < 3; round++) {
                group.write(Diary.LINES_PER_FILE);
                group.running().forEach(group::checkpoint);
            }
            int sender = group.leader();
            Path checkpoints = group.home(sender).resolve("checkpoints");
            group.await("one checkpoint",
                    () -> checkpoints.toFile().listFiles(file -> file.getName().matches("\\d+")).length == 1);
            Path files = Disk.list(checkpoints).getFirst().resolve("files");
            flipBit(Disk.list(files).getFirst(), 3);
            group.start(3);
            group.awaitAgreement();
            // It was found out unless leadership had moved, and then the next start finds it.
            group.replica(sender).halt("a check");
            group.write(1);
            group.awaitAgreement();
            group.running().forEach(group::kill);
            group.hint.forEach(group::start);
            group.awaitAgreement();
        }
    }

    @Test
    void aStateMachineThatFailsOnEveryReplicaDiscardsNothing() throws IOException {
        try (Group group = Group.started(root, 3)) {
            group.write(3);
            group.awaitAgreement();
            group.running().forEach(node -> group.node(node).diary().failNext = true);
            group.write(2);
            group.awaitAgreement();
        }
    }

    static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 4;
        Files.write(file, bytes);
    }
}
