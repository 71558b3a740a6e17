package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.consensus.Replica;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;
import org.payledger.simulator.Machine;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;

/** One seed's life of a group: traffic and random faults, and then a calm in which it must recover. */
final class Storm {
    private record Asked(CompletableFuture<Boolean> answer, SimulatedProcess of) {}

    private static final int FAULTS = 14;

    private final Group group;
    private final SplittableRandom random;
    private final int size;
    private final int machines;
    /** The nodes whose disks have forgotten, until they are sure again. They stay a minority. */
    private final Set<Integer> forgetful = new TreeSet<>();
    /** The nodes whose files may hold damage that nobody has noticed yet. They count as forgetful for good. */
    private final Set<Integer> rotten = new TreeSet<>();
    private final Map<Integer, List<Snapshot>> disks = new TreeMap<>();
    private final Map<Integer, List<Snapshot>> freshnessMarkers = new TreeMap<>();
    private final List<Asked> unanswered = new ArrayList<>();
    private final Set<SimulatedProcess> closing = new HashSet<>();
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
    private boolean traffic = true;

    Storm(long seed, int size) {
        this.size = size;
        machines = size + 2;
        group = new Group(seed, size);
        random = group.random.split();
        group.thrifty = random.nextBoolean();
        group.hastened = random.nextInt(3);
        group.checkpointLogBytes = 32L << (10 + random.nextInt(5));
        if (random.nextBoolean()) group.deactivateAfter = Duration.ofMillis(random.nextInt(1, 1_000));
    }

    /** Lets the nodes keep old log for each other, from a few stretches to more than a storm writes. */
    Storm withLogRoom() {
        group.version = Request.Copying.VERSION;
        group.checkpointLogBytes = 32 << 10;
        group.logRoomBytes = group.checkpointLogBytes << random.nextInt(2, 12);
        return this;
    }

    /** Disks are slower than the network, so that leaders send to every follower at once. */
    Storm withNearPeers() {
        group.version = 8;
        group.hasTimeToSpare = true;
        group.simulation.network().setDelay(Duration.ofNanos(random.nextLong(20_000, 300_000)));
        return this;
    }

    /** Returns a hash of all that happened. */
    long run() {
        IntStream.range(0, machines).forEach(group::start);
        group.write(1);
        group.scheduler.after(0, this::request);
        group.scheduler.after(0, this::steward);
        for (int fault = 0; fault < FAULTS; fault++) {
            strike();
            group.runFor(random.nextLong(1L << random.nextInt(3, 11)));
            if (random.nextInt(3) == 0) {
                heal();
                group.runFor(random.nextLong(1L << random.nextInt(6, 12)));
            }
        }
        recover();
        if (random.nextInt(4) == 0 && size > 1 && rotten.isEmpty()) {
            forceQuorum();
            recover();
        }
        return group.scheduler.trace();
    }

    private void recover() {
        heal();
        group.write(1);
        group.await("the members", () -> group.leaders().stream()
                .anyMatch(leader -> group.status(leader).members().equals(group.hint.stream().sorted().toList())));
        traffic = false;
        group.write(1);
        group.awaitAgreement();
        group.await("every answer",
                () -> unanswered.stream().allMatch(it -> it.answer.isDone() || !it.of.isAlive()));
        traffic = true;
    }

    /** Leaders that have been deposed without knowing it are asked too. */
    private void request() {
        group.scheduler.after(random.nextLong(1L << random.nextInt(18, 28)), this::request);
        forgetful.removeIf(node -> {
            Raft raft = group.raft(node);
            return raft != null && raft.trust() == Trust.SURE;
        });
        unanswered.removeIf(it -> it.answer.isDone());
        for (int leader : traffic ? group.leaders() : List.<Integer>of()) {
            unanswered.add(new Asked(random.nextInt(3) == 0
                    ? group.read(leader)
                    : group.propose(leader, random.nextInt(1 << random.nextInt(14))), group.node(leader).process()));
        }
    }

    /** Brings the members to the nodes that are meant to hold the group, adding before it removes. */
    private void steward() {
        group.scheduler.after(Duration.ofMillis(100), this::steward);
        if (!change.isDone()) return;
        for (int leader : group.leaders()) {
            Replica<?> replica = group.replica(leader);
            List<Integer> voters = replica.status().members();
            Optional<Integer> missing = group.hint.stream().filter(node -> !voters.contains(node)).findFirst();
            Optional<Integer> surplus = voters.stream().filter(node -> !group.hint.contains(node)).findFirst();
            if (voters.size() > size && surplus.isPresent()) {
                change = surplus.get() == leader
                        ? replica.transferLeadership(voters.get(random.nextInt(voters.size())))
                        : replica.removeMember(surplus.get());
            } else if (missing.isPresent()) {
                change = replica.addMember(missing.get());
            }
            CompletableFuture<?> begun = change;
            group.scheduler.after(Duration.ofSeconds(2), () -> begun.cancel(false));
        }
    }

    private void strike() {
        List<Integer> leaders = group.leaders();
        int node = !leaders.isEmpty() && random.nextInt(3) == 0
                ? leaders.getFirst()
                : group.hint.get(random.nextInt(size));
        Machine machine = group.machine(node);
        boolean runs = group.running().contains(node);
        if (runs) {
            disks.computeIfAbsent(node, _ -> new ArrayList<>()).add(machine.disk().snapshot());
            freshnessMarkers.computeIfAbsent(node, _ -> new ArrayList<>()).add(machine.memory().snapshot());
        }
        switch (random.nextInt(runs ? 24 : 16)) {
            case 0 -> machine.kill();
            case 1 -> machine.losePower();
            case 2 -> machine.crashAfter(random.nextInt(30), random.nextBoolean());
            case 3 -> blackout();
            case 4 -> IntStream.range(0, machines).filter(other -> other != node)
                    .forEach(other -> group.simulation.network().cut(node, other));
            case 5 -> group.simulation.network().cutOneWay(node, random.nextInt(machines));
            case 6 -> group.unruliness = random.nextDouble(0.4);
            case 7 -> machine.setDiskDelay(Duration.ofMillis(random.nextInt(1, 80)));
            case 8 -> machine.setDiskHangs(true);
            case 9 -> machine.disk().setFull(true);
            case 10 -> machine.disk().failWrites(_ -> random.nextInt(4) == 0);
            case 11 -> machine.shiftClock(Duration.ofSeconds(random.nextInt(-100, 100)));
            case 12, 13 -> forget(node);
            case 14 -> move();
            case 15 -> group.simulation.network().reset(node);
            case 16 -> group.node(node).process().pause();
            case 17 -> group.node(node).diary().failure = random.nextBoolean() && mayForget(node)
                    ? plant(node)
                    : new UncheckedIOException(new IOException("planted"));
            case 18 -> group.replica(node).transferLeadership(random.nextInt(machines));
            case 19 -> group.replica(node).checkpoint();
            case 20 -> {
                closing.add(group.node(node).process());
                group.node(node).consensus().close();
            }
            default -> {
                machine.kill();
                group.start(node);
            }
        }
    }

    /** A replica whose state machine fails may discard its files at any later time. */
    private RuntimeException plant(int node) {
        rotten.add(node);
        return new IllegalStateException("planted");
    }

    /** Power fails everywhere, on some machines in the middle of their work. */
    private void blackout() {
        for (int node : group.running())
            group.machine(node).crashAfter(random.nextInt(40), true);
        group.runFor(random.nextInt(300));
        IntStream.range(0, machines).forEach(group::losePower);
        heal();
    }

    private boolean mayForget(int node) {
        return Stream.of(forgetful, rotten, Set.of(node)).flatMap(Set::stream).distinct().count() <= size / 2;
    }

    private void forget(int node) {
        if (!mayForget(node)) return;
        forgetful.add(node);
        Machine machine = group.machine(node);
        machine.kill();
        machine.disk().remount();
        List<Snapshot> old = disks.getOrDefault(node, List.of());
        int copy = random.nextInt(Math.max(1, old.size()));
        switch (random.nextInt(old.isEmpty() ? 2 : 6)) {
            case 0 -> machine.disk().erase();
            case 1 -> {
                rotten.add(node);
                group.hurt.add(node);
                machine.disk().rot(_ -> true);
            }
            case 2 -> machine.disk().restore(old.get(copy));
            case 3 -> {
                machine.losePower();
                machine.disk().restore(old.get(copy));
            }
            case 4 -> {
                machine.disk().restore(old.get(copy));
                machine.memory().restore(Objects.requireNonNull(freshnessMarkers.get(node)).get(copy));
            }
            default -> {
                machine.disk().restore(old.get(copy));
                machine.memory().rewind(Objects.requireNonNull(freshnessMarkers.get(node)).get(copy));
                // Far enough that no clock which was set back makes the freshness marker young again.
                machine.shiftClock(Duration.ofHours(1));
            }
        }
        group.start(node);
    }

    private void move() {
        int node = random.nextInt(machines);
        if (!group.hint.contains(node)) group.hint.set(random.nextInt(size), node);
    }

    /** Loses a majority, asks every survivor to go on, and then lets the lost nodes return. */
    private void forceQuorum() {
        List<Integer> survivors = new ArrayList<>(group.hint);
        while (survivors.size() > size / 2)
            survivors.remove(/* index */ random.nextInt(survivors.size()));
        IntStream.range(0, machines).filter(node -> !survivors.contains(node)).forEach(group::losePower);
        // Long enough for the last messages of the lost nodes to arrive.
        group.runFor(12_000);
        survivors.forEach(group::requestForce);
        group.write(3);
        assertThat(survivors.stream().map(node -> group.node(node).replica().run()).filter(Objects::nonNull)
                .map(run -> Objects.requireNonNull(run).lineage).filter(lineage -> lineage.forcedQuorums() > 0)
                .distinct()).as("One forced quorum").hasSize(1);
    }

    private void heal() {
        group.simulation.network().heal();
        group.unruliness = 0;
        for (int node = 0; node < machines; node++) {
            Machine machine = group.machine(node);
            machine.setDiskHangs(false);
            machine.setDiskDelay(Duration.ofNanos(500_000));
            machine.disk().remount();
            machine.disk().setFull(false);
            machine.disk().failWrites(_ -> false);
            SimulatedProcess process = machine.process();
            if (process != null && closing.contains(process)) machine.kill();
            if (machine.process() == null) group.start(node);
            else if (process != null && process.isPaused()) process.resume();
        }
    }
}
