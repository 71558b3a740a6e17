package org.payledger.net;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.payledger.runtime.Loop;

/**
 * Finds where packets are not scarce. A loop <b>has room</b> while it could afford a packet for each routed call that it makes,
 * passes on or takes, and then says so in its answers. A call between two loops that have room takes a <b>shortcut</b>, past the
 * {@link Grid} and the {@link Pacer}. The callee has a say, since many quiet callers can flood it. Only its loop
 * may use it. The figures come from {@code journal/fewest-hops.md}.
 */
final class Headroom {
    /** A call and its answer. */
    private static final int PACKETS_TO_MAKE = 2;
    /** A call that comes alone also makes a log entry or a round of reads of its own. */
    private static final int PACKETS_TO_TAKE = 4;
    /** A loop that is this many packets behind has no room, until it has caught up with them all. */
    private static final int BURST_PACKETS = 128;
    /** So room is back soon after a peak, but not in each of its lulls. */
    private static final int MOST_OWED_PACKETS = 1_000;
    /** How many shortcuts one answer allows, which bounds what a callee gets once it has stalled or become busy. */
    private static final int SHORTCUTS_FOR_ANSWER = 8;

    private final Loop loop;
    private final long packetNanos;
    /** By callee, how many more shortcuts it allows. */
    private final Map<Integer, Integer> allowed = new HashMap<>();
    private long paidUntilNanos;
    private boolean behind;

    Headroom(Loop loop, Duration perPacket) {
        this.loop = loop;
        packetNanos = perPacket.toNanos();
        paidUntilNanos = loop.nanoTime();
    }

    boolean hasRoom() {
        return !behind || loop.nanoTime() - paidUntilNanos >= 0;
    }

    boolean allowsShortcutTo(int node) {
        return allowed.containsKey(node) && hasRoom();
    }

    /** Counts a call that this loop makes or passes on. */
    void called(int node) {
        allowed.computeIfPresent(node, (_, left) -> left == 1 ? null : left - 1);
        charge(PACKETS_TO_MAKE);
    }

    void took() {
        charge(PACKETS_TO_TAKE);
    }

    void answered(int node, boolean hasRoom) {
        if (hasRoom) allowed.put(node, SHORTCUTS_FOR_ANSWER);
        else
            allowed.remove(node);
    }

    private void charge(int packets) {
        long now = loop.nanoTime();
        long owed = Math.max(0, paidUntilNanos - now);
        behind = owed > (behind ? 0 : BURST_PACKETS * packetNanos);
        paidUntilNanos = now + Math.min(owed + packets * packetNanos, MOST_OWED_PACKETS * packetNanos);
    }
}
