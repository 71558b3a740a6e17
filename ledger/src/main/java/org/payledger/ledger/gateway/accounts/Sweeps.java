package org.payledger.ledger.gateway.accounts;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Visits the shards, each with one query for all the reads that wait for it. A query serves only reads that arrived
 * before it was sent, so nothing is cached.
 */
final class Sweeps {
    /** The interval grows with the shards, so that a paced gateway sends at most some 12,000 frames a second. */
    private static final int SHARDS_PER_MILLI = 12;
    private static final int SHORTEST_INTERVAL_MILLIS = 10;
    /** A query has no more accounts than this, which keeps it far below the largest frame. */
    private static final int MAX_ACCOUNTS = 4096;

    private final Calls calls;
    private final SubAccountReads spans;
    private final boolean paced;
    /** For each shard, the tallies that it has yet to be asked about. */
    private final List<List<Tally>> queues = new ArrayList<>();
    /** The wide accounts of which nothing has been asked yet, so that a new read may share their tallies. */
    private final Map<String, Tally> unstarted = new LinkedHashMap<>();
    private boolean due;

    /** @param paced whether it rests after a sweep, so that more reads share the next */
    Sweeps(Calls calls, SubAccountReads spans, boolean paced) {
        this.calls = calls;
        this.spans = spans;
        this.paced = paced;
    }

    /**
     * Adds an account's active parts to its outline. The result is empty if the account must be read again.
     *
     * @param outline null to have the home and every shard asked at once
     * @param answered is told of each shard that has answered or failed
     */
    CompletableFuture<Optional<Outline>> read(String account, @Nullable Outline outline, IntConsumer answered) {
        Tally tally = outline == null ? unstarted.get(account) : null;
        if (tally == null) {
            tally = new Tally(account, spans);
            if (outline == null) {
                unstarted.put(account, tally);
                for (int shard = 0; shard < calls.shards(); shard++) {
                    enqueue(shard, tally);
                }
            } else {
                for (Outline.Stop stop : outline.stops()) {
                    enqueue(stop.shard(), tally);
                }
                tally.take(outline);
            }
        }
        tally.listeners.add(answered);
        if (!due) calls.soon(this::sweep);
        due = true;
        return tally.result;
    }

    private void enqueue(int shard, Tally tally) {
        while (queues.size() <= shard) {
            queues.add(new ArrayList<>());
        }
        queues.get(shard).add(tally);
        tally.await(shard);
    }

    private void sweep() {
        unstarted.values().forEach(Tally::readHome);
        unstarted.clear();
        boolean sent = false;
        for (int shard = 0; shard < queues.size(); shard++) {
            if (queues.get(shard).isEmpty()) continue;
            List<Tally> waiting = queues.set(shard, new ArrayList<>());
            for (int from = 0; from < waiting.size(); from += MAX_ACCOUNTS) {
                ask(shard, waiting.subList(from, Math.min(waiting.size(), from + MAX_ACCOUNTS)));
            }
            sent = true;
        }
        due = paced && sent;
        if (due) calls.after(Math.max(SHORTEST_INTERVAL_MILLIS, calls.shards() / SHARDS_PER_MILLI), this::sweep);
    }

    private void ask(int shard, List<Tally> tallies) {
        List<String> accounts = new ArrayList<>(tallies.size());
        for (Tally tally : tallies) {
            accounts.add(tally.account);
        }
        Query query = new Query.SharesOf(accounts);
        Patience.with(calls, () -> calls.readToFinish(shard, query)).whenComplete((reply, failure) -> {
            for (int i = 0; i < tallies.size(); i++) {
                if (failure == null) {
                    tallies.get(i).take(shard, ((Reply.Shares) reply).shares().get(i));
                } else {
                    tallies.get(i).fail(shard, failure);
                }
            }
        });
    }
}
