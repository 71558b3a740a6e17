package org.payledger.ledger.gateway.legacy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.UntracedKeys;

/** Looks for {@link UntracedKeys} at the start of a shard's journal. Its own register is set last, so it may die at any step. */
record UntracedKeySearch(Gateway gateway, int shard) {
    private static final int RECORDS_PER_PAGE = 1000;

    /** @param expiredBefore the reservations of later payments were still there for the backfill */
    CompletableFuture<?> run(long expiredBefore) {
        return find(expiredBefore).thenCompose(found -> !found
                ? tell(shard, false)
                : gateway.statuses()
                        .thenCompose(all -> Futures.all(
                                IntStream.range(0, all.size()).filter(other -> other != shard).boxed().toList(),
                                other -> tell(other, true)))
                        .thenCompose(_ -> tell(shard, true)));
    }

    /** A record with a key's prefix shows that release 0.4.0 had come. */
    private CompletableFuture<Boolean> find(long expiredBefore) {
        boolean[] found = {false};
        return Futures.loop("", cursor -> gateway.feed(shard, null, cursor.isEmpty() ? null : cursor, RECORDS_PER_PAGE)
                .thenApply(page -> {
                    for (Recorded record : page.data()) {
                        if (record.time() >= expiredBefore || record.id().keyPrefix() != KeyHash.NO_PREFIX)
                            return Optional.empty();
                        found[0] |= record.cause() instanceof Cause.Payment;
                    }
                    return found[0] || page.data().isEmpty()
                            ? Optional.empty()
                            : Optional.ofNullable(page.nextCursor());
                })).thenApply(_ -> found[0]);
    }

    private CompletableFuture<Boolean> tell(int other, boolean exist) {
        return gateway.register(other, UntracedKeys.REGISTER)
                .thenCompose(old -> UntracedKeys.exist(old) || (!exist && old.version() > 0)
                        ? completedFuture(true)
                        : gateway.calls.write(other, UntracedKeys.set(old, exist))
                                .thenCompose(_ -> tell(other, exist)));
    }
}
