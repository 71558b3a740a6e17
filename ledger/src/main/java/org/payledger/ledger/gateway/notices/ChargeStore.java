package org.payledger.ledger.gateway.notices;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Where a processor's adapter keeps a file for each charge, from cluster version 6. */
public record ChargeStore(Calls calls) {
    /** What came of saving a file. */
    public enum Saving {
        /** It was not saved, since it has changed or been lost since it was read. */
        OVERTAKEN,
        /** Its notices have yet to be delivered. */
        SAVED,
        /** Its notices were applied in the same commit. */
        APPLIED
    }

    public CompletableFuture<Reply.Filed> indexRow(int shard, String charge) {
        return calls.read(shard, new Query.ChargeIndex(charge)).thenApply(Reply.Filed.class::cast);
    }

    /** Empty if a restore or a forced quorum has lost the payment. */
    public CompletableFuture<Optional<Reply.Filed>> file(TransactionId payment, String charge) {
        return EveryShard.includes(calls, payment.shard())
                .thenCompose(exists -> exists
                        ? calls.read(payment.shard(), new Query.ChargeFile(payment, charge))
                        : completedFuture(new Reply.Lost()))
                .thenApply(reply -> reply instanceof Reply.Lost ? Optional.empty() : Optional.of((Reply.Filed) reply));
    }

    public CompletableFuture<Saving> save(TransactionId payment, String charge, long expectedVersion, byte[] file,
            List<Notice> notices) {
        boolean carries = !notices.isEmpty() && notices.size() <= Command.FileCharge.MOST_NOTICES;
        var command = new Command.FileCharge(payment, charge, expectedVersion, file, carries ? notices : List.of());
        return calls.start(payment.shard(), command).thenApply(reply -> switch (reply) {
            case Reply.Ok _ -> carries ? Saving.APPLIED : Saving.SAVED;
            case Reply.Kept _ -> Saving.SAVED;
            default -> Saving.OVERTAKEN;
        });
    }
}
