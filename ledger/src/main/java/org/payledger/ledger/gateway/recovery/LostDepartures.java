package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.WaitingCharge;

/**
 * A forced quorum may keep the notices that wait under a key, and lose their charge's departure from it. This makes each such
 * departure again, from cluster version 9, before the shard reserves any key. After a failure it goes on from where it was.
 */
final class LostDepartures {
    /** Every shard has answered before each run, so a look-up that fails for this long needs something else, such as the archive. */
    private static final int MOST_RUNS = 60;

    private final Gateway gateway;
    private final Calls calls;
    private final int shard;
    private final ChargeAdapter adapter;
    /** Where each charge that has moved waits in its latest generation, by its id. */
    private final Map<String, WaitingCharge> arrivals = new HashMap<>();
    /** The cursor of each shard's next page in the search for those, which is empty once it has ended. */
    private final Map<Integer, Optional<byte[]>> searches = new HashMap<>();
    private final Map<Integer, Optional<byte[]>> own = new HashMap<>();
    private int runs;

    LostDepartures(Gateway gateway, int shard, ChargeAdapter adapter) {
        this.gateway = gateway;
        calls = gateway.calls;
        this.shard = shard;
        this.adapter = adapter;
    }

    CompletableFuture<?> restore() {
        if (gateway.clusterVersion() < Gateway.VERSION_9) return completedFuture(true);
        runs++;
        // A notification bears no generation, so it has no arrival to find.
        return walk(shard, own,
                waiting -> (waiting.stream().allMatch(one -> one.charge().hasOwnFormat())
                        ? completedFuture(true)
                        : findArrivals()).thenCompose(
                                _ -> Futures.all(waiting.stream().filter(WaitingCharge::isUndecided).toList(),
                                        this::check)));
    }

    private CompletableFuture<?> findArrivals() {
        return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(), each -> walk(each, searches, page -> {
            page.stream().filter(one -> one.generation() > 0)
                    .forEach(one -> arrivals.merge(one.charge().id(), one, WaitingCharge::later));
            return completedFuture(true);
        }));
    }

    private CompletableFuture<Boolean> walk(int holder, Map<Integer, Optional<byte[]>> cursors,
            Function<List<WaitingCharge>, CompletableFuture<?>> action) {
        Optional<byte[]> start = cursors.getOrDefault(holder, Optional.of(new byte[0]));
        if (start.isEmpty()) return completedFuture(true);
        return Futures.loop(start.get(), cursor -> calls.read(holder, new Query.WaitingCharges(cursor))
                .thenApply(Reply.WaitingCharges.class::cast)
                .thenCompose(page -> action.apply(page.charges()).thenApply(_ -> {
                    Optional<byte[]> next = Optional.of(page.cursor()).filter(rest -> rest.length > 0);
                    cursors.put(holder, next);
                    return next;
                })));
    }

    private CompletableFuture<Reply> check(WaitingCharge waiting) {
        return adapter.departure(gateway, waiting, arrivals.getOrDefault(waiting.charge().id(), waiting))
                .exceptionallyCompose(
                        failure -> runs > MOST_RUNS ? completedFuture(Optional.empty()) : failedFuture(failure))
                .thenCompose(left -> left.map(generation -> depart(waiting, generation))
                        .orElseGet(() -> completedFuture(Reply.OK)));
    }

    private CompletableFuture<Reply> depart(WaitingCharge waiting, long generation) {
        var move = new Charge.Move(Math.max(generation, waiting.generation() + 1), true, true);
        var park = new Command.Park(
                new ParkedPage(waiting.key(), calls.clock(), List.of(waiting.charge().departure(move))),
                waiting.reservationTime());
        CompletableFuture<Reply> parked = waiting.reservationTime() == 0
                ? calls.atOwner(KeyHash.of(Hashes.sha256(), waiting.key()).slot(), owner -> calls.write(owner, park))
                : calls.write(shard, park);
        return parked.thenApply(reply -> {
            if (!(reply instanceof Reply.Ok)) throw Unavailable.whileMending(shard);
            return reply;
        });
    }
}
