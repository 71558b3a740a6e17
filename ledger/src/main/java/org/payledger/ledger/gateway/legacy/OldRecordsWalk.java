package org.payledger.ledger.gateway.legacy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.model.tracking.RefundIds;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Command.IndexOldRecords.Row;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Goes through a shard's records from before cluster version 7, a page at a time. It has the shard index their refunds, voids
 * and expiries, and list the refunds that may have been taken twice.
 */
public record OldRecordsWalk(Gateway gateway, int shard, ChargeAdapter charges) {
    private static final int PAYMENTS_AT_ONCE = 16;

    /** Returns whether there may be more to do. */
    public CompletableFuture<Boolean> step() {
        long since = gateway.calls.clock();
        return gateway.calls.read(shard, new Query.UnindexedRecords()).thenCompose(reply -> {
            if (!(reply instanceof Reply.Unindexed(long after, List<Recorded> page))) return completedFuture(false);
            List<Row> rows = new ArrayList<>();
            Set<TransactionId> refunded = new LinkedHashSet<>();
            long upTo = Long.MAX_VALUE;
            for (Recorded next : page) {
                List<Row> more = rowsOf(next);
                if (rows.size() + more.size() > Command.IndexOldRecords.MOST) break;
                rows.addAll(more);
                if (next.cause() instanceof Cause.Refund request) refunded.add(next.resolve(request.payment()));
                if (next.cause() instanceof Cause.Reported(Cause.Earlier payment, Notice.Refund refund, _, _)
                        && (refund.charge().amount() == 0 || refund.charge().captured() < refund.charge().amount())
                        && !refund.charge().hasOwnFormat())
                    refunded.add(next.resolve(payment));
                upTo = next.position();
            }
            Command index = new Command.Dated(since, new Command.IndexOldRecords(rows, after, upTo));
            return review(List.copyOf(refunded)).thenCompose(_ -> gateway.calls.write(shard, index))
                    .thenApply(done -> done instanceof Reply.Ok);
        }).exceptionallyCompose(failure -> Unavailable.isOfArchive(failure)
                ? gateway.calls.write(shard, new Command.PassOverOldRecords()).thenApply(_ -> false)
                : CompletableFuture.failedFuture(failure));
    }

    private static List<Row> rowsOf(Recorded old) {
        String reference = old.cause().reference();
        if (old.cause() instanceof Cause.HoldEnd && reference != null)
            return List.of(new Row(SearchBy.REFERENCE, reference, old.time(), old.position()));
        // A notice that had waited has the time of its payment.
        if (old.cause() instanceof Cause.Reported(Cause.Earlier payment, Notice notice, _, _) && payment.micros() == 0
                && (notice instanceof Notice.Processing || notice instanceof Notice.Failed)) {
            return Stream.ofNullable(Notice.chargeOf(notice)).filter(charge -> !charge.id().isEmpty())
                    .map(charge -> new Row(SearchBy.CHARGE, charge.id(), old.time(),
                            old.position() - payment.positions()))
                    .toList();
        }
        return RefundIds.in(old.cause()).stream()
                .flatMap(refund -> refund.ids().stream().map(id -> new Row(SearchBy.REFUND, id,
                        old.time() - refund.payment().micros(), old.position() - refund.payment().positions())))
                .toList();
    }

    /** Each may be large, or in the archive, so only a few are read at once. */
    private CompletableFuture<Boolean> review(List<TransactionId> payments) {
        return Futures.loop(0, from -> {
            int to = Math.min(payments.size(), from + PAYMENTS_AT_ONCE);
            return Futures.all(payments.subList(from, to), this::review)
                    .thenApply(_ -> to < payments.size() ? Optional.of(to) : Optional.empty());
        });
    }

    /** A command would bring an evicted payment back, so it is sent only for a request that waits, or a refund of the rest. */
    private CompletableFuture<Reply> review(TransactionId payment) {
        return gateway.find(payment).thenCompose(found -> found
                .filter(one -> isInDoubt(one.view()))
                .map(one -> review(payment, one)).orElse(completedFuture(Reply.OK)));
    }

    /** If the adapter cannot tell, the refund is listed. */
    private CompletableFuture<Reply> review(TransactionId payment, Tracked found) {
        return charges.tellOfRelease(gateway, found).handle((_, _) -> new Command.ReviewRefunds(payment))
                .thenCompose(command -> gateway.calls.writeUntilDone(shard, command));
    }

    private static boolean isInDoubt(PaymentView view) {
        Charge charge = view.charge();
        return charge != null && view.lines().stream()
                .anyMatch(line -> line.isWaiting() || line.fact().amount() == charge.amount() - charge.captured());
    }
}
