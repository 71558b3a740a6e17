package org.payledger.tools.chaos.fault;

import static org.payledger.tools.chaos.fault.Machine.Setting.CLOCK_OFFSET_SECONDS;
import static org.payledger.tools.chaos.fault.Machine.Setting.CREATES_FAIL;
import static org.payledger.tools.chaos.fault.Machine.Setting.DISK_FULL;
import static org.payledger.tools.chaos.fault.Machine.Setting.NOTE_WRITES;
import static org.payledger.tools.chaos.fault.Machine.Setting.READS_FAIL;
import static org.payledger.tools.chaos.fault.Machine.Setting.SYNC_DELAY_MILLIS;
import static org.payledger.tools.chaos.fault.Machine.Setting.SYNC_FAILS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.payledger.tools.load.Crowd;

/**
 * Carries out one fault at a time, from its start to its end, after which every node is running again. The seed decides
 * victims and lengths.
 *
 * @param cutOffClients starts and ends the clients' outage
 * @param keepWritesFrom makes clients send these nodes only reads, until its next call
 * @param newReadOnlyKey creates an API key, and gives its secret
 */
public record Nemesis(Testbed bed, RandomGenerator random, Consumer<Boolean> cutOffClients,
        Consumer<List<Integer>> keepWritesFrom, Supplier<String> newReadOnlyKey) {
    private static final Duration STORM = Duration.ofSeconds(30);
    private static final Duration LONG = Duration.ofSeconds(15);
    private static final long YEAR_SECONDS = Duration.ofDays(365).toSeconds();
    /** Long enough for a node to start, and for a wrong election and some writes after it. */
    private static final Duration TEMPTATION = Duration.ofSeconds(6);

    /** What was done, and to which node; -1 if to none or all. */
    public record Done(int victim, String detail) {}

    public Done inflict(Fault fault) throws IOException, InterruptedException, TimeoutException {
        int victim = pick(bed.nodes());
        String detail = switch (fault) {
            case KILL -> restart(List.of(victim), () -> "");
            case KILL_ALL -> restart(bed.nodes(), () -> "");
            case POWER_LOSS -> cutPower(List.of(victim));
            case POWER_LOSS_ALL -> cutPower(bed.nodes());
            case RESTART -> {
                bed.stop(victim);
                bed.start(victim);
                yield "";
            }
            case PAUSE -> pause(victim, lingerMillis());
            case LONG_PAUSE -> pause(victim, LONG.toMillis());
            case LONG_OUTAGE -> {
                bed.kill(List.of(victim));
                Thread.sleep(LONG);
                bed.start(victim);
                yield "";
            }
            case PARTITION -> partition(victim, bed.others(victim), true, true);
            case PARTITION_READS -> partitionReads(victim);
            case ONE_WAY -> {
                boolean mute = random.nextBoolean();
                yield (mute ? "mute, " : "deaf, ") + partition(victim, bed.others(victim), mute, !mute);
            }
            case BRIDGE -> partition(victim, List.of(pick(bed.others(victim))), true, true);
            case CUT_REQUESTS -> cutRequests();
            case SLOW_DISK -> bend(victim, SYNC_DELAY_MILLIS, random.nextLong(20, 300));
            case STUCK_DISK -> bend(victim, SYNC_DELAY_MILLIS, Long.MAX_VALUE);
            case FAILING_DISK -> bend(victim, SYNC_FAILS, 1);
            case FULL_DISK -> bend(victim, DISK_FULL, 1);
            case UNWRITABLE_DISK -> bend(victim, CREATES_FAIL, 1);
            case UNREADABLE_DISK -> bend(victim, READS_FAIL, 1);
            case CLOCK_JUMP -> bend(victim, CLOCK_OFFSET_SECONDS, random.nextBoolean() ? YEAR_SECONDS : -YEAR_SECONDS);
            case EMPTY_DISK -> restart(List.of(victim), emptying(victim));
            case OLD_DISK -> restart(List.of(victim), ageing(victim));
            case DAMAGED_DISK -> restart(List.of(victim), () -> bed.data(victim).damage(split()));
            case BIT_ROT -> rot(victim);
            case KILLS_DURING_REPAIR -> killDuringRepair(victim);
            case EMPTY_DISK_BEHIND -> forgetBesideLaggard(victim, emptying(victim));
            case OLD_DISK_BEHIND -> forgetBesideLaggard(victim, ageing(victim));
            case ADD_SHARD -> crashDuring(victim, "shards", bed.moreShards(1));
            case ADD_SHARDS_CLOCK_AHEAD -> growWithClockAhead(victim);
            case ADD_NODE -> addAndDrain(victim);
            case ARCHIVE_DOWN -> withoutArchive(new ArchiveFaults(bed)::awaitAlarm);
            case ARCHIVE_DOWN_IN_GROWTH -> withoutArchive(() -> crashDuring(victim, "shards", bed.moreShards(1)));
            case ARCHIVE_DOWN_IN_RESTARTS -> withoutArchive(this::restartInTurn);
            case ARCHIVE_DAMAGE -> new ArchiveFaults(bed).damagedDuring(random, () -> {
                restart(bed.nodes(), () -> "");
                bed.cluster().awaitReady();
                Thread.sleep(TEMPTATION);
            });
            case GREEDY_READERS -> crowd();
            case RETRY_STORM -> storm();
            case CLOCK_JUMP_ALL -> jumpAllClocks(victim);
        };
        return new Done(
                List.of(Fault.KILL_ALL, Fault.POWER_LOSS_ALL, Fault.CUT_REQUESTS, Fault.GREEDY_READERS,
                        Fault.RETRY_STORM, Fault.ARCHIVE_DOWN, Fault.ARCHIVE_DOWN_IN_RESTARTS, Fault.ARCHIVE_DAMAGE)
                        .contains(fault)
                                ? -1
                                : victim,
                detail.strip());
    }

    /** The nodes whose processes have ended, though no fault ended them. It starts them again. */
    public List<Integer> reviveStopped() throws IOException {
        List<Integer> stopped = bed.nodes().stream().filter(node -> !bed.running(node)).toList();
        for (int node : stopped)
            bed.start(node);
        return stopped;
    }

    /** Changes a dead node's disk, and says how. */
    private interface Tampering {
        String apply() throws IOException;
    }

    private Tampering emptying(int node) {
        return () -> {
            bed.data(node).empty();
            return "";
        };
    }

    private Tampering ageing(int node) throws IOException, InterruptedException {
        bed.freeze(node);
        Directory copy = bed.data(node).copyTo(bed.spare("data"));
        bed.setPaused(node, false);
        linger();
        return () -> {
            bed.data(node).replaceWith(copy);
            return "";
        };
    }

    private String restart(List<Integer> nodes, Tampering tampering) throws IOException, InterruptedException {
        bed.kill(nodes);
        String detail = tampering.apply() + perhapsReboot(nodes);
        linger();
        for (int node : nodes)
            bed.start(node);
        return detail;
    }

    /** The victim and the laggard must not form a quorum: what the rest acknowledged meanwhile would be lost. */
    private String forgetBesideLaggard(int victim, Tampering tampering) throws IOException, InterruptedException {
        int laggard = pick(bed.others(victim));
        block(laggard, bed.others(laggard), true, true);
        Thread.sleep(2000);
        bed.kill(bed.others(laggard));
        String detail = "node " + laggard + " is behind" + tampering.apply() + perhapsReboot(List.of(victim));
        bed.heal(true);
        bed.start(victim);
        Thread.sleep(TEMPTATION);
        for (int node : bed.others(laggard)) {
            if (node != victim) bed.start(node);
        }
        return detail;
    }

    private String cutPower(List<Integer> nodes) throws IOException, InterruptedException {
        for (int node : nodes)
            bed.machine(node).set(NOTE_WRITES, 1);
        Thread.sleep(random.nextInt(3000, 5000));
        bed.kill(nodes);
        int lost = 0;
        for (int node : nodes) {
            bed.machine(node).set(NOTE_WRITES, 0);
            lost += bed.machine(node).undoLog().losePower(bed.data(node).contents(), split());
            bed.reboot(node);
            bed.start(node);
        }
        return lost + " unsynced writes lost";
    }

    private String rot(int node) throws IOException, InterruptedException {
        bed.freeze(node);
        String detail = bed.data(node).flipBit(split());
        bed.setPaused(node, false);
        linger();
        return detail;
    }

    private String killDuringRepair(int victim) throws IOException, InterruptedException {
        restart(List.of(victim), emptying(victim));
        List<Integer> killed = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            Thread.sleep(random.nextInt(1500, 5000));
            killed.add(random.nextBoolean() ? victim : pick(bed.nodes()));
            restart(List.of(killed.getLast()), () -> "");
        }
        return "killed " + killed;
    }

    /** For choices that depend on the files, so that they do not shift the seed's later faults. */
    private RandomGenerator split() {
        return new SplittableRandom(random.nextLong());
    }

    private String addAndDrain(int victim) throws IOException, InterruptedException, TimeoutException {
        int added = bed.addNode();
        Thread.sleep(1500); // About the time that a node takes to start.
        crashDuring(victim, "wait");
        linger();
        crashDuring(victim, "drain", Integer.toString(added));
        bed.stop(added);
        return "node " + added + " came and went";
    }

    private String withoutArchive(ArchiveFaults.Meanwhile meanwhile)
            throws IOException, InterruptedException, TimeoutException {
        new ArchiveFaults(bed).downDuring(meanwhile);
        return "";
    }

    private void restartInTurn() throws IOException, InterruptedException {
        for (int node : bed.nodes()) {
            bed.stop(node);
            bed.start(node);
            bed.cluster().awaitReady();
        }
    }

    private String growWithClockAhead(int victim) throws IOException, InterruptedException, TimeoutException {
        bed.machine(victim).set(CLOCK_OFFSET_SECONDS, YEAR_SECONDS);
        try {
            Testbed.finish(bed.administer("shards", bed.moreShards(bed.nodes().size())));
        } finally {
            bed.machine(victim).set(CLOCK_OFFSET_SECONDS, 0);
        }
        return "";
    }

    private String jumpAllClocks(int victim) throws IOException, InterruptedException {
        for (int node : bed.nodes())
            bed.machine(node).set(CLOCK_OFFSET_SECONDS, YEAR_SECONDS);
        linger();
        String detail = restart(List.of(victim), () -> "");
        Thread.sleep(TEMPTATION);
        for (int node : bed.nodes())
            bed.machine(node).set(CLOCK_OFFSET_SECONDS, 0);
        return "killed" + detail;
    }

    private String crashDuring(int victim, String... command)
            throws IOException, InterruptedException, TimeoutException {
        Future<?> change = bed.administer(command);
        Thread.sleep(random.nextInt(2000));
        restart(List.of(victim), () -> "");
        Testbed.finish(change);
        return "";
    }

    private String perhapsReboot(List<Integer> nodes) throws IOException {
        if (random.nextBoolean()) return "";
        for (int node : nodes)
            bed.reboot(node);
        return " with a reboot";
    }

    private String pause(int node, long millis) throws IOException, InterruptedException {
        bed.setPaused(node, true);
        try {
            Thread.sleep(millis);
        } finally {
            bed.setPaused(node, false);
        }
        return "";
    }

    private String partition(int node, List<Integer> others, boolean mute, boolean deaf) throws InterruptedException {
        block(node, others, mute, deaf);
        linger();
        boolean loseBytes = random.nextBoolean();
        bed.heal(loseBytes);
        return "from " + others + (loseBytes ? ", bytes lost" : ", bytes late");
    }

    private String partitionReads(int node) throws InterruptedException {
        keepWritesFrom.accept(bed.nodes());
        Thread.sleep(500); // Its shards must have no entry in flight at the cut.
        block(node, bed.others(node), true, true);
        keepWritesFrom.accept(List.of(node));
        String detail = partition(node, bed.others(node), true, true);
        keepWritesFrom.accept(List.of());
        return detail;
    }

    private void block(int node, List<Integer> others, boolean mute, boolean deaf) {
        for (int other : others) {
            if (mute) bed.block(node, other);
            if (deaf) bed.block(other, node);
        }
    }

    private String cutRequests() throws InterruptedException {
        bed.setCutShare(0.01);
        linger();
        bed.setCutShare(0);
        return "";
    }

    private String bend(int node, Machine.Setting setting, long value) throws IOException, InterruptedException {
        bed.machine(node).set(setting, value);
        linger();
        bed.machine(node).set(setting, 0);
        return switch (setting) {
            case CLOCK_OFFSET_SECONDS -> value > 0 ? "a year ahead" : "a year behind";
            default -> value == 1 || value == Long.MAX_VALUE ? "" : value + " ms a sync";
        };
    }

    private String crowd() throws InterruptedException {
        try (var crowd = new Crowd(newReadOnlyKey.get())) {
            for (Crowd.Habit habit : Crowd.Habit.values()) {
                int callers = switch (habit) {
                    case GREEDY_PAGES, UNREAD_PAGES, GREEDY_READS -> 24;
                    case UNREAD_FILES, UNFINISHED_HEAD, UNFINISHED_BODY -> 360;
                };
                crowd.add(habit, callers, bed.cluster().urls());
            }
            Thread.sleep(LONG);
            return crowd.connected() + " connections";
        }
    }

    private String storm() throws InterruptedException {
        cutOffClients.accept(true);
        Thread.sleep(STORM);
        cutOffClients.accept(false);
        return "";
    }

    private void linger() throws InterruptedException {
        Thread.sleep(lingerMillis());
    }

    /** From shorter than an election to several times as long. */
    private int lingerMillis() {
        return random.nextInt(4) == 0 ? random.nextInt(50, 600) : random.nextInt(1500, 4000);
    }

    private int pick(List<Integer> nodes) {
        return nodes.get(random.nextInt(nodes.size()));
    }
}
