package org.payledger.ledger.gateway.accounts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Reply;

/**
 * Collects an account's outline and its parts, in any order. It waits only for the shards that the outline names, so
 * another that is slow or down does not matter.
 */
final class Tally {
    final String account;
    /** The completed outline, or empty if the account must be read again. */
    final CompletableFuture<Optional<Outline>> result = new CompletableFuture<>();
    /** Are told of each shard that has answered or failed. */
    final List<IntConsumer> listeners = new ArrayList<>(1);
    private final SubAccountReads spans;
    private final BitSet awaited = new BitSet();
    private final Map<Integer, Throwable> failures = new HashMap<>();
    private Reply.Shares.@Nullable Share[] shares = {};
    private @Nullable Outline outline;
    private List<Outline.Stop> stops = List.of();
    /** How many of the stops, in order, have been seen to need no more waiting. */
    private int passed;
    private boolean reread;

    Tally(String account, SubAccountReads spans) {
        this.account = account;
        this.spans = spans;
    }

    void await(int shard) {
        awaited.set(shard);
    }

    void readHome() {
        outline = null;
        spans.outlineToFinish(account).whenComplete((found, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (found.isPresent()) {
                take(found.get());
            } else {
                result.complete(found);
            }
        });
    }

    void take(Outline home) {
        outline = home;
        stops = home.stops();
        passed = 0;
        advance();
    }

    void take(int shard, Reply.Shares.Share share) {
        if (shard >= shares.length) shares = Arrays.copyOf(shares, awaited.length());
        shares[shard] = share;
        heardFrom(shard);
    }

    void fail(int shard, Throwable failure) {
        failures.put(shard, failure);
        heardFrom(shard);
    }

    private void heardFrom(int shard) {
        awaited.clear(shard);
        for (IntConsumer listener : listeners)
            listener.accept(shard);
        advance();
    }

    private void advance() {
        Outline home = outline;
        if (home == null || result.isDone()) return;
        while (passed < stops.size() && !awaited.get(stops.get(passed).shard()))
            passed++;
        if (passed == stops.size()) add(home);
    }

    /** The sum is no good if it lacks a part, or could hold a debit without the credit that paid for it. */
    private void add(Outline home) {
        Exact balance = Exact.ZERO;
        Exact held = Exact.ZERO;
        Exact pending = Exact.ZERO;
        for (Outline.Stop stop : stops) {
            Reply.Shares.Share share = stop.shard() < shares.length ? shares[stop.shard()] : null;
            if (share == null || !stop.counters().agreeWith(share.counters())) {
                retry(failures.get(stop.shard()));
                return;
            }
            balance = balance.add(share.balance());
            held = held.add(share.held());
            if (share.pending() != null) pending = pending.add(share.pending());
        }
        result.complete(Optional.of(home.completed(balance, held, pending)));
    }

    /** If the home gave rights after it was read, as a busy merchant's often does, reading it alone is usually enough. */
    private void retry(@Nullable Throwable failure) {
        if (failure != null) {
            result.completeExceptionally(failure);
        } else if (reread) {
            result.complete(Optional.empty());
        } else {
            reread = true;
            readHome();
        }
    }
}
