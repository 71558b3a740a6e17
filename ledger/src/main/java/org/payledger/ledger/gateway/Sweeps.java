package org.payledger.ledger.gateway;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.protocol.Outline;

/**
 * Visits the shards at intervals, each with one query for all the reads that wait for it. A query serves only reads that
 * arrived before it was sent.
 */
final class Sweeps {
    /** The interval grows with the shards, so that a sweeper sends at most some 4,000 frames a second. */
    private static final int SHARDS_PER_MILLI = 4;
    private static final int SHORTEST_INTERVAL_MILLIS = 30;
    private static final int LONGEST_INTERVAL_MILLIS = 70;
    /** A shard that has not answered this many sweeps is left out of the next, and its reads wait for a later one. */
    private static final int MAX_UNANSWERED = 2;
    /** A query has no more accounts than this, which keeps it far below the largest frame. */
    private static final int MAX_ACCOUNTS = 4096;

    private record Key(String account, ByteBuffer route) {}

    private static final class Queue {
        List<Tally> tallies = new ArrayList<>();
        int unanswered;
    }

    private final Calls calls;
    private final List<Queue> queues = new ArrayList<>();
    /** The tallies of which no part has been asked for yet, so that a new read may share them. */
    private final Map<Key, Tally> unstarted = new HashMap<>();
    private boolean resting;

    Sweeps(Calls calls) {
        this.calls = calls;
    }

    /** Collects the parts that an outline names. */
    CompletableFuture<Tally> collect(String account, Outline outline) {
        Tally tally = unstarted.computeIfAbsent(new Key(account, ByteBuffer.wrap(outline.route())),
                _ -> enqueue(new Tally(account, outline)));
        if (!resting) calls.soon(this::sweep);
        resting = true;
        return tally.collected;
    }

    private Tally enqueue(Tally tally) {
        for (Outline.Stop stop : tally.stops) {
            while (queues.size() <= stop.shard()) {
                queues.add(new Queue());
            }
            queues.get(stop.shard()).tallies.add(tally);
        }
        return tally;
    }

    private void sweep() {
        unstarted.clear();
        resting = false;
        for (int shard = 0; shard < queues.size(); shard++) {
            Queue queue = queues.get(shard);
            if (queue.tallies.isEmpty()) continue;
            resting = true;
            if (queue.unanswered < MAX_UNANSWERED) send(shard, queue);
        }
        if (!resting) return;
        calls.after(Math.clamp(calls.shards() / SHARDS_PER_MILLI, SHORTEST_INTERVAL_MILLIS, LONGEST_INTERVAL_MILLIS),
                this::sweep);
    }

    private void send(int shard, Queue queue) {
        List<Tally> due = queue.tallies;
        queue.tallies = new ArrayList<>();
        for (int from = 0; from < due.size(); from += MAX_ACCOUNTS) {
            queue.unanswered++;
            Tally.read(calls, shard, due.subList(from, Math.min(due.size(), from + MAX_ACCOUNTS)))
                    .thenRun(() -> queue.unanswered--);
        }
    }
}
