package org.payledger.consensus.jraft;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Judges how long a follower should bear its leader's silence. A leader whose process has gone refuses connections, so
 * it is given up at once. One that has lately been silent and come back is only busy, and is given longer.
 */
final class LeaderWatch {
    private static final long MEMORY_MILLIS = TimeUnit.SECONDS.toMillis(30);

    private record Heard(long term, long atMillis) {}

    private final int baseMillis;
    private final LongSupplier clockMillis;
    private final IntFunction<CompletableFuture<Boolean>> isGone;
    private final Map<Integer, Heard> heard = new HashMap<>();
    private int leader = -1;
    private long leaderTerm;
    private long longestGapMillis;
    private long longestGapAtMillis;
    private boolean probing;
    private boolean gone;

    /** Makes a watch, given a way to ask whether a node's replica has certainly stopped. */
    LeaderWatch(int baseMillis, LongSupplier clockMillis, IntFunction<CompletableFuture<Boolean>> isGone) {
        this.baseMillis = baseMillis;
        this.clockMillis = clockMillis;
        this.isGone = isGone;
    }

    /** Notes a message from a leader, even a deposed one: its silence shows what a live leader's can be. */
    synchronized void heardFrom(int node, long term) {
        long now = clockMillis.getAsLong();
        Heard before = heard.put(node, new Heard(term, now));
        long gap = before == null || before.term() != term ? 0 : now - before.atMillis();
        // A much longer one was an outage.
        if (gap >= recentGapMillis() && gap < 5L * baseMillis) {
            longestGapMillis = gap;
            longestGapAtMillis = now;
        }
        if (term < leaderTerm) return;
        leader = node;
        leaderTerm = term;
        gone = false;
    }

    /** Notes that an election has begun, so that what was known of the last leader no longer matters. */
    synchronized void forgetLeader() {
        leader = -1;
        gone = false;
    }

    /** Tries the leader's door if a heartbeat is overdue. */
    void look() {
        int suspect;
        Heard last;
        synchronized (this) {
            suspect = leader;
            last = heard.get(suspect);
            if (probing || gone || last == null || clockMillis.getAsLong() - last.atMillis() < overdueMillis()) return;
            probing = true;
        }
        isGone.apply(suspect).thenAccept(verdict -> {
            synchronized (this) {
                probing = false;
                gone = verdict && leader == suspect && last.equals(heard.get(suspect));
            }
        });
    }

    synchronized int silenceMillis() {
        return gone ? overdueMillis() : Math.clamp(3 * recentGapMillis(), baseMillis, baseMillis * 5 / 2);
    }

    private int overdueMillis() {
        return baseMillis / (Patience.HEARTBEATS_PER_TIMEOUT - 1);
    }

    private long recentGapMillis() {
        return clockMillis.getAsLong() - longestGapAtMillis < MEMORY_MILLIS ? longestGapMillis : 0;
    }
}
