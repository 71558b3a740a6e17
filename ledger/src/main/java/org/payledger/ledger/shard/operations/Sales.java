package org.payledger.ledger.shard.operations;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.Debit;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.accounts.Posting;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.payments.EarlyNotices;
import org.payledger.ledger.shard.payments.Payments;

/** Makes the payments that have a processor, splits, a reference or flags. Those from a customer to one merchant take a shorter path. */
final class Sales {
    private final Journal journal;
    private final Postings postings;
    private final Holds holds;
    private final Payments payments;
    private final EarlyNotices early;

    Sales(Journal journal, Postings postings, Holds holds, Payments payments, EarlyNotices early) {
        this.early = early;
        this.journal = journal;
        this.postings = postings;
        this.holds = holds;
        this.payments = payments;
    }

    /** @param disputed whether a dispute waits, so that the payment must also be able to post to {@code disputes:} */
    Reply sell(Operation.Sale operation, KeyHash key, boolean disputed, List<Evidence> evidence) {
        PaymentTerms terms = PaymentTerms.of(operation);
        Reply obstacle = unusable(terms, disputed, evidence);
        if (obstacle == null)
            obstacle = unfunded(terms, terms.processor() == null, key, List.of(), evidence);
        return obstacle != null ? obstacle : new Reply.Posted(post(terms, operation.metadata(), null, null), false);
    }

    /** A card's hold reserves nothing, so it only checks its accounts. */
    Reply authorize(Operation.Hold operation, List<Evidence> evidence) {
        Reply obstacle = unusable(new PaymentTerms(operation.processor(), orNull(operation.customer()),
                List.of(new Split(operation.merchant(), operation.amount(), 0)), false, operation.currency()), false,
                evidence);
        return obstacle != null ? obstacle : new Reply.Posted(holds.place(operation), false);
    }

    Reply capture(Recorded hold, Operation.Capture operation, KeyHash key, boolean disputed, List<Evidence> evidence) {
        Cause.Hold held = (Cause.Hold) hold.cause();
        PaymentTerms terms = new PaymentTerms(held.processor(), orNull(held.customer()),
                Objects.requireNonNullElse(operation.splits(),
                        List.of(new Split(held.merchant(), operation.amount(), operation.fee()))),
                operation.splits() != null, held.currency(), operation.flags());
        List<Notice> waiting = holds.notices.of(hold);
        Reply obstacle = unusable(terms, disputed || waiting.stream().anyMatch(Notice::isDispute), evidence);
        if (obstacle == null && terms.keepsFee()) obstacle = unfunded(terms, false, key, waiting, evidence);
        if (obstacle != null) return obstacle;
        boolean inherits = held.processor() != null || held.metadata().reference() != null;
        Recorded payment = post(terms, inherits ? operation.metadata().orElse(held.metadata()) : operation.metadata(),
                hold,
                inherits ? operation.metadata() : null);
        holds.end(hold, new Sequel.Captured(payment.id()));
        payments.applyEarly(payment, holds.notices.take(hold));
        return new Reply.Posted(payment, false);
    }

    /**
     * The notices that wait for a payment are applied in the same command, which can fetch nothing more. If it keeps its fee they
     * may take more than it brings, so each merchant must first have the difference here, or borrow it.
     */
    private @Nullable Reply unfunded(PaymentTerms terms, boolean byPayer, KeyHash key, List<Notice> onHold,
            List<Evidence> evidence) {
        Posting debits = postings.begin();
        if (byPayer) debits.add(terms.payer(), terms.currency(), -terms.amount());
        if (terms.keepsFee())
            early.fundsNeeded(terms, key, onHold)
                    .forEach(leg -> debits.add(leg.account(), leg.currency(), -leg.amount()));
        return postings.unfunded(debits,
                account -> account.kind == AccountKind.MERCHANT ? Debit.FORCED : Debit.VOLUNTARY,
                evidence);
    }

    private @Nullable Reply unusable(PaymentTerms terms, boolean disputed, List<Evidence> evidence) {
        // Only its processor confirms a card payment.
        if (terms.isConfirmed() && terms.processor() != null)
            return Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, terms.payer());
        String currency = terms.currency();
        Posting accounts = postings.begin();
        List<AccountKind> kinds = new ArrayList<>();
        if (terms.customer() != null) {
            accounts.add(terms.customer(), currency, 0);
            kinds.add(AccountKind.CUSTOMER);
        }
        for (Split split : terms.splits()) {
            accounts.add(split.merchant(), currency, 0);
            kinds.add(AccountKind.MERCHANT);
        }
        accounts.add(Accounts.fees(currency), currency, 0);
        if (terms.processor() != null) accounts.add(terms.payer(), currency, 0);
        if (disputed) accounts.add(Accounts.disputes(currency), currency, 0);
        return postings.unusable(accounts, kinds, evidence);
    }

    private Recorded post(PaymentTerms terms, Metadata metadata, @Nullable Recorded hold, @Nullable Metadata asked) {
        List<Leg> legs = new ArrayList<>(terms.legs(terms.shares(PaymentTotals.NONE)));
        if (terms.processor() != null && terms.customer() != null)
            legs.add(new Leg(terms.customer(), terms.currency(), 0));
        Recorded payment = postings.post(new Cause.Payment(metadata, hold == null ? null : journal.earlier(hold),
                terms.processor(),
                terms.itemized() ? terms.splits().stream().map(Split::fee).toList() : null, asked, terms.flags()),
                legs);
        if (terms.isConfirmed()) payments.confirm(payment.position());
        return payment;
    }

    private static @Nullable String orNull(String customer) {
        return customer.isEmpty() ? null : customer;
    }
}
