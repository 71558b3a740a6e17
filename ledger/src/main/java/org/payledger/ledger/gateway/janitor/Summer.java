package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Has a shard keep its journal's sums, a page at a time, so that a trial balance need read little. */
final class Summer {
    private final Calls calls;
    private final int shard;
    private long lastPosition;
    /** How far the journal was when it last had nothing worth keeping, or null before the first look. */
    private @Nullable Long idleAt;

    Summer(Calls calls, int shard) {
        this.calls = calls;
        this.shard = shard;
    }

    /** Says how far the journal is, from cluster version 6. */
    void saw(long position) {
        lastPosition = position;
    }

    /** A forced quorum may have lost the sums that were kept. */
    void lookAgain() {
        idleAt = null;
    }

    /** Returns whether there is more to do. */
    CompletableFuture<Boolean> step() {
        if (lastPosition == 0 || (idleAt != null && Math.abs(lastPosition - idleAt) < Query.Summing.WORTH_KEEPING)) {
            return completedFuture(false);
        }
        long since = calls.clock();
        return calls.read(shard, new Query.Summing(0, null)).thenCompose(reply -> {
            if (!(reply instanceof Reply.Summed summed)) return completedFuture(false);
            CompletableFuture<Reply> kept = summed.worthKeeping()
                    ? calls.write(shard,
                            new Command.Dated(since, new Command.KeepTurnover(summed.turnover(), summed.charges())))
                    : completedFuture(Reply.OK);
            return kept.thenApply(done -> {
                if (summed.whole() && done instanceof Reply.Ok) idleAt = summed.turnover().position();
                return !summed.whole();
            });
        });
    }
}
