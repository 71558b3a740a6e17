package org.payledger.ledger.shard.operations;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Rank;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.protocol.flat.PaymentOperation;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.accounts.AccountRecovery;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.accounts.Posting;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.payments.EarlyNotices;
import org.payledger.ledger.shard.payments.Payments;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Recovery;
import org.payledger.ledger.shard.state.ResendingGate;
import org.payledger.ledger.shard.state.RuleVersion;

/** What each kind of operation does. An operation either posts, or is refused, or says what it lacks. */
public final class Operations {
    private static final List<AccountKind> PAYMENT_KINDS = List.of(AccountKind.CUSTOMER, AccountKind.MERCHANT);
    private static final int PAYMENT_LEGS = 3;
    private static final Cause OPENING = new Cause.Opening();
    private static final Reply CREATED = new Reply.Created(false);

    private final Header header;
    private final AccountBook book;
    private final Journal journal;
    private final Postings postings;
    private final Holds holds;
    private final Payments payments;
    private final Sales sales;
    private final OwnedSlots ownedSlots;
    private final Recovery recovery;
    private final ResendingGate resending;
    /** The currency that was last used, and the ids of two of its accounts in UTF-8. */
    private @Nullable String latestCurrency;
    private byte[] fees = {};
    private byte[] funding = {};

    public Operations(Header header, AccountBook book, Journal journal, Postings postings, Holds holds,
            Payments payments,
            OwnedSlots ownedSlots, Recovery recovery, ResendingGate resending, EarlyNotices early) {
        this.resending = resending;
        this.ownedSlots = ownedSlots;
        this.recovery = recovery;
        this.header = header;
        this.book = book;
        this.journal = journal;
        this.postings = postings;
        this.holds = holds;
        this.payments = payments;
        sales = new Sales(journal, postings, holds, payments, early);
    }

    /** @param disputed whether a dispute waits, so that a payment must also be able to post to {@code disputes:} */
    Reply execute(KeyedCommand command, long reservationTime, boolean disputed) {
        if (!command.pays) {
            Operation operation = Objects.requireNonNull(command.other);
            if (resending.needsAmount(operation)) return new Reply.PutOff(null);
            return resending.unlessPremature(execute(operation, command, reservationTime, disputed));
        }
        Reply obstacle = pay(command.payment, null, disputed, command.evidence);
        if (obstacle != null) return resending.unlessPremature(obstacle);
        // The sender takes the id to have its key's prefix, which earlier releases' rules do not give it.
        return header.follows(RuleVersion.V0_4)
                ? new Reply.Paid(journal.lastPosition(), header.clock)
                : new Reply.Posted(journal.last(), false);
    }

    private Reply execute(Operation other, KeyedCommand command, long reservationTime, boolean disputed) {
        List<Evidence> evidence = command.evidence;
        Rank rank = new Rank(reservationTime, command.keyLow);
        return switch (other) {
            case Operation.Payment _ -> throw new IllegalStateException("a payment is read in place");
            case Operation.Sale operation -> sales.sell(operation, command.key(), disputed, evidence);
            case Operation.Transfer operation -> transfer(operation, rank, evidence);
            case Operation.Legs operation ->
                post(_ -> new Cause.Legs(operation.metadata()), operation.legs(), null, rank, evidence);
            case Operation.Hold operation ->
                operation.processor() == null ? hold(operation, evidence) : sales.authorize(operation, evidence);
            case Operation.Capture operation ->
                holds.whileOpen(operation.hold(), hold -> capture(hold, operation, command.key(), disputed, evidence));
            case Operation.Release operation -> holds.whileOpen(operation.hold(),
                    hold -> new Reply.Posted(holds.release(hold, false), false));
            case Operation.Refund operation -> payments.refund(operation, command.key(), reservationTime, evidence);
            case Operation.Update operation ->
                atHome(operation.account(), reservationTime, home -> update(home, operation));
            case Operation.SetTerms operation ->
                atHome(operation.account(), reservationTime, home -> setTerms(home, operation));
            case Operation.Reversal operation -> reverse(operation, rank, evidence);
        };
    }

    /** On the account's home. */
    public Reply create(AccountDefinition definition, List<Evidence> evidence) {
        Account existing = book.find(definition.id());
        boolean isAwaited = existing != null && header.follows(RuleVersion.V0_5)
                && AccountRecovery.awaits(existing, definition);
        if (existing != null && !isAwaited) {
            return book.view(existing, Exact.ZERO).definition().equals(definition)
                    ? new Reply.Created(true)
                    : Reply.Refused.of(Refusal.Reason.ACCOUNT_EXISTS, definition.id());
        }
        long amount = definition.openingBalance();
        if (amount == 0) {
            define(existing, definition);
            return CREATED;
        }
        if (existing != null && header.follows(RuleVersion.V0_6)) {
            Reply instead = unlessUnpaid(existing, definition, evidence);
            if (instead != null) return instead;
        }
        useCurrency(definition.currency());
        Posting legs = postings.begin().add(funding, 0, funding.length, definition.currency(), -amount);
        Reply obstacle = postings.unusable(legs, List.of(), evidence);
        if (obstacle != null) return obstacle;
        Account opened = define(existing, definition);
        postings.post(journal.begin(OPENING), legs.add(opened, amount));
        postings.sales.exclude(opened, amount);
        return CREATED;
    }

    /** An older release may have brought a bare account's opening balance back. Returns null if that is known to be lost. */
    private @Nullable Reply unlessUnpaid(Account bare, AccountDefinition definition, List<Evidence> evidence) {
        for (Evidence item : evidence) {
            if (!(item instanceof Evidence.PaidAtOpening(_, long amount, long time))) continue;
            if (amount == 0) return null;
            if (amount != definition.openingBalance())
                return Reply.Refused.of(Refusal.Reason.ACCOUNT_EXISTS, definition.id());
            AccountRecovery.define(bare, definition, time);
            return new Reply.Created(true);
        }
        return new Reply.Undefined(book.view(bare, Exact.ZERO));
    }

    private Account define(@Nullable Account bare, AccountDefinition definition) {
        if (header.follows(RuleVersion.V0_6)) journal.append(new Cause.Creation(definition));
        return bare == null ? book.createHome(definition) : AccountRecovery.define(bare, definition, header.clock);
    }

    private void useCurrency(String currency) {
        if (currency.equals(latestCurrency)) return;
        fees = Accounts.fees(currency).getBytes(StandardCharsets.UTF_8);
        funding = Accounts.funding(currency).getBytes(StandardCharsets.UTF_8);
        latestCurrency = currency;
    }

    /** Posts a payment and returns null, or returns what stands in its way. */
    private @Nullable Reply pay(PaymentOperation operation, @Nullable Recorded hold, boolean disputed,
            List<Evidence> evidence) {
        String currency = operation.currency;
        useCurrency(currency);
        Posting legs = postings.begin()
                .add(operation.bytes, operation.customerFrom, operation.customerLength, currency, -operation.amount)
                .add(operation.bytes, operation.merchantFrom, operation.merchantLength, currency,
                        operation.amount - operation.fee)
                .add(fees, 0, fees.length, currency, operation.fee);
        legs.line(Cause.Payment.MERCHANT).inHistory = true;
        // Early facts are applied with the payment, whose own credits pay for them; they can lack only an open account.
        if (disputed) legs.add(Accounts.disputes(currency), currency, 0);
        Reply obstacle = postings.unusable(legs, PAYMENT_KINDS, evidence);
        legs.keep(PAYMENT_LEGS);
        if (obstacle == null && hold == null) obstacle = postings.unfunded(legs, Postings.VOLUNTARY, evidence);
        if (obstacle != null) return obstacle;
        if (hold == null && header.follows(RuleVersion.V0_4)) postings.postShort(operation, legs);
        else
            postings.post(journal.begin(operation, hold), legs);
        return null;
    }

    /**
     * Only the home has the status and the terms. A reservation that is older than the home's arrival is sent on too, since it may have been sent on
     * before, while the home was away. So a reservation that has been turned away once never executes, and its key can take another.
     */
    private Reply atHome(String id, long reservationTime, Function<Account, Reply> update) {
        int slot = SlotMap.slotOf(id);
        if (!ownedSlots.owns(slot) || recovery.mayHaveArrivedSince(id, reservationTime))
            return new Reply.Elsewhere(ownedSlots.map().shardOf(slot));
        Account account = book.find(id);
        if (account == null) return Reply.Refused.of(Refusal.Reason.ACCOUNT_NOT_FOUND, id);
        if (!account.kind.isCreated()) return Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, id);
        return account.isHome() ? update.apply(account) : Reply.LATER;
    }

    private Reply update(Account home, Operation.Update operation) {
        home.setStatus(operation.status());
        return updated(home, operation.metadata(), null);
    }

    private Reply setTerms(Account home, Operation.SetTerms operation) {
        if (home.kind != AccountKind.MERCHANT) return Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, home.id());
        home.setTerms(operation.terms());
        return updated(home, operation.metadata(), operation.terms());
    }

    private Reply updated(Account home, Metadata metadata, @Nullable PayoutTerms terms) {
        journal.append(new Cause.Update(home.id(), home.kind, home.currency, home.status(), metadata, terms));
        return new Reply.Posted(journal.last(), false);
    }

    private Reply transfer(Operation.Transfer operation, Rank rank, List<Evidence> evidence) {
        boolean takesLess = operation.ifShort() == IfShort.MOVE_LESS;
        Cause cause = new Cause.Transfer(operation.metadata(), operation.ifShort(),
                takesLess ? Long.valueOf(operation.amount()) : null);
        LongFunction<List<Leg>> legs = amount -> Postings.move(operation.from(), operation.to(), operation.currency(),
                amount);
        LongFunction<Reply> move = amount -> post(_ -> cause, legs.apply(amount), operation.ifShort(), rank, evidence);
        if (!takesLess) return move.apply(operation.amount());
        Reply unusable = postings.unusable(postings.begin().of(legs.apply(operation.amount())), List.of(), evidence);
        if (unusable != null) return unusable;
        Account from = book.get(operation.from());
        if (from.kind.unlimited()) return Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, operation.from());
        return operation.exactly() != null
                ? move.apply(operation.exactly())
                : postings.upTo(from, operation.amount(), evidence, move);
    }

    private Reply hold(Operation.Hold operation, List<Evidence> evidence) {
        Posting legs = postings.begin()
                .of(Postings.move(operation.customer(), operation.merchant(), operation.currency(),
                        operation.amount()));
        Reply obstacle = postings.unusable(legs, PAYMENT_KINDS, evidence);
        if (obstacle == null) obstacle = postings.unfunded(legs, Postings.VOLUNTARY, evidence);
        return obstacle != null ? obstacle : new Reply.Posted(holds.place(operation), false);
    }

    private Reply capture(Recorded hold, Operation.Capture operation, KeyHash key, boolean disputed,
            List<Evidence> evidence) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        if (holds.isInDoubt(hold)) return new Reply.Leapt();
        if (hold.position() <= holds.stops.lastOfHiddenAge()) return new Reply.ClocksUnchecked();
        if (operation.amount() > terms.amount()) return Reply.Refused.of(Refusal.Reason.CAPTURE_EXCEEDS_HOLD);
        Reply blocked = terms.processor() == null ? postings.unblocked(book.get(terms.customer()), evidence) : null;
        if (blocked != null) return blocked;
        boolean hasReference = terms.metadata().reference() != null || operation.metadata().reference() != null;
        if (terms.processor() != null || operation.splits() != null || hasReference || operation.flags() != null)
            return sales.capture(hold, operation, key, disputed, evidence);
        Reply obstacle = pay(
                PaymentOperation.of(new Operation.Payment(terms.customer(), terms.merchant(), operation.amount(),
                        operation.fee(), terms.currency(), operation.metadata())),
                hold, disputed, evidence);
        if (obstacle != null) return obstacle;
        Recorded payment = journal.last();
        holds.end(hold, new Sequel.Captured(payment.id()));
        return new Reply.Posted(payment, false);
    }

    private Reply reverse(Operation.Reversal operation, Rank rank, List<Evidence> evidence) {
        Recorded original = journal.find(operation.transaction());
        if (original == null) return Reply.Refused.of(Refusal.Reason.TRANSACTION_NOT_FOUND);
        if (!(original.cause() instanceof Cause.Transfer || original.cause() instanceof Cause.Legs)) {
            return Reply.Refused.of(Refusal.Reason.NOT_REVERSIBLE);
        }
        if (journal.track(original).sequel() != null) return Reply.Refused.of(Refusal.Reason.ALREADY_REVERSED);
        boolean ofTransfer = original.cause() instanceof Cause.Transfer;
        Reply reply = post(
                next -> new Cause.Reversal(next.earlier(original), ofTransfer, operation.metadata(),
                        operation.ifShort()),
                original.entries().stream()
                        .map(entry -> new Leg(entry.account(), entry.currency(), -entry.amount())).toList(),
                operation.ifShort(), rank, evidence);
        if (reply instanceof Reply.Posted posted)
            journal.setSequel(original, new Sequel.Reversed(posted.recorded().id()));
        return reply;
    }

    /** The cause is made last, because the checks may first post a repayment. */
    private Reply post(Function<Journal, Cause> cause, List<Leg> legs, @Nullable IfShort ifShort, Rank rank,
            List<Evidence> evidence) {
        boolean mayOwe = ifShort == IfShort.OWE;
        Reply obstacle = postings.obstacle(legs, mayOwe ? Postings.FORCED : Postings.VOLUNTARY, evidence);
        Reply reply = obstacle != null ? obstacle : new Reply.Posted(postings.post(cause.apply(journal), legs), false);
        return mayOwe ? reply : postings.turns.tried(rank, legs, evidence, reply);
    }
}
