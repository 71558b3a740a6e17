package org.payledger.ledger.shard.payments;

import static org.payledger.ledger.shard.journal.PaymentPart.NO_CHARGE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.tracking.Pairing;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.Debit;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentPart.Request;
import org.payledger.ledger.shard.state.Header;

/**
 * How releases up to 0.3.0 applied facts and refunds. It replays their log entries, and translates what they stored
 * for {@link Payments}. What it does to the rows must never change.
 */
public final class OldPayments {
    private final Header header;
    private final Journal journal;
    private final Postings postings;
    private final Cases cases;
    private final OverduePayments overdue;

    public OldPayments(Header header, Journal journal, Postings postings, Cases cases, OverduePayments overdue) {
        this.header = header;
        this.journal = journal;
        this.postings = postings;
        this.cases = cases;
        this.overdue = overdue;
    }

    Reply apply(Tracked payment, Fact fact, List<Evidence> evidence) {
        if (fact.fits(payment.recorded())) return join(payment, fact.plain(), evidence);
        cases.misfit(payment.recorded(), fact.describe());
        Reply reply = fact.type().isPayment() ? join(payment, fact.plain(), evidence) : Reply.OK;
        return reply instanceof Reply.Ok ? new Reply.Contradicted() : reply;
    }

    Reply refund(Tracked payment, String id, Operation.Refund operation, List<Evidence> evidence) {
        Fact fact = new Fact(Fact.Type.REFUND_SUCCEEDED, id, operation.amount());
        PaymentTerms terms = PaymentTerms.of(payment.recorded());
        Facts facts = payment.known().facts();
        Fact known = facts.partOf(fact);
        if (known != null && (!known.equals(fact) || requested(payment).contains(id))) {
            return Reply.Refused.of(Refusal.Reason.REFUND_EXISTS);
        }
        Facts counted = payment.facts();
        if (known == null && counted.parts().size() >= Operation.Refund.MAX_PER_PAYMENT) {
            return Reply.Refused.of(Refusal.Reason.TOO_MANY_REFUNDS);
        }
        if (known == null
                && (facts.status() == Facts.Status.FAILED || operation.amount() > terms.amount() - counted.claimed())) {
            return Reply.Refused.of(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        }
        Pairing pairing = operation.refund().isEmpty() && known == null && header.ageing.timed()
                ? payment.pairing().request(id)
                : payment.pairing();
        return advance(payment, facts.join(fact), pairing,
                account -> terms.splitOf(account.id()) < 0 ? Debit.FORCED : Debit.REFUND,
                earlier -> new Cause.Refund(earlier, id, operation.amount(), operation.metadata()), evidence);
    }

    /** A payment's refunds and disputes in today's form. They add up to the money that it has now. */
    List<PaymentPart> parts(Tracked payment) {
        Facts reported = payment.known().facts();
        Set<String> requested = requested(payment);
        Set<String> madeUp = payment.pairing().arrivals().stream().filter(Pairing.Arrival::requested)
                .map(Pairing.Arrival::refund).collect(Collectors.toSet());
        Map<String, String> noticeOf = payment.pairing().pairs(reported);
        Set<String> standIns = new HashSet<>(noticeOf.values());
        Set<Long> awaited = reported.parts().stream()
                .filter(part -> part.type().isRefund() && madeUp.contains(part.id())
                        && !noticeOf.containsKey(part.id()))
                .map(Fact::amount).collect(Collectors.toSet());
        List<PaymentPart> parts = new ArrayList<>();
        for (Fact part : reported.parts()) {
            String id = part.id();
            long amount = part.amount();
            boolean varied = cases.isListed(payment.recorded(), PaymentCase.oldAmountsDiffer(part));
            if (part.type().isDispute()) {
                PaymentPart.Dispute dispute = PaymentPart.Dispute.of(NO_CHARGE, part, 0, 0, null);
                parts.add(new PaymentPart.Dispute(NO_CHARGE, part, varied, 0, dispute.lostAt(), dispute.wonAt(), null,
                        null,
                        null, null));
            } else if (!madeUp.contains(id)) {
                boolean asked = requested.contains(id);
                parts.add(new PaymentPart.Refund(id, NO_CHARGE, asked ? Request.NAMED : Request.NONE,
                        asked ? amount : 0, amount, 0, part.type() == Fact.Type.REFUND_FAILED, varied,
                        PaymentPart.Alias.NONE, true, awaited.contains(amount) && !standIns.contains(id), null, null,
                        null));
            } else if (!requested.contains(noticeOf.get(id))) {
                // A stand-in that a caller has since asked for by its id is no longer free, so its pair is left out.
                parts.add(new PaymentPart.Refund(id, NO_CHARGE, Request.MADE_UP, amount, 0, 0, false, false,
                        PaymentPart.Alias.NONE, true, false, null, null, null));
            }
        }
        return parts;
    }

    private Reply join(Tracked payment, Fact fact, List<Evidence> evidence) {
        Facts reported = payment.known().facts();
        Facts joined = reported.join(fact);
        Pairing pairing = payment.pairing().notice(fact, reported);
        review(payment.recorded(), reported, fact, pairing.resolve(joined));
        Reply reply = joined.equals(reported) && pairing.equals(payment.pairing())
                ? Reply.OK
                : advance(payment, joined, pairing, Postings.FORCED, earlier -> new Cause.Notification(earlier, fact),
                        evidence);
        return reply instanceof Reply.Posted ? Reply.OK : reply;
    }

    private void review(Recorded payment, Facts before, Fact fact, Facts after) {
        Facts.Status alone = fact.type() == Fact.Type.PAYMENT_FAILED ? Facts.Status.FAILED : Facts.Status.SUCCEEDED;
        if (before.status() != Facts.Status.PENDING && before.status() != alone) {
            cases.raise(payment, PaymentCase.FAILED_AND_SUCCEEDED);
        }
        if (fact.type().isPayment()) return;
        Fact known = before.partOf(fact);
        if (known != null && known.amount() != fact.amount()) cases.raise(payment, PaymentCase.oldAmountsDiffer(fact));
        if (after.claimed() > PaymentTerms.of(payment).amount()) cases.raise(payment, PaymentCase.OLD_EXCESS);
    }

    private Set<String> requested(Tracked payment) {
        Set<String> ids = new HashSet<>();
        for (Recorded later : journal.timeline(payment.recorded())) {
            if (later.cause() instanceof Cause.Refund asked) ids.add(asked.refund());
        }
        return ids;
    }

    private Reply advance(Tracked payment, Facts reported, Pairing pairing, Function<Account, Debit> debits,
            Function<Cause.Earlier, Cause> cause, List<Evidence> evidence) {
        Recorded first = payment.recorded();
        List<Leg> legs = PaymentTerms.of(first).change(payment.facts().totals(), pairing.resolve(reported).totals());
        Reply obstacle = postings.obstacle(legs, debits, evidence);
        if (obstacle != null) return obstacle;
        Recorded recorded = postings.post(cause.apply(journal.earlier(first)), legs);
        List<Long> later = new ArrayList<>(payment.known().later());
        later.add(recorded.position() - first.position());
        Sequel.Known known = new Sequel.Known(reported, later);
        journal.setSequel(first, pairing.arrivals().isEmpty() ? known : new Sequel.Paired(known, pairing));
        if (payment.sequel() == null) overdue.heardOf(first.position());
        return new Reply.Posted(recorded, false);
    }
}
