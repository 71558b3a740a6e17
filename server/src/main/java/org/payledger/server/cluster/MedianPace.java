package org.payledger.server.cluster;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * What to add to this node's monotonic clock, so that it runs at the median pace of its neighbours'. A time daemon that slews
 * the date changes that clock's rate too, by as much as a tenth. Of two clocks, the slower sets the pace. It reads no clock
 * itself. Thread-safe.
 */
final class MedianPace {
    /** No clock counts as further from the median, or one that had been slewed would side with the next. */
    private static final long SLACK_MICROS = 100_000;
    private static final long VOTE_MICROS = TimeUnit.MILLISECONDS.toMicros(1500);
    /** A clock that gains or loses more than this part of the time has been rebooted or suspended. */
    private static final int STEEPEST = 4;

    /** Another node's clock, less this one's, was between {@code least} and {@code most} when it was last heard. */
    private record Peer(long least, long most, long heardMicros, long gainedMicros) {}

    private final Map<Integer, Peer> peers = new TreeMap<>();
    /** What this node's clock has gained on the corrected one. A peer's gain is counted in the same way. */
    private long ownGainMicros;
    private volatile long correctionMicros;

    long correctionMicros() {
        return correctionMicros;
    }

    /** Takes a peer's monotonic clock, which it read between two readings of this node's. Only what no delay explains is a gain. */
    synchronized void heard(int node, long micros, long askedMicros, long heardMicros) {
        long least = micros - heardMicros;
        long most = micros - askedMicros;
        Peer old = peers.get(node);
        long gain = old == null ? 0 : Math.max(0, least - old.most) + Math.min(0, most - old.least);
        peers.put(node, old == null || Math.abs(gain) > (heardMicros - old.heardMicros) / STEEPEST
                || heardMicros - old.heardMicros > VOTE_MICROS
                        ? new Peer(least, most, heardMicros, 0)
                        : new Peer(Math.max(least, old.least + gain), Math.min(most, old.most + gain), heardMicros,
                                old.gainedMicros + gain));
        peers.values().removeIf(peer -> heardMicros - peer.heardMicros > VOTE_MICROS);
        long[] gains = LongStream.concat(LongStream.of(ownGainMicros),
                peers.values().stream().mapToLong(Peer::gainedMicros)).sorted().toArray();
        long median = gains[(gains.length - 1) / 2];
        correctionMicros += median;
        ownGainMicros = withinSlack(ownGainMicros - median);
        peers.replaceAll((_, peer) -> new Peer(peer.least, peer.most, peer.heardMicros,
                withinSlack(peer.gainedMicros - median)));
    }

    private static long withinSlack(long micros) {
        return Math.clamp(micros, -SLACK_MICROS, SLACK_MICROS);
    }
}
