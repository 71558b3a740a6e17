package org.payledger.ledger.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;

/** Reads every page of a timeline. */
public final class WholeTimeline {
    private WholeTimeline() {}

    public static CompletableFuture<List<Recorded>> of(Gateway gateway, TransactionId id) {
        return rest(gateway, id, null, new ArrayList<>());
    }

    private static CompletableFuture<List<Recorded>> rest(Gateway gateway, TransactionId id, @Nullable String cursor,
            List<Recorded> rows) {
        return gateway.timeline(id, cursor, 100).thenCompose(found -> {
            Page<Recorded> page = found.orElseThrow();
            rows.addAll(page.data());
            return page.nextCursor() == null
                    ? CompletableFuture.completedFuture(rows)
                    : rest(gateway, id, page.nextCursor(), rows);
        });
    }
}
