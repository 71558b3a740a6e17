package org.payledger.tools.bench;

import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.payledger.tools.cli.Progress;

/** Sends one request for each of some accounts from one loop, a fixed number at a time. */
final class Sweep {
    interface Visit {
        void visit(Sender sender, int account, Runnable done);
    }

    private final Sender sender;
    private final PrimitiveIterator.OfInt accounts;
    private final Visit visit;
    private final Progress count;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private int lanes;

    Sweep(Sender sender, PrimitiveIterator.OfInt accounts, Visit visit, Progress count) {
        this.sender = sender;
        this.accounts = accounts;
        this.visit = visit;
        this.count = count;
    }

    CompletableFuture<?> start(Executor loop, int atOnce) {
        loop.execute(() -> {
            lanes = atOnce;
            for (int i = 0; i < atOnce; i++) {
                next();
            }
        });
        return finished;
    }

    private void next() {
        if (accounts.hasNext()) {
            visit.visit(sender, accounts.nextInt(), () -> {
                count.add(1);
                next();
            });
        } else if (--lanes == 0) {
            finished.complete(true);
        }
    }
}
