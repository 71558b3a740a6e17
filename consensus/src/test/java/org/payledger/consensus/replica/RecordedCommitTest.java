package org.payledger.consensus.replica;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;

/** Whole replicas whose machines go back with their memory, just after an answer. */
class RecordedCommitTest {
    private static final int SEEDS = Integer.getInteger("seeds", 25);

    /** One machine goes back to before the last answer, as others lose power. Whatever the rest then do, that answer stands or is kept. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aMachineThatGoesBackLosesNothingSilently(int size) {
        int kept = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            if (survivesATracelessRestore(warm(seed, size), false)) kept++;
            survivesATracelessRestore(warm(seed, size), true);
        }
        assertThat(kept).as("answers that stood while all were healthy").isGreaterThan(SEEDS * 3 / 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEntryThatOnlyALeaderSyncedIsDroppedWithNoAlarm(boolean isWarm) {
        Group group = isWarm ? warm(1, 3) : Group.started(3);
        int leader = group.leader();
        group.followers().forEach(node -> group.simulation.network().cut(leader, node));
        group.propose(leader, 0);
        group.runFor(50);
        group.losePower(leader);
        group.simulation.network().heal();
        group.write(1);
        group.start(leader);
        group.awaitAgreement();
        group.runFor(2_000);
        assertThat(group.status(leader).problem()).isNull();
    }

    @Test
    void twoMachinesThatGoBackWhileTheThirdLosesPowerLoseNothingSilently() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Group group = warm(seed, 3);
            int leader = group.leader();
            List<Integer> restored = group.followers();
            List<Snapshot> disks = restored.stream().map(node -> group.machine(node).disk().snapshot()).toList();
            List<Snapshot> memories = restored.stream().map(node -> group.machine(node).memory().snapshot()).toList();
            group.write(1);
            String line = group.node(leader).diary().lines().getLast();

            group.losePower(leader);
            group.checks = false;
            for (int i = 0; i < 2; i++) {
                group.kill(restored.get(i));
                group.machine(restored.get(i)).disk().rewind(disks.get(i));
                group.machine(restored.get(i)).memory().rewind(memories.get(i));
            }
            restored.forEach(group::start);
            group.write(1);
            group.start(leader);
            group.runFor(2_000);

            assertThat(group.node(group.leader()).diary().lines()).doesNotContain(line);
            assertThat(group.status(leader).phase()).as("the replica that has the answer").isEqualTo(Phase.HALTED);
        }
    }

    /** Release 0.8.0 could have answered for it. */
    @Test
    void anEntryWhoseCommitNoDiskRecordsIsAmongTheUncommittedEntries() {
        Group group = warm(1, 3);
        int leader = group.leader();
        group.lost = _ -> true;
        group.propose(leader, 0);
        group.runFor(50);
        group.losePower(0, 1, 2);
        group.start(leader);
        group.runFor(1_000);
        var entries = CompletableFuture.completedFuture(group.replica(leader).appliedLog())
                .thenComposeAsync(log -> log.uncommitted(), group.node(leader).loop());
        assertThat(group.await(entries)).map(entry -> StandardCharsets.UTF_8.decode(entry).toString()).singleElement()
                .isNotIn(group.node(leader).diary().lines());
    }

    @Test
    void aFarThirdSlowsNothing() {
        assertThat(ratioOfWaits(group -> {
            int far = group.followers().getLast();
            group.simulation.network()
                    .setDistances((from, to) -> from == far || to == far ? MILLISECONDS.toNanos(30) : 0);
        })).isLessThan(1.05);
    }

    @Test
    void aSlowDiskOnTheThirdSlowsNothing() {
        assertThat(ratioOfWaits(group -> group.machine(group.followers().getLast()).setDiskDelay(Duration.ofMillis(8))))
                .isLessThan(1.05);
    }

    @Test
    void aDeadThirdSlowsNothing() {
        assertThat(ratioOfWaits(group -> group.kill(group.followers().getLast()))).isLessThan(1.05);
    }

    /** The simulated time of some writes in turn, as a share of what they take if the leader sends only to a majority. */
    private static double ratioOfWaits(Consumer<Group> change) {
        double[] nanos = new double[2];
        for (int i = 0; i < 2; i++) {
            Group group = warm(1, 3, i == 1);
            change.accept(group);
            long start = group.scheduler.nowNanos();
            group.write(2_000);
            nanos[i] = (double) (group.scheduler.nowNanos() - start);
        }
        return nanos[1] / nanos[0];
    }

    /** Returns whether the answer stood. If not, a replica that returns has halted with it. */
    private static boolean survivesATracelessRestore(Group group, boolean restAreCutOff) {
        int leader = group.leader();
        int majority = group.hint.size() / 2 + 1;
        List<Integer> followers = group.replica(leader).promptFollowers();
        List<Integer> first = Stream
                .concat(Stream.of(leader), followers.stream().limit(majority - 1)).toList();
        if (restAreCutOff) {
            for (int behind : followers.subList(majority - 1, followers.size()))
                first.forEach(node -> group.simulation.network().cut(behind, node));
        }
        int restored = first.get(group.random.nextInt(majority));
        Snapshot disk = group.machine(restored).disk().snapshot();
        Snapshot memory = group.machine(restored).memory().snapshot();
        group.write(1);
        String line = group.node(leader).diary().lines().getLast();
        group.await("a majority's opinions",
                () -> first.stream().allMatch(node -> group.node(node).diary().lines().contains(line)));

        List<Integer> dead = first.stream().filter(node -> node != restored).toList();
        dead.forEach(group::losePower);
        group.kill(restored);
        group.checks = false;
        group.machine(restored).disk().rewind(disk);
        group.machine(restored).memory().rewind(memory);
        group.start(restored);
        group.simulation.network().heal();
        group.runFor(2_000);
        dead.forEach(group::start);
        group.write(1);
        group.runFor(2_000);
        boolean stands = group.node(group.leader()).diary().lines().contains(line);
        assertThat(stands || dead.stream().anyMatch(node -> group.status(node).phase() == Phase.HALTED))
                .as("the answer stands, or a replica has halted").isTrue();
        return stands;
    }

    private static Group warm(long seed, int size) {
        return warm(seed, size, true);
    }

    private static Group warm(long seed, int size, boolean hasTimeToSpare) {
        Group group = new Group(seed, size);
        group.version = 9;
        group.thrifty = true;
        group.hasTimeToSpare = hasTimeToSpare;
        group.hastened = size / 2;
        group.simulation.network().setDelay(Duration.ofNanos(MICROSECONDS.toNanos(50)));
        group.hint.forEach(node -> group.machine(node).setDiskDelay(Duration.ofMillis(1)));
        group.startAll();
        group.write(300);
        return group;
    }
}
