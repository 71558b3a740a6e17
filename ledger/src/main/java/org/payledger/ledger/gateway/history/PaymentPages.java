package org.payledger.ledger.gateway.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Looks up a page of payments as they are now. It ends early once it has many refunds and disputes. */
public final class PaymentPages {
    /** A payment with more than this is only weighed at first, and read if the page has room for it. */
    private static final int FEW_PARTS = 16;
    private static final int FULL_PAGE_PARTS = 10_000;

    private final Calls calls;

    public PaymentPages(Calls calls) {
        this.calls = calls;
    }

    public CompletableFuture<Page<Tracked>> track(Page<Recorded> page, Function<Recorded, String> cursorAfter) {
        List<Recorded> payments = page.data();
        return Futures
                .all(payments,
                        payment -> Patience.read(calls, payment.shard(), new Query.FindSmall(payment.id(), FEW_PARTS)))
                .thenCompose(replies -> {
                    int count = fitting(replies);
                    String cursor = count == payments.size()
                            ? page.nextCursor()
                            : cursorAfter.apply(payments.get(count - 1));
                    return Futures
                            .all(IntStream.range(0, count).boxed().toList(),
                                    i -> whole(payments.get(i), replies.get(i)))
                            .thenApply(tracked -> new Page<>(tracked, cursor));
                });
    }

    private static int fitting(List<Reply> replies) {
        int count = 0;
        for (int parts = 0; count < replies.size() && parts < FULL_PAGE_PARTS; count++) {
            if (replies.get(count) instanceof Reply.Large large) parts += large.parts();
        }
        return count;
    }

    private CompletableFuture<Tracked> whole(Recorded payment, Reply first) {
        return (first instanceof Reply.Large
                ? Patience.read(calls, payment.shard(), new Query.Find(payment.id()))
                : completedFuture(first))
                .thenApply(reply -> {
                    if (reply instanceof Reply.Found(Tracked found)) return found;
                    throw Unavailable.outdated();
                });
    }
}
