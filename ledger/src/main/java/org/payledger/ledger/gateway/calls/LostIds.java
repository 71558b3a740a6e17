package org.payledger.ledger.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * A restore or a forced quorum loses transactions whose ids callers still hold. A caller then sends the request again
 * under its key, which makes a transaction with another id. The old id carries a prefix of that key's hash, and so
 * leads to the new transaction for as long as the key is retained.
 */
public final class LostIds {
    private static final Reply DEAD_END = Reply.Refused.of(Refusal.Reason.ID_LOST);

    private final Calls calls;
    /** A reservation that is further than this from an id's time, either way, may be of another use of the key. */
    private final long longestResendMicros;

    public LostIds(Calls calls, LedgerRules rules) {
        longestResendMicros = rules.retentionMicros() + rules.windowMicros();
        this.calls = calls;
    }

    /** The transaction that an id names, or the one that has taken its place. */
    public CompletableFuture<Optional<Tracked>> find(TransactionId id) {
        if (!isReachable(id)) return locate(id).thenApply(LostIds::found);
        return calls.read(id.shard(), new Query.Find(id), new Calls.Result<>() {
            @Override
            public boolean isUsual(Reply reply) {
                return reply instanceof Reply.Found;
            }

            @Override
            public Optional<Tracked> of(Reply usual) {
                return found(usual);
            }

            @Override
            public CompletableFuture<Optional<Tracked>> goOn(CompletableFuture<Reply> first) {
                return locate(id, first).thenApply(LostIds::found);
            }
        });
    }

    private static Optional<Tracked> found(Reply reply) {
        return reply instanceof Reply.Found(Tracked found) ? Optional.of(found) : Optional.empty();
    }

    /**
     * What a write should name in place of an id that its shard called {@linkplain Reply.Lost lost}. If the request was
     * refused when it was sent again, that is an id which finds nothing. If nothing can ever lead to a replacement, it is
     * a lost id with no key, which a shard refuses for good.
     */
    public CompletableFuture<TransactionId> replacement(TransactionId id) {
        return locate(id).thenApply(reply -> {
            int shard = isReachable(id) ? id.shard() : 0;
            if (!isDeadEnd(id, reply)) {
                return successor(id, reply)
                        .orElseGet(() -> new TransactionId(shard, TransactionId.UNREACHED_POSITION, id.stamp()));
            }
            return new TransactionId(shard, TransactionId.UNREACHED_POSITION - 1, id.stamp());
        });
    }

    /** The transaction that an id leads to, or nothing if it never will. It fails while that is yet to be seen. */
    public CompletableFuture<Optional<TransactionId>> successor(TransactionId id) {
        return locate(id).thenApply(reply -> successor(id, reply));
    }

    private static Optional<TransactionId> successor(TransactionId id, Reply located) {
        if (located instanceof Reply.Found(Tracked found)) return Optional.of(found.recorded().id());
        if (located instanceof Reply.Refused || isDeadEnd(id, located)) return Optional.empty();
        throw Unavailable.ofLostId();
    }

    private static boolean isDeadEnd(TransactionId id, Reply located) {
        return id.keyPrefix() == KeyHash.NO_PREFIX ? !(located instanceof Reply.Found) : located.equals(DEAD_END);
    }

    /** Whether the gateway's map has the shard that an id names. If not, it was lost too, or else the map is out of date. */
    public boolean isReachable(TransactionId id) {
        return id.shard() < calls.shards();
    }

    /** While the other shards cannot say whether the id's shard exists, that shard may still answer for itself. */
    private CompletableFuture<Reply> locate(TransactionId id) {
        return locate(id, EveryShard.includes(calls, id.shard()).exceptionally(_ -> true).thenCompose(
                exists -> exists ? calls.read(id.shard(), new Query.Find(id)) : completedFuture(Reply.ABSENT)));
    }

    /** @param found the reply of the shard that the id names */
    private CompletableFuture<Reply> locate(TransactionId id, CompletableFuture<Reply> found) {
        if (id.keyPrefix() == KeyHash.NO_PREFIX) return found;
        return found.thenCompose(reply -> reply instanceof Reply.Absent ? byKey(id) : completedFuture(reply));
    }

    private CompletableFuture<Reply> byKey(TransactionId id) {
        Query query = new Query.ReservationOf(id.keyPrefix());
        return calls.atOwner(KeyHash.slotOf(id.keyPrefix()), shard -> calls.read(shard, query))
                .thenCompose(reply -> {
                    if (reply instanceof Reply.Absent && id.ageMicrosAt(calls.clock()) > longestResendMicros)
                        return completedFuture(DEAD_END);
                    if (!(reply instanceof Reply.FoundReservation found)) return completedFuture(reply);
                    return Math.abs(id.ageMicrosAt(found.reservation().time())) > longestResendMicros
                            ? completedFuture(DEAD_END)
                            : calls.read(found.reservation().shard(),
                                    new Query.FindKey(found.key(), found.reservation().time()));
                });
    }
}
