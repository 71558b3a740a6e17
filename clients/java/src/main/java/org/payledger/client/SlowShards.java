package org.payledger.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Keeps the calls of a shard that is behind in order. A stream's {@link Window} does not see one slow shard among quick ones,
 * so that shard's old and new calls would compete by chance, and new ones come more often than an old one's retries.
 *
 * <p>Once a 429 names a shard, that shard has a line with a window of its own. Its calls are those that it has refused, and
 * those whose {@linkplain Targets target} or payer it holds. They get places oldest first, and keep them while it refuses them.
 * Reads have a line apart from writes, since a shard may refuse either and serve the other. Thread-safe.
 */
final class SlowShards {
    static final int NONE = -1;
    /** A call that has failed so often needs no place, so calls that a shard will never take do not block its others. */
    static final int MOST_ATTEMPTS = 8;
    /** A line goes once nothing has waited in it, and nothing has been refused, for this long. */
    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RELEARN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Name(int shard, boolean reads) {}

    static final class Line {
        private final Queue<Errand> waiting = new PriorityQueue<>(
                (one, other) -> Long.signum(one.call.madeNanos() - other.call.madeNanos()));
        private final Window window;
        private int taken;
        private long neededNanos;

        private Line(long nowNanos) {
            window = new Window(nowNanos);
        }
    }

    private final Supplier<List<JsonNode>> routes;
    private final Consumer<Errand> whenPlaced;
    private final Map<Name, Line> lines = new HashMap<>();
    private int[] shardOfSlot = {};
    private long learnedNanos;
    private volatile boolean anyLine;

    /**
     * @param routes gives what the nodes last said of their slots, and takes no lock
     * @param whenPlaced sends a call that has waited
     */
    SlowShards(Supplier<List<JsonNode>> routes, Consumer<Errand> whenPlaced) {
        this.routes = routes;
        this.whenPlaced = whenPlaced;
    }

    /** Returns whether a call may be sent now. If not, it is kept until it has a place. */
    boolean admit(Errand errand) {
        if (!anyLine || errand.call.unsettledAttempts() >= MOST_ATTEMPTS) return true;
        int target = errand.target();
        errand.call.watchDeadline();
        synchronized (this) {
            if (errand.line != null) return true;
            Line line = null;
            for (int shard : new int[]{errand.refusedBy, shardOf(target), shardOf(errand.payer())}) {
                if (line == null) line = lines.get(new Name(shard, errand.isRead()));
            }
            if (line == null) return true;
            if (line.waiting.isEmpty() && line.taken < line.window.size()) {
                place(errand, line);
                return true;
            }
            line.waiting.add(errand);
            return false;
        }
    }

    private int shardOf(int target) {
        if (target == Targets.ANY) return NONE;
        return target < Targets.SLOTS ? shardOfSlot[target] : target - Targets.SLOTS;
    }

    private void place(Errand errand, Line line) {
        if (!errand.call.freeAtEnd(() -> leave(errand, errand.call.isSettled()))) return;
        errand.line = line;
        line.taken++;
    }

    /** Notes an attempt that has failed. Its call keeps a place only if that place's shard has refused it. */
    void failed(Errand errand, Reply reply, long nowNanos) {
        int shard = reply.fullShard();
        if (shard == NONE && !anyLine) return;
        synchronized (this) {
            errand.refusedBy = shard;
            if (shard != NONE) {
                Line line = lines.computeIfAbsent(new Name(shard, errand.isRead()), name -> new Line(nowNanos));
                line.neededNanos = nowNanos;
                learnIfDue(nowNanos);
                anyLine = true;
                if (line.equals(errand.line) && errand.call.unsettledAttempts() + 1 < MOST_ATTEMPTS) return;
            }
        }
        leave(errand, false);
    }

    private void leave(Errand errand, boolean served) {
        List<Errand> placed = new ArrayList<>();
        synchronized (this) {
            Line line = errand.line;
            if (line == null) return;
            errand.line = null;
            line.taken--;
            if (served) line.window.countServed(1);
            for (Errand next; line.taken < line.window.size() && (next = line.waiting.poll()) != null;) {
                place(next, line);
                if (next.line != null) placed.add(next);
            }
        }
        placed.forEach(whenPlaced);
    }

    /** Ages the windows, and drops the lines that are no longer needed. */
    synchronized void tend(long nowNanos) {
        for (Line line : lines.values()) {
            line.window.age(nowNanos);
            if (!line.waiting.isEmpty()) line.neededNanos = nowNanos;
        }
        lines.values().removeIf(line -> nowNanos - line.neededNanos > CALM_NANOS);
        anyLine = !lines.isEmpty();
        if (anyLine) learnIfDue(nowNanos);
    }

    /** A map that is out of date costs only order. */
    private void learnIfDue(long nowNanos) {
        if (shardOfSlot.length > 0 && nowNanos - learnedNanos < RELEARN_NANOS) return;
        learnedNanos = nowNanos;
        shardOfSlot = new int[Targets.SLOTS];
        Arrays.fill(shardOfSlot, NONE);
        for (JsonNode answer : routes.get()) {
            answer.path("gateways").forEach(gateway -> learn(gateway.path("slots")));
            learn(answer.path("followed"));
            learn(answer.path("slots"));
        }
    }

    private void learn(JsonNode ranges) {
        for (JsonNode range : ranges) {
            int from = Math.max(0, range.path("from").intValue(0));
            int to = Math.min(Targets.SLOTS, range.path("to").intValue(0));
            if (from < to) Arrays.fill(shardOfSlot, from, to, range.path("shard").intValue(NONE));
        }
    }
}
