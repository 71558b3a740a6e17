package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Pairing;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.Tracked;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Aid;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;

/** A payment's life after it is made: each new fact is joined, and the difference that it makes is posted. */
final class Payments {
    private final Header header;
    private final Journal journal;
    private final Postings postings;
    private final Anomalies anomalies;

    Payments(Header header, Journal journal, Postings postings, Anomalies anomalies) {
        this.header = header;
        this.journal = journal;
        this.postings = postings;
        this.anomalies = anomalies;
    }

    Reply notify(TransactionId id, Fact fact, List<Aid> aids) {
        Tracked payment = find(id);
        if (payment == null && journal.hasLost(id)) return new Reply.Lost();
        return payment == null ? anomalies.unknownPayment(id, fact) : apply(payment, fact, aids);
    }

    /** A refund or dispute of some other money moves none. That the payment was collected is true in any case. */
    Reply apply(Tracked payment, Fact fact, List<Aid> aids) {
        if (fact.fits(payment.recorded())) return join(payment, fact.plain(), aids);
        anomalies.misfit(payment.recorded(), fact);
        Reply reply = fact.type().isPayment() ? join(payment, fact.plain(), aids) : Reply.OK;
        return reply instanceof Reply.Ok ? new Reply.Contradicted() : reply;
    }

    private Reply join(Tracked payment, Fact fact, List<Aid> aids) {
        Facts reported = payment.known().facts();
        Facts joined = reported.join(fact);
        Pairing pairing = payment.pairing().notice(fact, reported);
        anomalies.review(payment.recorded(), reported, fact, pairing.resolve(joined));
        Reply reply = joined.equals(reported) && pairing.equals(payment.pairing())
                ? Reply.OK
                : advance(payment, joined, pairing, Postings.FORCED, earlier -> new Cause.Notification(earlier, fact),
                        aids);
        return reply instanceof Reply.Posted ? Reply.OK : reply;
    }

    /** Unlike a fact, this may be refused: it must fit the payment and the merchant's funds. */
    Reply refund(Order.Refund order, Command.Execute command) {
        Tracked payment = find(order.payment());
        if (payment == null) return Reply.Refused.of(Refusal.Reason.PAYMENT_NOT_FOUND);
        String id = order.refund().isEmpty() ? madeUpId(command.key().digest(), command.claimTime()) : order.refund();
        Fact fact = new Fact(Fact.Type.REFUND_SUCCEEDED, id, order.amount());
        PaymentTerms terms = PaymentTerms.of(payment.recorded());
        Facts facts = payment.known().facts();
        Fact known = facts.partOf(fact);
        // The processor's notice of a refund may come before the request for it.
        if (known != null && (!known.equals(fact) || wasRequested(payment, id))) {
            return Reply.Refused.of(Refusal.Reason.REFUND_EXISTS);
        }
        Facts counted = payment.facts();
        if (known == null && counted.parts().size() >= Order.Refund.MAX_PER_PAYMENT) {
            return Reply.Refused.of(Refusal.Reason.TOO_MANY_REFUNDS);
        }
        if (known == null
                && (facts.status() == Facts.Status.FAILED || order.amount() > terms.amount() - counted.claimed())) {
            return Reply.Refused.of(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        }
        Pairing pairing = order.refund().isEmpty() && known == null && header.ageing.timed()
                ? payment.pairing().request(id)
                : payment.pairing();
        return advance(payment, facts.join(fact), pairing, account -> !account.equals(terms.merchant()),
                earlier -> new Cause.Refund(earlier, id, order.amount(), order.metadata()), command.aids());
    }

    static String madeUpId(Digest key, long claimTime) {
        return "re_" + HexFormat.of().toHexDigits(key.high()) + HexFormat.of().toHexDigits(key.low() ^ claimTime);
    }

    private boolean wasRequested(Tracked payment, String refund) {
        return journal.timeline(payment.recorded()).stream()
                .anyMatch(later -> later.cause() instanceof Cause.Refund asked && asked.refund().equals(refund));
    }

    private Reply advance(Tracked payment, Facts reported, Pairing pairing, Predicate<String> forced,
            Function<Cause.Earlier, Cause> cause, List<Aid> aids) {
        Recorded first = payment.recorded();
        PaymentTerms terms = PaymentTerms.of(first);
        PaymentTerms.Shares before = terms.shares(payment.facts());
        PaymentTerms.Shares after = terms.shares(pairing.resolve(reported));
        List<Leg> legs = after.equals(before)
                ? List.of()
                : terms.legs(after.minus(before)).stream().filter(leg -> leg.amount() != 0).toList();
        Reply obstacle = postings.obstacle(legs, forced, aids);
        if (obstacle != null) return obstacle;
        Recorded recorded = postings.post(cause.apply(journal.earlier(first)), legs);
        List<Long> later = new ArrayList<>(payment.known().later());
        later.add(recorded.position() - first.position());
        Sequel.Known known = new Sequel.Known(reported, later);
        journal.setSequel(first, pairing.arrivals().isEmpty() ? known : new Sequel.Paired(known, pairing));
        if (payment.sequel() == null) anomalies.noLongerPending(first);
        return new Reply.Posted(recorded, false);
    }

    private @Nullable Tracked find(TransactionId id) {
        Recorded recorded = journal.find(id);
        return recorded != null && recorded.cause() instanceof Cause.Payment ? journal.track(recorded) : null;
    }
}
