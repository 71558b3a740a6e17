package org.payledger.ledger.gateway.accounts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;

/**
 * Bounds the work that one gateway's reads of split accounts give each shard. A read begins once every shard that it needs has
 * a place for it, and gives each back when its shard has answered. Until then it waits, oldest first, and shares its turn with the other
 * reads of its account. So a read is refused before any part is asked, and a slow shard delays only the reads that ask it.
 */
final class SweepQueue {
    /** How long a read waits for its places. */
    static final long WAIT_MILLIS = 2_000;
    /** Once one has waited for so long, further reads wait only if they leave half of the node's room to other reads. */
    private static final long LATE_MILLIS = 500;
    private static final int MOST_WAITING = 768;
    /** Divided among the shards. A cluster's nodes grow with its shards, so this keeps the queue at a leader about the same. */
    private static final int PLACES = 2_048;
    private static final int FEWEST_PLACES = 16;
    /**
     * What all gateways ask at once must be little enough for a cold leader to answer soon. Otherwise they take it for silent, give
     * those reads up, and ask for as much again at its next answer.
     */
    private static final int MOST_PLACES = 64;
    /** While reads wait, each answer adds a place for so long. Shards that are quick thus get as many reads as they can answer. */
    private static final long EARNED_MILLIS = 250;

    /** The waiting reads of one account. */
    private static final class Turn {
        final String account;
        final BitSet shards;
        final CompletableFuture<Optional<AccountView>> result = new CompletableFuture<>();
        int reads = 1;
        boolean late;

        Turn(String account, BitSet shards) {
            this.account = account;
            this.shards = shards;
        }
    }

    private final Calls calls;
    private final BiFunction<String, IntConsumer, CompletableFuture<Optional<AccountView>>> readAfresh;
    private final SequencedMap<String, Turn> waiting = new LinkedHashMap<>();
    /** By shard, the places of the reads under way, less those that have been earned. */
    private int[] taken = {};
    /** By shard, the places that are kept for the oldest turns, or narrower reads could pass them for ever. */
    private int[] kept = {};
    private int waitingReads;
    private boolean due;

    /** @param readAfresh must use nothing that was read before, since that may be older than some of the reads that share it */
    SweepQueue(Calls calls, BiFunction<String, IntConsumer, CompletableFuture<Optional<AccountView>>> readAfresh) {
        this.calls = calls;
        this.readAfresh = readAfresh;
    }

    /** Has a read share the turn that its account waits for, if there is one. */
    @Nullable
    CompletableFuture<Optional<AccountView>> share(String account) {
        Turn turn = waiting.isEmpty() ? null : waiting.get(account);
        if (turn == null) return null;
        if (isFull()) return CompletableFuture.failedFuture(refusal());
        turn.reads++;
        waitingReads++;
        return turn.result.copy();
    }

    /** Whether a new read of these shards would begin at once. */
    boolean admits(BitSet shards) {
        serve();
        return hasPlaces(shards);
    }

    /** @param atOnce makes the read if it need not wait, and tells its argument of each shard that has answered */
    CompletableFuture<Optional<AccountView>> read(String account, BitSet shards,
            Function<IntConsumer, CompletableFuture<Optional<AccountView>>> atOnce) {
        if (admits(shards)) {
            add(taken, shards, 1);
            return run(shards, atOnce);
        }
        CompletableFuture<Optional<AccountView>> shared = share(account);
        if (shared != null) return shared;
        if (isFull()) return CompletableFuture.failedFuture(refusal());
        Turn turn = new Turn(account, shards);
        waiting.put(account, turn);
        waitingReads++;
        calls.after(LATE_MILLIS, () -> age(turn));
        return turn.result.copy();
    }

    static Unavailable refusal() {
        return new Unavailable("too many reads of busy accounts are waiting", true);
    }

    private boolean isFull() {
        return waitingReads >= MOST_WAITING && waiting.firstEntry().getValue().late;
    }

    private int places() {
        return Math.clamp(PLACES / calls.shards(), FEWEST_PLACES, MOST_PLACES);
    }

    private boolean hasPlaces(BitSet shards) {
        if (shards.length() > taken.length) {
            taken = Arrays.copyOf(taken, shards.length());
            kept = Arrays.copyOf(kept, shards.length());
        }
        int places = places();
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            if (taken[shard] + kept[shard] >= places) return false;
        }
        return true;
    }

    private CompletableFuture<Optional<AccountView>> run(BitSet shards,
            Function<IntConsumer, CompletableFuture<Optional<AccountView>>> read) {
        BitSet held = (BitSet) shards.clone();
        return Futures.attempt(() -> read.apply(shard -> giveBack(held, shard))).whenComplete((_, failure) -> {
            add(taken, held, -1);
            held.clear();
            if (waiting.isEmpty()) return;
            if (failure == null) earn(shards);
            serveSoon();
        });
    }

    private void giveBack(BitSet held, int shard) {
        if (!held.get(shard)) return;
        held.clear(shard);
        if (taken[shard]-- + kept[shard] >= places() && !waiting.isEmpty()) serveSoon();
    }

    private void earn(BitSet shards) {
        add(taken, shards, -1);
        calls.after(EARNED_MILLIS, () -> add(taken, shards, 1));
    }

    private void serveSoon() {
        if (!due) calls.soon(this::serve);
        due = true;
    }

    private void serve() {
        if (!due) return;
        due = false;
        Arrays.fill(kept, 0);
        int keepers = places() / 2;
        List<Turn> served = new ArrayList<>();
        for (Turn turn : waiting.values()) {
            if (hasPlaces(turn.shards)) {
                add(taken, turn.shards, 1);
                served.add(turn);
            } else if (keepers-- > 0) {
                add(kept, turn.shards, 1);
            }
        }
        served.forEach(this::remove);
        for (Turn turn : served) {
            run(turn.shards, answered -> readAfresh.apply(turn.account, answered)).whenComplete((view, failure) -> {
                if (failure == null) {
                    turn.result.complete(view);
                } else {
                    turn.result.completeExceptionally(failure);
                }
            });
        }
    }

    private void age(Turn turn) {
        if (!turn.equals(waiting.get(turn.account))) return;
        if (turn.late) {
            remove(turn);
            serveSoon();
            turn.result.completeExceptionally(refusal());
        } else {
            turn.late = true;
            calls.after(WAIT_MILLIS - LATE_MILLIS, () -> age(turn));
        }
    }

    private void remove(Turn turn) {
        waiting.remove(turn.account);
        waitingReads -= turn.reads;
    }

    private static void add(int[] counts, BitSet shards, int change) {
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1))
            counts[shard] += change;
    }
}
