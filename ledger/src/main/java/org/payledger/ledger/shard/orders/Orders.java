package org.payledger.ledger.shard.orders;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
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
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.KeyedCommand;
import org.payledger.ledger.protocol.PaymentOrder;
import org.payledger.ledger.protocol.Rank;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.accounts.AccountRecovery;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.accounts.Posting;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.payments.Payments;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Recovery;
import org.payledger.ledger.shard.state.ResendingGate;
import org.payledger.ledger.shard.state.RuleVersion;

/** What each kind of order does. An order either posts, or is refused, or says what it lacks. */
public final class Orders {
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

    public Orders(Header header, AccountBook book, Journal journal, Postings postings, Holds holds, Payments payments,
            OwnedSlots ownedSlots, Recovery recovery, ResendingGate resending, Predicate<KeyHash> deductionWaits) {
        this.resending = resending;
        this.ownedSlots = ownedSlots;
        this.recovery = recovery;
        this.header = header;
        this.book = book;
        this.journal = journal;
        this.postings = postings;
        this.holds = holds;
        this.payments = payments;
        sales = new Sales(journal, postings, holds, payments, deductionWaits);
    }

    /** @param disputed whether a dispute waits, so that a payment must also be able to post to {@code disputes:} */
    Reply execute(KeyedCommand command, long claimTime, boolean disputed) {
        if (!command.pays) {
            Order order = Objects.requireNonNull(command.other);
            if (resending.needsAmount(order)) return new Reply.PutOff(null);
            return resending.unlessPremature(execute(order, command, claimTime, disputed));
        }
        Reply obstacle = pay(command.payment, null, disputed, command.evidence);
        if (obstacle != null) return resending.unlessPremature(obstacle);
        // The sender takes the id to have its key's prefix, which earlier releases' rules do not give it.
        return header.follows(RuleVersion.V0_4)
                ? new Reply.Paid(journal.lastPosition(), header.clock)
                : new Reply.Posted(journal.last(), false);
    }

    private Reply execute(Order other, KeyedCommand command, long claimTime, boolean disputed) {
        List<Evidence> evidence = command.evidence;
        Rank rank = new Rank(claimTime, command.keyLow);
        return switch (other) {
            case Order.Payment _ -> throw new IllegalStateException("a payment is read in place");
            case Order.Sale order -> sales.sell(order, command.key(), disputed, evidence);
            case Order.Transfer order -> transfer(order, rank, evidence);
            case Order.Legs order -> post(_ -> new Cause.Legs(order.metadata()), order.legs(), null, rank, evidence);
            case Order.Hold order ->
                order.processor() == null ? hold(order, evidence) : sales.authorize(order, evidence);
            case Order.Capture order ->
                holds.whileOpen(order.hold(), hold -> capture(hold, order, command.key(), disputed, evidence));
            case Order.Release order -> holds.whileOpen(order.hold(),
                    hold -> new Reply.Posted(holds.release(hold, false), false));
            case Order.Refund order -> payments.refund(order, command.key(), claimTime, evidence);
            case Order.Update order -> atHome(order.account(), claimTime, home -> update(home, order));
            case Order.SetTerms order -> atHome(order.account(), claimTime, home -> setTerms(home, order));
            case Order.Reversal order -> reverse(order, rank, evidence);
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
    private @Nullable Reply pay(PaymentOrder order, @Nullable Recorded hold, boolean disputed,
            List<Evidence> evidence) {
        String currency = order.currency;
        useCurrency(currency);
        Posting legs = postings.begin()
                .add(order.bytes, order.customerFrom, order.customerLength, currency, -order.amount)
                .add(order.bytes, order.merchantFrom, order.merchantLength, currency, order.amount - order.fee)
                .add(fees, 0, fees.length, currency, order.fee);
        legs.line(Cause.Payment.MERCHANT).inHistory = true;
        // Early facts are applied with the payment, whose own credits pay for them; they can lack only an open account.
        if (disputed) legs.add(Accounts.disputes(currency), currency, 0);
        Reply obstacle = postings.unusable(legs, PAYMENT_KINDS, evidence);
        legs.keep(PAYMENT_LEGS);
        if (obstacle == null && hold == null) obstacle = postings.unfunded(legs, Postings.VOLUNTARY, evidence);
        if (obstacle != null) return obstacle;
        if (hold == null && header.follows(RuleVersion.V0_4)) postings.postShort(order, legs);
        else
            postings.post(journal.begin(order, hold), legs);
        return null;
    }

    /**
     * Only the home has the status and the terms. A claim that is older than the home's arrival is sent on too, since it may have been sent on
     * before, while the home was away. So a claim that has been turned away once never executes, and its key can take another.
     */
    private Reply atHome(String id, long claimTime, Function<Account, Reply> update) {
        int slot = SlotMap.slotOf(id);
        if (!ownedSlots.owns(slot) || recovery.hasHadArrivalsSince(claimTime))
            return new Reply.Elsewhere(ownedSlots.map().shardOf(slot));
        Account account = book.find(id);
        if (account == null) return Reply.Refused.of(Refusal.Reason.ACCOUNT_NOT_FOUND, id);
        if (!account.kind.isCreated()) return Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, id);
        return account.isHome() ? update.apply(account) : Reply.LATER;
    }

    private Reply update(Account home, Order.Update order) {
        home.setStatus(order.status());
        return updated(home, order.metadata(), null);
    }

    private Reply setTerms(Account home, Order.SetTerms order) {
        if (home.kind != AccountKind.MERCHANT) return Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, home.id());
        home.setTerms(order.terms());
        return updated(home, order.metadata(), order.terms());
    }

    private Reply updated(Account home, Metadata metadata, @Nullable PayoutTerms terms) {
        journal.append(new Cause.Update(home.id(), home.kind, home.currency, home.status(), metadata, terms));
        return new Reply.Posted(journal.last(), false);
    }

    private Reply transfer(Order.Transfer order, Rank rank, List<Evidence> evidence) {
        boolean takesLess = order.ifShort() == IfShort.MOVE_LESS;
        Cause cause = new Cause.Transfer(order.metadata(), order.ifShort(),
                takesLess ? Long.valueOf(order.amount()) : null);
        LongFunction<List<Leg>> legs = amount -> Postings.move(order.from(), order.to(), order.currency(), amount);
        LongFunction<Reply> move = amount -> post(_ -> cause, legs.apply(amount), order.ifShort(), rank, evidence);
        if (!takesLess) return move.apply(order.amount());
        Reply unusable = postings.unusable(postings.begin().of(legs.apply(order.amount())), List.of(), evidence);
        if (unusable != null) return unusable;
        Account from = book.get(order.from());
        if (from.kind.unlimited()) return Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, order.from());
        return order.exactly() != null
                ? move.apply(order.exactly())
                : postings.upTo(from, order.amount(), evidence, move);
    }

    private Reply hold(Order.Hold order, List<Evidence> evidence) {
        Posting legs = postings.begin()
                .of(Postings.move(order.customer(), order.merchant(), order.currency(), order.amount()));
        Reply obstacle = postings.unusable(legs, PAYMENT_KINDS, evidence);
        if (obstacle == null) obstacle = postings.unfunded(legs, Postings.VOLUNTARY, evidence);
        return obstacle != null ? obstacle : new Reply.Posted(holds.place(order), false);
    }

    private Reply capture(Recorded hold, Order.Capture order, KeyHash key, boolean disputed, List<Evidence> evidence) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        if (holds.isInDoubt(hold)) return new Reply.Leapt();
        if (hold.position() <= holds.stops.lastOfHiddenAge()) return new Reply.ClocksUnchecked();
        if (order.amount() > terms.amount()) return Reply.Refused.of(Refusal.Reason.CAPTURE_EXCEEDS_HOLD);
        Reply blocked = terms.processor() == null ? postings.unblocked(book.get(terms.customer()), evidence) : null;
        if (blocked != null) return blocked;
        boolean hasReference = terms.metadata().reference() != null || order.metadata().reference() != null;
        if (terms.processor() != null || order.splits() != null || hasReference || order.flags() != null)
            return sales.capture(hold, order, key, disputed, evidence);
        Reply obstacle = pay(PaymentOrder.of(new Order.Payment(terms.customer(), terms.merchant(), order.amount(),
                order.fee(), terms.currency(), order.metadata())), hold, disputed, evidence);
        if (obstacle != null) return obstacle;
        Recorded payment = journal.last();
        holds.end(hold, new Sequel.Captured(payment.id()));
        return new Reply.Posted(payment, false);
    }

    private Reply reverse(Order.Reversal order, Rank rank, List<Evidence> evidence) {
        Recorded original = journal.find(order.transaction());
        if (original == null) return Reply.Refused.of(Refusal.Reason.TRANSACTION_NOT_FOUND);
        if (!(original.cause() instanceof Cause.Transfer || original.cause() instanceof Cause.Legs)) {
            return Reply.Refused.of(Refusal.Reason.NOT_REVERSIBLE);
        }
        if (journal.track(original).sequel() != null) return Reply.Refused.of(Refusal.Reason.ALREADY_REVERSED);
        boolean ofTransfer = original.cause() instanceof Cause.Transfer;
        Reply reply = post(
                next -> new Cause.Reversal(next.earlier(original), ofTransfer, order.metadata(), order.ifShort()),
                original.entries().stream()
                        .map(entry -> new Leg(entry.account(), entry.currency(), -entry.amount())).toList(),
                order.ifShort(), rank, evidence);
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
