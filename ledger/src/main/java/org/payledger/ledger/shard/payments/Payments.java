package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.PaymentState;
import org.payledger.ledger.model.tracking.RefundIds;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.OpenClaim;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Rank;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SuccessNotice;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.Debit;
import org.payledger.ledger.shard.accounts.HoldNotices;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;

/**
 * A payment's life after it is made: each new fact is joined, and the difference that it makes is posted. A fact's work
 * does not depend on how many came before it.
 */
public final class Payments {
    /** A look-up lists them all, and must fit in one reply. */
    static final int MAX_PARTS = 20_000;
    private static final int MAX_CHARGES = 100;
    /** What each split and each charge adds to the work of a fact. See {@link Header#allowance}. */
    private static final int WORK_OF_A_SHARE = 6;

    /** Gives the totals from which a change posts its difference. */
    @FunctionalInterface
    interface Baseline {
        Baseline BEFORE = (before, _) -> before;

        PaymentTotals of(PaymentTotals before, PaymentTotals after);
    }

    @FunctionalInterface
    private interface CauseMaker {
        Cause make(Cause.Earlier payment, @Nullable List<Leg> pending, @Nullable List<Leg> belowZero);
    }

    /** A payment as it is stored, with the end of its timeline. */
    private record Stored(Recorded recorded, PaymentTerms terms, PaymentState state, List<Long> recent) {
        Binding binding() {
            return new Binding(state, terms);
        }

        long leastWork() {
            return (long) WORK_OF_A_SHARE * (terms.splits().size() + state.attempts().size());
        }

        long mostWork() {
            return leastWork() + state.parts();
        }
    }

    public final Departures departures;
    public final NoticeGroups groups;
    public final OpenClaims claims;
    final PaymentWriter writer;
    private final Header header;
    private final Journal journal;
    private final Postings postings;
    private final Cases cases;
    private final OverduePayments overdue;
    private final OldPayments old;
    private final PaymentRows rows;
    private final OldRequests oldRequests;
    private final OldReleases oldReleases;
    private final HoldNotices holdNotices;

    public Payments(Store store, Header header, Journal journal, Postings postings, Cases cases,
            OverduePayments overdue, OldPayments old, HoldNotices holdNotices) {
        this.holdNotices = holdNotices;
        this.header = header;
        this.journal = journal;
        this.postings = postings;
        this.cases = cases;
        this.overdue = overdue;
        this.old = old;
        rows = new PaymentRows(store);
        writer = new PaymentWriter(header, journal, rows, cases);
        departures = new Departures(store, header, journal, this);
        claims = new OpenClaims(store);
        groups = new NoticeGroups(header, journal, postings, this);
        oldReleases = new OldReleases(rows, cases);
        oldRequests = new OldRequests(store, rows, cases);
    }

    public Reply notify(SuccessNotice notice) {
        if (journal.isPending(notice) && header.follows(RuleVersion.V0_4)) return confirm(notice.position);
        Command.Deliver command = notice.command();
        return notify(command.payment(), command.notice(), command.evidence());
    }

    public Reply notify(TransactionId id, Notice notice, List<Evidence> evidence) {
        if (onlyConfirms(notice) && header.follows(RuleVersion.V0_4) && journal.isUntouchedPayment(id)) {
            return confirm(id.position());
        }
        Recorded named = journal.find(id);
        Tracked payment = named != null && takesNotices(named) ? journal.track(named) : null;
        if (payment == null && named != null && named.cause() instanceof Cause.Hold
                && header.follows(RuleVersion.V0_6)) {
            return cases.unknownPayment(named, notice);
        }
        // Nothing can take the place of an id that has no key, so an operator must hear of its notice.
        if (payment == null && id.keyPrefix() != KeyHash.NO_PREFIX && journal.hasLost(id)) return new Reply.Lost();
        if (payment == null) return cases.unknownPayment(id, notice);
        Charge.Move move = Notice.moveOf(notice);
        return move != null && move.isConditional()
                ? departures.screen(payment.recorded(), notice, false, () -> apply(payment, notice, evidence))
                : apply(payment, notice, evidence);
    }

    /** Whether it is a payment, or a card's hold, whose notices are about its capture. */
    public static boolean takesNotices(Recorded recorded) {
        return recorded.cause() instanceof Cause.Payment || HoldNotices.isCardHold(recorded);
    }

    /** Applies a notice to what {@link #takesNotices}. Unless it {@link #isDone}, the reply says what the money lacks. */
    public Reply apply(Tracked tracked, Notice notice, List<Evidence> evidence) {
        return apply(tracked, notice, evidence, null);
    }

    /** @param early present if the notice is applied together with its payment, and so cannot be put off */
    Reply apply(Tracked stored, Notice notice, List<Evidence> evidence, @Nullable Baseline early) {
        Tracked tracked = writer.latest(stored);
        if (!header.follows(RuleVersion.V0_4) && notice instanceof Notice.Plain(Fact fact, _)) {
            return old.apply(tracked, fact, evidence);
        }
        if (!(tracked.recorded().cause() instanceof Cause.Payment made)) {
            if (header.follows(RuleVersion.V0_9)) indexCharge(notice, tracked.recorded());
            Reply reply = applyToHold(tracked, notice, evidence);
            // So its sender can tell a hold that takes the charge from one that the charge has left.
            return notice instanceof Notice.Authorized && reply instanceof Reply.Kept ? Reply.OK : reply;
        }
        if (notice instanceof Notice.Claim claim) {
            Notice loss = made.processor() == null ? null : claim.loss();
            Reply reply = loss == null ? Reply.OK : apply(tracked, loss, evidence, early);
            return isDone(reply) ? claims.keep(new OpenClaim(tracked.recorded().id(), claim)) : reply;
        }
        if (notice instanceof Notice.Authorized) {
            indexCharge(notice, tracked.recorded());
            return Reply.OK;
        }
        if (tracked.sequel() == null && onlyConfirms(notice) && made.processor() == null) {
            return confirm(tracked.recorded().position());
        }
        Stored payment = load(tracked);
        if (early == null && header.allowance.putsOff(payment.mostWork())) return Reply.LATER;
        boolean misfit = misfit(payment, notice);
        // A fact that 0.3.0 parked may assume other terms. That the payment was collected is true in any case.
        if (misfit && !(notice instanceof Notice.Plain plain && plain.fact().type().isPayment())) {
            return new Reply.Contradicted();
        }
        PaymentDraft draft = draft(payment);
        draft.join(notice);
        PaymentState next = draft.state();
        if (next.attempts().size() > MAX_CHARGES
                || (next.parts() > MAX_PARTS && next.parts() > payment.state.parts())) {
            cases.raise(payment.recorded, new PaymentCase(Case.Kind.UNFOLLOWED,
                    notice.describe() + " was not applied, as the payment has too many refunds, disputes or charges"));
            return new Reply.Contradicted();
        }
        Binding after = new Binding(next, payment.terms);
        Reply reply = advance(payment, draft, after, early == null ? Baseline.BEFORE : early, Postings.FORCED,
                (earlier, pending, belowZero) -> notice instanceof Notice.Plain plain
                        ? new Cause.Notification(earlier, plain.fact().plain(), pending, belowZero)
                        : new Cause.Reported(earlier, draft.recorded(notice), pending, belowZero),
                evidence);
        if (!(reply instanceof Reply.Posted || reply instanceof Reply.Ok)) return reply;
        if (early != null
                ? header.follows(RuleVersion.V0_7)
                : notice instanceof Notice.Processing && header.follows(RuleVersion.V0_9)) {
            indexCharge(notice, payment.recorded);
        }
        boolean followed = !misfit && (draft.attempt == PaymentPart.NO_CHARGE || after.matterOf(draft.attempt) == null);
        return followed ? Reply.OK : new Reply.Contradicted();
    }

    /** A payment's totals now, and then each that some notices would lead to in turn. Null if that work is put off. */
    @Nullable
    List<PaymentTotals> foresee(Tracked tracked, List<Notice> notices) {
        Stored payment = load(tracked);
        if (header.allowance.putsOff(notices.size() * payment.leastWork() + payment.mostWork())) return null;
        List<PaymentTotals> course = new ArrayList<>(List.of(payment.binding().totals()));
        PaymentDraft draft = draft(payment);
        for (Notice notice : notices) {
            if (isInOtherCurrency(payment, notice)) continue;
            draft.join(notice);
            PaymentTotals totals = new Binding(draft.state(), payment.terms).totals();
            if (!totals.equals(course.getLast())) course.add(totals);
        }
        return course;
    }

    private Reply applyToHold(Tracked hold, Notice notice, List<Evidence> evidence) {
        return switch (hold.sequel()) {
            case null -> holdNotices.keep(hold.recorded(), notice);
            case Sequel.Captured(TransactionId payment) ->
                apply(journal.track(journal.read(payment.position())), notice, evidence);
            default -> holdNotices.giveUp(hold.recorded(), notice);
        };
    }

    /** Whether what {@link #takesNotices} has taken one about a charge. */
    boolean hasHeardOf(Recorded sale, String charge) {
        return switch (journal.track(sale).sequel()) {
            case null -> holdNotices.of(sale).stream().map(Notice::chargeOf)
                    .anyMatch(named -> named != null && named.id().equals(charge));
            case Sequel.Captured(TransactionId payment) -> hasHeardOf(journal.read(payment.position()), charge);
            case Sequel.Totalled(PaymentState state, _) ->
                state.attempts().stream()
                        .anyMatch(attempt -> attempt.charge().id().equals(charge) && !attempt.isOnlyClaimed());
            default -> false;
        };
    }

    /** Applies the notices that have waited for a payment, whose own credits pay for them. */
    public void applyEarly(Recorded payment, List<Notice> notices) {
        if (notices.isEmpty()) return;
        writer.together(payment, () -> notices.forEach(notice -> {
            Reply applied = apply(journal.track(payment), notice, List.of(), Baseline.BEFORE);
            Checks.invariant(isDone(applied), "a new payment can take any notice", applied);
        }));
    }

    /** Unlike a fact, this may be refused: it must fit the payment and its merchants' funds. */
    public Reply refund(Operation.Refund operation, KeyHash key, long reservationTime, List<Evidence> evidence) {
        Tracked tracked = journal.findPayment(operation.payment());
        if (tracked == null) return Reply.Refused.of(Refusal.Reason.PAYMENT_NOT_FOUND);
        boolean named = !operation.refund().isEmpty();
        String id = named ? operation.refund() : madeUpId(key.digest(), reservationTime);
        if (!header.follows(RuleVersion.V0_4)) return old.refund(tracked, id, operation, evidence);
        Stored payment = load(tracked);
        if (header.allowance.putsOff(payment.mostWork())) return Reply.LATER;
        PaymentDraft draft = draft(payment);
        PaymentPart.Refund known = draft.refund(id);
        Binding before = payment.binding();
        boolean version7 = header.follows(RuleVersion.V0_7);
        Reply released = unlessRefund(operation, known, before.release(), payment.terms);
        if (released != null) return released;
        // The processor's notice of a refund may come before the request for it.
        if (known.asked() > 0 || (known.isReported() && !known.admits(operation.amount()))
                || (!version7 && (known.failed()
                        || known.tries().cancelled() || known.tries().failures().stream().anyMatch(before::counts)))) {
            return Reply.Refused.of(Refusal.Reason.REFUND_EXISTS);
        }
        if (!known.isReported() && payment.state.requests() >= Operation.Refund.MAX_PER_PAYMENT) {
            return Reply.Refused.of(Refusal.Reason.TOO_MANY_REFUNDS);
        }
        PaymentTerms terms = payment.terms;
        int split = operation.merchant() == null ? PaymentPart.Share.ALL : terms.splitOf(operation.merchant());
        if (operation.merchant() != null && split < 0) return Reply.Refused.of(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        boolean ofOneAmongMany = operation.merchant() != null && terms.splits().size() > 1;
        PaymentPart.Refund asked = draft.ask(id, named ? PaymentPart.Request.NAMED : PaymentPart.Request.MADE_UP,
                operation.amount(), ofOneAmongMany ? split : PaymentPart.Share.ALL);
        List<Integer> tried = asked.attempts().stream().filter(before::counts).toList();
        // The processor has paid such a refund, so the request only says whose it is.
        boolean paid = version7 && tried.stream().anyMatch(asked::standsUnder);
        if (version7 && !paid && (!tried.isEmpty() || asked.failed() || asked.tries().cancelled())
                && noteRefusal(payment, id)) {
            return Reply.Refused.of(Refusal.Reason.REFUND_EXISTS);
        }
        Binding after = new Binding(draft.state(), payment.terms);
        if (before.status() == Facts.Status.FAILED
                || (after.excess().signum() > 0 && after.excess().compareTo(before.excess()) > 0)) {
            return Reply.Refused.of(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        }
        boolean moves = !after.itemized().deductions().refunded().equals(before.itemized().deductions().refunded());
        if (ofOneAmongMany) {
            // A notice that came first has been taken from all the splits already.
            Exact needed = moves && !paid
                    ? Exact.valueOf(terms.undone(before.itemized())[split] + operation.amount())
                    : after.totals().deductions().naming(split);
            if (needed.compareTo(Exact.valueOf(terms.splits().get(split).amount())) > 0) {
                return Reply.Refused.of(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
            }
        }
        if (header.follows(RuleVersion.V0_5)) {
            // Nothing tells whether a request with no id is the refund that a free notice reported, or one more like it.
            // If that notice is another charge's, the payment may follow that charge instead, and return no more.
            if (!asked.isReported() && (!moves || (version7 && after.excess().compareTo(before.excess()) <= 0)))
                return new Reply.Refused(Refusal.MAY_BE_REPORTED, false);
            // Earlier versions left a notice with such a request, once it stood in for one.
            if (moves && !tried.isEmpty() && !version7) return Reply.Refused.of(Refusal.Reason.REFUND_EXISTS);
        }
        boolean makesNoDebt = operation.ifShort() == IfShort.REFUSE;
        boolean mayOwe = operation.ifShort() == IfShort.OWE || (version7 && !tried.isEmpty() && !moves && !makesNoDebt);
        Function<String, Debit> debits = account -> {
            if (mayOwe) return Debit.FORCED;
            if (terms.splitOf(account) >= 0) return Debit.REFUND;
            if (version7 && account.equals(Accounts.fees(terms.currency()))) return Debit.FEE;
            return makesNoDebt ? Debit.REFUND : Debit.FORCED;
        };
        Reply reply = advance(payment, draft, after, Baseline.BEFORE, debits.compose(Account::id),
                (earlier, pending, belowZero) -> new Cause.Refund(earlier, id, operation.amount(), operation.metadata(),
                        pending,
                        operation.asFirstSent().ifShort(), operation.merchant(), belowZero),
                evidence);
        if (mayOwe || (terms.splits().size() == 1 && !version7)) return reply;
        return postings.turns.tried(new Rank(reservationTime, key.digest().low()),
                terms.change(before.totals(), after.totals()).stream()
                        .filter(leg -> debits.apply(leg.account()) != Debit.FORCED).toList(),
                evidence, reply);
    }

    /** The answer to a request that may be only its charge's release, or else null. A refusal would lose its seller. */
    private static @Nullable Reply unlessRefund(Operation.Refund operation, PaymentPart.Refund known, Release release,
            PaymentTerms terms) {
        boolean fits = operation.amount() == release.amount();
        if (operation.refund().isEmpty()) return fits ? new Reply.Refused(Refusal.MAY_BE_REPORTED, false) : null;
        Release.Proof proof = release.proofOf(operation.refund());
        if (proof == null || known.isReported() || !known.labels().bearers().isEmpty()) return null;
        boolean inDoubt = proof == Release.Proof.NONE
                || (proof == Release.Proof.BY_ITS_SECOND && operation.merchant() != null && terms.splits().size() > 1);
        if (!inDoubt) return Reply.Refused.of(Refusal.Reason.REFUND_EXISTS);
        return fits ? new Reply.MayBeRelease() : null;
    }

    /**
     * For a request whose refund has failed. Returns false if that refund was taken for another request's until now. The
     * request is then accepted, since only a transaction can put the other right.
     */
    private boolean noteRefusal(Stored payment, String id) {
        PaymentDraft draft = draft(payment);
        draft.refuse(id);
        if (!draft.state().equals(payment.state)) return false;
        draft.save();
        cases.restate(payment.recorded, draft.mattersBefore, draft.mattersAfter);
        return true;
    }

    /** Lists the refunds that cluster version 6 may have taken twice. */
    public Reply reviewOldRefunds(TransactionId id) {
        Tracked payment = journal.findPayment(id);
        if (payment == null || !(payment.sequel() instanceof Sequel.Totalled(PaymentState state, _))) return Reply.OK;
        if (!header.allowance.take(state.parts())) return Reply.LATER;
        Recorded made = payment.recorded();
        Binding binding = new Binding(state, PaymentTerms.of(made));
        OldDoubles.among(rows.parts(made.position()), binding).forEach(matter -> cases.raise(made, matter));
        oldReleases.review(made, state, binding);
        return Reply.OK;
    }

    /** Makes a payment that a query has found fit to be sent. Any other reply passes through. */
    public Reply viewed(Reply reply) {
        if (!(reply instanceof Reply.Found(Tracked(Recorded payment, Sequel.Totalled(PaymentState state, List<Long> recent))))) {
            return reply;
        }
        return new Reply.Found(new Tracked(payment,
                new Sequel.Viewed(PaymentViews.of(new Binding(state, PaymentTerms.of(payment)),
                        partsOf(payment.position(), state.parts(), recent), header.ruleVersion))));
    }

    /** A payment's latest transactions nearly always name its few parts, which saves a scan. */
    private List<PaymentPart> partsOf(long payment, int count, List<Long> recent) {
        if (count == 0) return List.of();
        if (count > recent.size() || payment <= journal.floor()) return rows.parts(payment);
        List<Fact> named = new ArrayList<>();
        for (long later : recent) {
            switch (journal.read(payment + later).cause()) {
                case Cause.Notification notification -> named.add(notification.fact());
                case Cause.Refund refund ->
                    named.add(new Fact(Fact.Type.REFUND_SUCCEEDED, refund.refund(), refund.amount()));
                case Cause.Reported(_, Notice.Refund refund, _, _) -> named.add(refund.fact());
                case Cause.Reported(_, Notice.Dispute dispute, _, _) -> named.add(dispute.fact());
                default -> {
                }
            }
        }
        List<PaymentPart> found = rows.parts(payment, named);
        return found.size() == count ? found : rows.parts(payment);
    }

    public Reply findSmall(Query.FindSmall query) {
        Tracked payment = journal.findPayment(query.payment());
        if (payment == null) return Reply.ABSENT;
        int parts = payment.sequel() instanceof Sequel.Totalled(PaymentState state, _)
                ? state.parts()
                : payment.known().facts().parts().size();
        return parts > query.mostParts() ? new Reply.Large(parts) : viewed(new Reply.Found(payment));
    }

    /** Whether a notice that version 4 applied is worth applying again, to watch or list its payment. None moves money. */
    boolean meansMoreAtVersion5(long position, Notice notice) {
        if (!(journal.sequel(position) instanceof Sequel.Totalled(PaymentState state, _))) return false;
        return switch (notice) {
            case Notice.Processing _ -> OldRequests.mayBeIn(state)
                    || new Binding(state, PaymentTerms.of(journal.read(position))).triesAgain();
            case Notice.Captured _ -> OldRequests.mayBeIn(state);
            default -> false;
        };
    }

    /** Whether a notice says no more than that its payment succeeded. */
    public static boolean onlyConfirms(Notice notice) {
        return notice instanceof Notice.Plain(Fact fact, _) && fact.equals(Fact.SUCCEEDED);
    }

    /** A hold keeps a notice, or lists it and says that its payment is absent. */
    public static boolean isDone(Reply applied) {
        return applied instanceof Reply.Ok || applied instanceof Reply.Contradicted || applied instanceof Reply.Kept
                || applied instanceof Reply.Absent;
    }

    /** How each id begins that is made up for a key's refund. The rest goes by its reservation's time, which a mending may replace. */
    public static String madeUpPrefix(Digest key) {
        return "re_" + HexFormat.of().toHexDigits(key.high());
    }

    private static String madeUpId(Digest key, long reservationTime) {
        return madeUpPrefix(key) + HexFormat.of().toHexDigits(key.low() ^ reservationTime);
    }

    /** Most payments only ever get this one fact, which moves no money and needs no totals. */
    public Reply confirm(long position) {
        journal.confirm(position);
        overdue.heardOf(position);
        return Reply.OK;
    }

    /** Lists a notice that is about other money than the payment's. */
    private boolean misfit(Stored payment, Notice notice) {
        if (isInOtherCurrency(payment, notice)) {
            cases.misfit(payment.recorded, notice.describe());
            return true;
        }
        if (!(notice instanceof Notice.Plain(Fact fact, _)) || fact.fits(payment.recorded)) return false;
        cases.misfit(payment.recorded, fact.describe());
        return true;
    }

    private static boolean isInOtherCurrency(Stored payment, Notice notice) {
        Charge charge = Notice.chargeOf(notice);
        return charge != null && !charge.hasOwnFormat() && !charge.currency().equals(payment.terms.currency());
    }

    private Reply advance(Stored payment, PaymentDraft draft, Binding after, Baseline baseline,
            Function<Account, Debit> debits,
            CauseMaker cause, List<Evidence> evidence) {
        Binding before = payment.binding();
        PaymentTotals posted = baseline.of(before.totals(), after.totals());
        header.allowance.spend(draft.visited + (oldRequests.watches(payment.recorded, payment.state)
                ? payment.mostWork()
                : payment.leastWork()), payment.mostWork());
        List<Leg> legs = payment.terms.change(posted, after.totals());
        List<Leg> pending = payment.terms.processor() == null || posted.equals(after.totals())
                ? List.of()
                : Leg.difference(payment.terms.pending(after.totals()),
                        payment.terms.pending(posted));
        Reply obstacle = postings.obstacle(legs, pending, debits, evidence);
        if (obstacle != null) return obstacle;
        List<Leg> belowZero = posted.equals(after.totals())
                ? List.of()
                : Leg.difference(payment.terms.belowZero(after.totals()), payment.terms.belowZero(posted));
        Recorded recorded = draft.visible || !legs.isEmpty() || before.status() != after.status()
                ? postings.post(cause.make(journal.earlier(payment.recorded), pending.isEmpty() ? null : pending,
                        belowZero.isEmpty() ? null : belowZero), legs)
                : null;
        if (header.follows(RuleVersion.V0_6)) draft.notePayouts(payment.state, payment.terms.currency());
        draft.save();
        PaymentState next = draft.state();
        if (recorded != null || !next.equals(payment.state)) {
            writer.save(payment.recorded, next, payment.recent, recorded);
            writer.addMatters(draft, before, after);
        }
        Charge bound = after.charge();
        if (bound != null && after.bound != before.bound && !bound.id().isEmpty() && header.follows(RuleVersion.V0_6)) {
            index(SearchBy.CHARGE, bound.id(), payment);
        }
        if (recorded != null && header.follows(RuleVersion.V0_7)) {
            RefundIds.in(recorded.cause())
                    .ifPresent(refund -> refund.ids().forEach(id -> index(SearchBy.REFUND, id, payment)));
        }
        overdue.follow(payment.recorded, before, after);
        if (header.follows(RuleVersion.V0_7)) oldReleases.follow(payment.recorded, draft, before, after);
        oldRequests.follow(payment.recorded, next, after);
        cases.restate(payment.recorded, draft.mattersBefore, draft.mattersAfter);
        return recorded == null ? Reply.OK : new Reply.Posted(recorded, false);
    }

    /** For a notice whose sender has not been told the sale's id, since the key will expire, and for a debit. */
    private void indexCharge(Notice notice, Recorded sale) {
        Charge charge = Notice.chargeOf(notice);
        if (charge != null && !charge.id().isEmpty() && !(charge.isBare() && notice.isRefundOrDispute()))
            journal.index.add(SearchBy.CHARGE, charge.id(), sale.time(), sale.position());
    }

    private void index(SearchBy by, String text, Stored payment) {
        journal.index.add(by, text, payment.recorded.time(), payment.recorded.position());
    }

    private PaymentDraft draft(Stored payment) {
        return draft(payment.recorded, payment.state);
    }

    private PaymentDraft draft(Recorded payment, PaymentState state) {
        return new PaymentDraft(rows, payment, state, header.ruleVersion, () -> oldRequests.isOld(payment));
    }

    /** A payment that an earlier release gave refunds or disputes is rewritten here, once, with the same money. */
    private Stored load(Tracked tracked) {
        Recorded recorded = tracked.recorded();
        PaymentTerms terms = PaymentTerms.of(recorded);
        if (tracked.sequel() instanceof Sequel.Totalled(PaymentState state, List<Long> recent)) {
            return new Stored(recorded, terms, state, recent);
        }
        Sequel.Known known = tracked.known();
        PaymentState bare = switch (known.facts().status()) {
            case PENDING -> PaymentState.NONE;
            case FAILED -> PaymentState.FAILED;
            case SUCCEEDED -> PaymentState.CONFIRMED;
        };
        if (known.facts().parts().isEmpty()) return new Stored(recorded, terms, bare, known.later());
        PaymentDraft draft = draft(recorded, bare);
        old.parts(tracked).forEach(draft::put);
        draft.save();
        writer.save(recorded, draft.state(), known.later(), null);
        return load(journal.track(recorded));
    }
}
