package org.payledger.server.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What to add to this node's monotonic clock, so that it runs at the median pace of its neighbours'. A crystal drifts,
 * and a gentle slew of the date is not taken out as {@link Slew}. Of two clocks, the one whose date was lately wrong
 * has no say. Otherwise the only one that a time daemon has long vouched for sets the pace, or else the slower. It reads no clock
 * itself. Thread-safe.
 */
final class MedianPace {
    /** No clock counts as further from the median, or one that had been slewed would side with the next. */
    private static final long SLACK_MICROS = 100_000;
    private static final long VOTE_MICROS = TimeUnit.MILLISECONDS.toMicros(1500);
    /** What clocks gain on each other during an outage counts once they meet. A longer one has rules of its own. */
    private static final long MEMORY_MICROS = TimeUnit.SECONDS.toMicros(70);
    /** A slew goes on for a while after the date has come within a second. */
    private static final long SUSPICION_MICROS = TimeUnit.SECONDS.toMicros(15);
    /** For so long after an outage, a third clock can still undo what two have decided. */
    private static final long RETURN_MICROS = TimeUnit.SECONDS.toMicros(10);
    /** A clock that gains or loses more than this part of the time has been rebooted or suspended. */
    private static final int STEEPEST = 4;

    /** Another node's clock, less this one's, was between {@code least} and {@code most} when it was last heard. */
    private record Peer(long least, long most, long heardMicros, long gainedMicros) {}

    private final Map<Integer, Peer> peers = new TreeMap<>();
    /** What this node's clock has gained on the corrected one. A peer's gain is counted in the same way. */
    private long ownGainMicros;
    private volatile long correctionMicros;
    private final int self;
    private final SynchronisedClocks synchronised;
    private int suspect = -1;
    private long suspectedMicros;
    private @Nullable Long returnedMicros;

    MedianPace(int self, SynchronisedClocks synchronised) {
        this.synchronised = synchronised;
        this.self = self;
    }

    /** Names a node whose date is wrong, and so is likely to be slewed. */
    synchronized void suspect(int node, long nowMicros) {
        suspect = node;
        suspectedMicros = nowMicros;
    }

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
                || heardMicros - old.heardMicros > MEMORY_MICROS
                        ? new Peer(least, most, heardMicros, 0)
                        : new Peer(Math.max(least, old.least + gain), Math.min(most, old.most + gain), heardMicros,
                                old.gainedMicros + gain));
        peers.values().removeIf(peer -> heardMicros - peer.heardMicros > MEMORY_MICROS);
        Map<Integer, Long> votes = new TreeMap<>(Map.of(self, ownGainMicros));
        peers.forEach((id, peer) -> {
            if (heardMicros - peer.heardMicros <= VOTE_MICROS) votes.put(id, peer.gainedMicros);
        });
        if (old != null && heardMicros - old.heardMicros > VOTE_MICROS) returnedMicros = heardMicros;
        boolean awaitsThird = votes.size() == 2 && returnedMicros != null
                && heardMicros - returnedMicros < RETURN_MICROS;
        if (votes.size() == 2 && heardMicros - suspectedMicros < SUSPICION_MICROS) votes.remove(suspect);
        if (votes.size() == 2) {
            synchronised.onlyAmong(votes.keySet(), MEMORY_MICROS, heardMicros)
                    .ifPresent(vouched -> votes.keySet().retainAll(List.of(vouched)));
        }
        long[] gains = votes.values().stream().mapToLong(Long::longValue).sorted().toArray();
        long median = gains[(gains.length - 1) / 2];
        correctionMicros += median;
        ownGainMicros = awaitsThird ? ownGainMicros - median : withinSlack(ownGainMicros - median);
        peers.replaceAll((_, peer) -> new Peer(peer.least, peer.most, peer.heardMicros,
                awaitsThird || heardMicros - peer.heardMicros > VOTE_MICROS
                        ? peer.gainedMicros - median
                        : withinSlack(peer.gainedMicros - median)));
    }

    private static long withinSlack(long micros) {
        return Math.clamp(micros, -SLACK_MICROS, SLACK_MICROS);
    }
}
