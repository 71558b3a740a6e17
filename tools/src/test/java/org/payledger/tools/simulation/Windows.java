package org.payledger.tools.simulation;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import org.payledger.simulator.Machine;
import org.payledger.simulator.disk.Change;

/**
 * Seeks the moments at which a crash could do harm. Nearly all changes to a disk are writes of a log, so a crash at a random
 * one seldom meets the rare ones. Here a <em>window</em> is a pair of successive changes, without the numbers in their paths, and
 * the rarer a window has been, the likelier it is to be looked at.
 */
final class Windows {
    /** A seed that kills does so once at one in this many of the windows that end in a sync. */
    private static final int AIM_ONE_IN = 4;
    private static final int MOST_KILLS = 12;

    /** Hears of each file that a node is about to rename. */
    ObjIntConsumer<Path> beforeRename = (_, _) -> {};

    private final Cluster cluster;
    private final RandomGenerator random;
    private final Map<Long, Integer> seen = new HashMap<>();
    private final Set<Long> killedAt = new HashSet<>();
    private final long salt;
    private int killsLeft;
    private long lastNanos;
    private long last;

    Windows(Cluster cluster) {
        this.cluster = cluster;
        random = cluster.scheduler.random().split();
        salt = random.nextLong() | 1;
        killsLeft = cluster.plan.faults().contains(Fault.KILL_BEFORE_A_SYNC) ? MOST_KILLS : 0;
    }

    void watch(Machine machine) {
        machine.disk().watch((change, path) -> {
            if (change == Change.SYNC && !RemovedSyncs.isKept()) return false;
            if (machine.isWorking()) before(machine, change, path);
            return true;
        });
    }

    void stopKilling() {
        killsLeft = 0;
    }

    private void before(Machine machine, Change change, Path path) {
        String text = path.toString();
        if (text.endsWith(".keys") && text.contains("claims-"))
            cluster.diary.reached.add(text.contains("/stores/") ? Rare.KEYS_SEALED : Rare.SUMMARY_IN_A_CHECKPOINT);
        long shape = 31 * shapeOf(text) + change.ordinal();
        long window = (cluster.scheduler.nowNanos() == lastNanos ? 1_000_003 * last : 0) + shape;
        lastNanos = cluster.scheduler.nowNanos();
        last = shape;
        if (change == Change.WRITE) return;
        cluster.diary.require(change != Change.RENAME || !machine.disk().isDirty(path),
                "A file is synced before it is renamed", () -> text);
        if (change == Change.RENAME) beforeRename.accept(path, machine.number());
        int times = seen.merge(window, 1, Integer::sum);
        // Seeds that have little but losses leave this costly check to the others.
        if (!cluster.plan.isOfLosses() && random.nextInt(times) == 0 && random.nextInt(times) < 2)
            cluster.invariants.probe(machine, text);
        boolean aimed = Long.remainderUnsigned((window * salt) >>> 32, AIM_ONE_IN) == 0;
        if (change == Change.SYNC && killsLeft > 0 && aimed && random.nextInt(3) == 0 && killedAt.add(window))
            kill(machine, text);
    }

    /** The next process finds what was not synced, and must not take it for durable. */
    private void kill(Machine machine, String path) {
        killsLeft--;
        seen.clear();
        cluster.diary.note("node " + machine.number() + " is killed before it syncs " + path);
        machine.crashAfter(0, false);
        cluster.scheduler.after(0, () -> cluster.start(machine.number()));
    }

    /** A hash of a path's letters. Those that could be hexadecimal digits are left out. */
    private static long shapeOf(String path) {
        long shape = 0;
        for (int i = 0; i < path.length(); i++) {
            char letter = path.charAt(i);
            if (letter == '/' || letter > 'f') shape = 131 * shape + letter;
        }
        return shape;
    }
}
