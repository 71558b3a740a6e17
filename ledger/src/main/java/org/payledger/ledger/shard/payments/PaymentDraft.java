package org.payledger.ledger.shard.payments;

import static org.payledger.ledger.shard.journal.PaymentPart.NO_CHARGE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Deductions;
import org.payledger.ledger.model.DisputeReport;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.PaymentState;
import org.payledger.ledger.model.tracking.PaymentState.Attempt;
import org.payledger.ledger.model.tracking.PaymentState.Dates;
import org.payledger.ledger.model.tracking.PaymentState.Gap;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentPart.Alias;
import org.payledger.ledger.shard.journal.PaymentPart.Dispute;
import org.payledger.ledger.shard.journal.PaymentPart.Effect;
import org.payledger.ledger.shard.journal.PaymentPart.Refund;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.journal.PaymentRows.Pairs;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * A change to what is known of one payment. Nothing is stored before {@link #save}, since the money that it moves may
 * first need rights. It reads only the rows that the change is about.
 */
final class PaymentDraft {
    private record PartId(boolean refund, String id) {
        static PartId of(PaymentPart part) {
            return new PartId(part instanceof Refund, part.id());
        }
    }

    /** What was odd about the changed parts before the change, and what is after it. */
    final List<PaymentCase> mattersBefore = new ArrayList<>();
    final List<PaymentCase> mattersAfter = new ArrayList<>();
    /** Whether a caller could see the change, so that it belongs in the journal. */
    boolean visible;
    /** The attempt that the notice was about. */
    int attempt = NO_CHARGE;
    /** How many rows of parts it has gone through. */
    long visited;

    private final PaymentRows rows;
    private final Recorded recorded;
    private final long payment;
    private final boolean version5;
    private final boolean version7;
    private final RefundLabels labels = new RefundLabels(this);
    private final boolean hasSplits;
    /** Whether only a captured total lets a charge collect it. A wallet payment has no money to confirm. */
    private final boolean needsTotal;
    private final BooleanSupplier isOld;
    private final int storedParts;
    private final List<Attempt> attempts;
    private final Map<PartId, PaymentPart> changedParts = new LinkedHashMap<>();
    private final Map<Long, Pairs> changedPairs = new LinkedHashMap<>();
    private boolean confirmed;
    private boolean failed;
    private Deductions deductions;
    private int parts;
    private int requests;
    private int disputes;
    private int failedRefunds;

    /** @param isOld whether the payment may have had facts before cluster version 5 */
    PaymentDraft(PaymentRows rows, Recorded recorded, PaymentState state, RuleVersion version, BooleanSupplier isOld) {
        var made = (Cause.Payment) recorded.cause();
        this.recorded = recorded;
        this.isOld = isOld;
        hasSplits = made.feesEntry() > Cause.Payment.MERCHANT + 1;
        version5 = version.atLeast(RuleVersion.V0_5);
        version7 = version.atLeast(RuleVersion.V0_7);
        needsTotal = version7 && made.processor() != null;
        this.rows = rows;
        payment = recorded.position();
        confirmed = state.confirmed();
        failed = state.failed();
        deductions = state.deductions();
        attempts = new ArrayList<>(state.attempts());
        parts = state.parts();
        storedParts = parts;
        requests = state.requests();
        disputes = state.disputes();
        failedRefunds = Objects.requireNonNullElse(state.failedRefunds(), 0);
    }

    PaymentState state() {
        return new PaymentState(confirmed, failed, deductions, List.copyOf(attempts), parts, requests, disputes,
                failedRefunds == 0 ? null : failedRefunds);
    }

    void save() {
        changedParts.values().forEach(part -> rows.put(payment, part));
        changedPairs.forEach((amount, pairs) -> rows.put(payment, amount, pairs));
    }

    Refund refund(String id) {
        return part(true, id) instanceof Refund refund ? refund : Refund.unknown(id);
    }

    Stream<Refund> storedRefunds() {
        return stored().stream().filter(Refund.class::isInstance).map(Refund.class::cast);
    }

    Stream<Refund> changedRefunds() {
        return changedParts.values().stream().filter(Refund.class::isInstance).map(Refund.class::cast);
    }

    private List<PaymentPart> stored() {
        visited += storedParts;
        return rows.parts(payment);
    }

    /** Adds a caller's request, and returns its refund. */
    Refund ask(String id, PaymentPart.Request kind, long amount, int split) {
        Refund asked = refund(id).ask(kind, amount);
        put(split == PaymentPart.Share.ALL ? asked : asked.naming(split));
        visible = true;
        if (version7) labels.settle(id);
        narrowGap();
        return refund(id);
    }

    /** Notes that the id of a failed refund is a request's, so that the refund is taken for no other. */
    void refuse(String id) {
        Refund known = labels.row(id);
        put(known.with(known.labels().asRefused()));
        labels.settle(id);
    }

    void join(Notice notice) {
        switch (notice) {
            case Notice.Plain(Fact stated, long time) -> {
                Fact fact = stated.plain();
                failed |= fact.type() == Fact.Type.PAYMENT_FAILED;
                confirmed |= fact.type() != Fact.Type.PAYMENT_FAILED;
                if (fact.type().isRefund()) joinRefund(fact, Alias.NONE);
                if (fact.type().isDispute()) joinDispute(fact, 0, time, null);
            }
            case Notice.Authorized _,Notice.Claim _ -> {
            }
            case Notice.Processing(Charge charge) -> joinAttempt(charge, true, false, false);
            case Notice.Captured(Charge charge, Long time) -> {
                joinAttempt(charge, false, true, false);
                if (time != null) date(new Dates(time, 0));
            }
            case Notice.Failed(Charge charge, Long time) -> {
                joinAttempt(charge, false, false, true);
                if (time != null) date(new Dates(0, time));
            }
            case Notice.Refund(Charge charge, Fact fact, String request, long time) -> {
                joinAttempt(charge, false, true, false);
                joinRefund(fact, request.equals(fact.id()) && !version7 ? Alias.NONE : new Alias(request, time));
            }
            case Notice.Dispute dispute -> {
                joinAttempt(dispute.charge(), false, dispute.collects(), false);
                joinDispute(dispute.fact(), dispute.reinstated(), dispute.time(), dispute.report());
            }
            case Notice.Unlisted unlisted -> {
                joinAttempt(unlisted.charge(), false, false, false);
                Gap known = attempts.get(attempt).gap();
                if (known == null || unlisted.generation() > known.latest().generation())
                    attempts.set(attempt, attempts.get(attempt).with(new Gap(unlisted, 0)));
            }
        }
        narrowGap();
    }

    /** Takes the refunds that a caller would see off the unlisted ones of the bound charge. */
    private void narrowGap() {
        if (!hasGap()) return;
        var binding = new Binding(state(), PaymentTerms.of(recorded));
        Gap gap = binding.gap();
        if (gap == null) return;
        Set<String> known = Set.copyOf(gap.latest().known());
        List<PaymentPart> all = Stream.concat(changedParts.values().stream(),
                stored().stream().filter(part -> !changedParts.containsKey(PartId.of(part)))).toList();
        long left = PaymentViews.of(binding, all, RuleVersion.V0_9).lines().stream()
                .filter(line -> line.fact().type().isRefund() && line.ended() == null
                        && !known.contains(line.idAtProcessor()))
                .mapToLong(line -> line.fact().amount())
                .reduce(gap.latest().amount(), (rest, amount) -> Math.max(0, rest - amount));
        attempts.set(binding.bound, attempts.get(binding.bound).with(new Gap(gap.latest(), left)));
    }

    private boolean hasGap() {
        for (int i = 0; i < attempts.size(); i++) {
            Gap gap = attempts.get(i).gap();
            if (gap != null && gap.latest().amount() > 0) return true;
        }
        return false;
    }

    /** A joined notice as the journal records it. A whole report gives how its dispute now stands, so no reader must order them. */
    Notice recorded(Notice notice) {
        if (notice instanceof Notice.Unlisted unlisted)
            return new Notice.Unlisted(unlisted.charge(), unlisted.amount(), List.of(), 0);
        if (!(notice instanceof Notice.Dispute report && report.movements() != null
                && part(false, report.fact().id()) instanceof Dispute now && now.latest() != null && now.exists())) {
            return notice;
        }
        return new Notice.Dispute(report.charge(), now.fact(), now.reinstated(), report.time(),
                now.latest().movements(), now.withdrawnSinceWin() == 0 ? null : now.withdrawnSinceWin());
    }

    /** Adds what the change means for the money that failed charges have paid out. Call it before {@link #save}. */
    void notePayouts(PaymentState before, String currency) {
        if (parts == 0 || !anyCancels(attempts)) return;
        // A charge that is new to the payment has no stored parts.
        boolean justEnded = attempt != NO_CHARGE && attempt < before.attempts().size()
                && cancels(attempts.get(attempt)) && !cancels(before.attempts().get(attempt));
        List<PaymentPart> stored = justEnded
                ? stored().stream()
                        .filter(part -> part.attempts().contains(attempt) || changedParts.containsKey(PartId.of(part)))
                        .toList()
                : changedParts.keySet().stream().flatMap(id -> Stream.ofNullable(rows.part(payment, id.refund, id.id)))
                        .toList();
        mattersBefore.addAll(new Payouts(before.attempts(), currency).among(stored.stream()));
        mattersAfter.addAll(new Payouts(attempts, currency).among(Stream.concat(changedParts.values().stream(),
                stored.stream().filter(part -> !changedParts.containsKey(PartId.of(part))))));
    }

    /** Replaces a part, and keeps the totals in step. */
    void put(PaymentPart next) {
        PartId id = PartId.of(next);
        PaymentPart known = part(id.refund, id.id);
        if (next.equals(known)) return;
        visible |= isShown(next) && (known == null || !isShown(known) || !known.fact().equals(next.fact())
                || !PaymentPart.effects(known).equals(PaymentPart.effects(next)));
        if (known != null) {
            count(known, -1);
            PaymentPart.effects(known).forEach(effect -> apply(effect.negate()));
            // What held only between two steps of this draft was never listed.
            if (version7 && changedParts.containsKey(id)) matters(known).forEach(mattersAfter::remove);
            else
                mattersBefore.addAll(matters(known));
            if (known instanceof Refund old && next instanceof Refund now && now.storedLabels() != null)
                OldDoubles.matterOf(old).ifPresent(mattersBefore::add);
        }
        count(next, 1);
        PaymentPart.effects(next).forEach(this::apply);
        mattersAfter.addAll(matters(next));
        changedParts.put(id, next);
    }

    private static boolean isShown(PaymentPart part) {
        return switch (part) {
            case Refund refund -> refund.amount() > 0;
            case Dispute dispute -> dispute.exists();
        };
    }

    private void joinAttempt(Charge charge, boolean processing, boolean collected, boolean ended) {
        attempt = indexOf(charge::isSameAs);
        if (attempt == attempts.size() && version5) attempt = indexOf(charge::isOwnUnderAnotherName);
        boolean isNew = attempt == attempts.size();
        long strangers = version7 ? strangers() : 0;
        if (isNew) {
            Deductions shared = attempts.stream()
                    .filter(other -> other.charge().id().isEmpty() && other.charge().account().equals(charge.account()))
                    .map(Attempt::deductions).findAny().orElse(deductions);
            attempts.add(new Attempt(charge, false, false, false, shared, null, null));
        }
        Attempt known = attempts.get(attempt);
        boolean confirms = collected && !(needsTotal && charge.lacksTotal());
        Attempt next = new Attempt(known.charge().join(charge), known.processing() || processing,
                known.collected() || confirms, known.failed() || ended, known.deductions(), known.dates(), known.gap());
        visible |= next.collected() != known.collected() || next.failed() != known.failed()
                || next.processing() != known.processing() || next.charge().captured() != known.charge().captured();
        visible |= version5 && next.charge().trusted() != known.charge().trusted();
        attempts.set(attempt, next);
        // A repeated failure of an old payment counts too, since version 4 cancelled nothing.
        if (version5 && storedParts > 0 && !isNew && cancels(next)
                && (!cancels(known) || (ended && (!version7 || isOld.getAsBoolean())))) {
            for (PaymentPart part : stored()) {
                if (part instanceof Refund refund
                        && (refund.attempts().contains(attempt) || refund.tries().failures().contains(attempt))) {
                    put(refund.cancel());
                }
            }
        }
        if (strangers > 0 && strangers() < strangers) {
            storedRefunds().filter(refund -> !refund.labels().borne().isEmpty())
                    .forEach(refund -> labels.settle(refund.id()));
        }
    }

    private long strangers() {
        return attempts.stream().filter(this::isStranger).count();
    }

    private boolean isStranger(Attempt one) {
        return attempts.stream().map(Attempt::charge).filter(Charge::trusted).map(Charge::account)
                .noneMatch(one.charge().account()::equals);
    }

    /** Whether only accounts that may have the payment's key by chance have reported a refund. */
    boolean isOfStrangers(Refund refund) {
        return refund.ownAttempts().stream()
                .allMatch(own -> own != NO_CHARGE && isStranger(attempts.get(own)));
    }

    private void date(Dates more) {
        if (version7) attempts.set(attempt, attempts.get(attempt).dated(more));
    }

    /** The size of the list if none fits. */
    private int indexOf(Predicate<Charge> fits) {
        int index = 0;
        while (index < attempts.size() && !fits.test(attempts.get(index).charge()))
            index++;
        return index;
    }

    /** Whether a request that was carried out under an attempt has ended with it, so that it takes nothing of the next. */
    static boolean cancels(Attempt attempt) {
        return Binding.hasEnded(attempt) && attempt.charge().trusted();
    }

    static boolean anyCancels(List<Attempt> attempts) {
        for (int i = 0; i < attempts.size(); i++) {
            if (cancels(attempts.get(i))) return true;
        }
        return false;
    }

    private void joinRefund(Fact fact, Alias given) {
        Alias alias = version7 ? labels.bear(fact.id(), given) : given;
        Refund known = refund(fact.id());
        // Release 0.3.0 moved a refund to its alias by storing the processor's id as failed.
        if (known.inherited() && known.failed() && !alias.id().isEmpty() && refund(alias.id()).inherited()
                && !refund(alias.id()).failed()) {
            known = Refund.unknown(fact.id());
        }
        if (version5 && fact.type() == Fact.Type.REFUND_FAILED && !known.failed()) failedRefunds++;
        if (!version7) {
            joinRefundAsBefore(known, fact, alias);
            return;
        }
        List<Integer> own = andThisAttempt(known.ownAttempts());
        Refund next = known.notice(fact, alias).under(andThisAttempt(known.attempts()));
        if (known.storedLabels() != null || !alias.id().isEmpty())
            next = next.with(known.labels().bearing(alias).noticedUnder(own));
        put(withFailure(next, fact));
        labels.settle(fact.id());
    }

    /** Before version 7, a request kept what each notice that ever named it had said. */
    private void joinRefundAsBefore(Refund known, Fact fact, Alias alias) {
        if (!alias.id().isEmpty()) {
            Refund request = refund(alias.id());
            if (version5) request = request.keepLesser(fact.amount());
            put(withFailure(request.cite(fact.amount()).under(withThisAttempt(request)), fact));
        }
        put(withFailure(known.notice(fact, alias).under(withThisAttempt(known)), fact));
        Refund joined = refund(fact.id());
        if (hasSplits && !joined.alias().id().isEmpty()) {
            put(refund(joined.alias().id()).carriedBy(fact.id(), !joined.failed()));
        }
    }

    private Refund withFailure(Refund refund, Fact fact) {
        if (!version5 || attempt == NO_CHARGE) return refund;
        Refund tried = fact.type() == Fact.Type.REFUND_FAILED ? refund.failedUnder(attempt) : refund;
        return cancels(attempts.get(attempt)) ? tried.cancel() : tried;
    }

    /** The attempts of a refund once it has been reported under the notice's too. */
    private List<Integer> withThisAttempt(Refund refund) {
        List<Integer> earlier = refund.attempts();
        if (earlier.isEmpty()) return List.of(attempt);
        List<Integer> joined = earlier.stream().map(this::shared).distinct().toList();
        boolean covered = joined.stream().anyMatch(other -> Binding.counts(attempts, attempt, other)
                || Binding.counts(attempts, other, attempt));
        if (covered || !version5) return joined;
        return Stream.concat(joined.stream(), Stream.of(attempt)).toList();
    }

    private List<Integer> andThisAttempt(List<Integer> earlier) {
        return earlier.isEmpty() ? List.of(attempt) : joined(Stream.concat(earlier.stream(), Stream.of(attempt)));
    }

    /**
     * The attempts of a part that was reported under several, of which no two count together. Without a charge it always
     * counts, and a charge with no id is the one that another notice names.
     */
    List<Integer> joined(Stream<Integer> reported) {
        List<Integer> all = reported.distinct().sorted().toList();
        if (all.contains(NO_CHARGE)) return List.of(NO_CHARGE);
        return all.stream().filter(one -> !attempts.get(one).charge().id().isEmpty()
                || all.stream().noneMatch(other -> !other.equals(one) && Binding.counts(attempts, one, other)))
                .toList();
    }

    /** Whether two refunds were made on one charge. */
    boolean meet(Refund one, Refund other) {
        return other.ownAttempts().stream().anyMatch(tried -> meets(one, tried));
    }

    boolean meets(Refund refund, int tried) {
        return refund.ownAttempts().stream()
                .anyMatch(own -> Binding.counts(attempts, own, tried) || Binding.counts(attempts, tried, own));
    }

    /** Whether a refund has ended with a charge that it was made on. */
    boolean hasEnded(Refund refund) {
        return refund.tries().cancelled()
                && refund.ownAttempts().stream().anyMatch(own -> own != NO_CHARGE && cancels(attempts.get(own)));
    }

    private void joinDispute(Fact fact, long reinstated, long time, @Nullable DisputeReport report) {
        if (!(part(false, fact.id()) instanceof Dispute known)) {
            put(Dispute.of(attempt, fact, reinstated, time, report));
            return;
        }
        int first = shared(known.attempt());
        Dispute next = known.join(Dispute.of(first, fact, reinstated, time, report), version5 && first != NO_CHARGE);
        // Reconciling needs their count, though a withdrawal and its return leave a won dispute as it was.
        visible |= version7 && next.furthest().type() == Fact.Type.DISPUTE_WON
                && movementsOf(next) > movementsOf(known);
        put(version7 ? next.under(andThisAttempt(known.attempts()), known.furthest().amount() != fact.amount()) : next);
    }

    private static int movementsOf(Dispute dispute) {
        return dispute.latest() == null ? 0 : dispute.latest().movements();
    }

    /** The attempt of a part that was reported under another before. Without a charge it always counts. */
    private int shared(int earlier) {
        if (earlier == NO_CHARGE || attempt == NO_CHARGE) return NO_CHARGE;
        return Binding.counts(attempts, earlier, attempt) ? attempt : earlier;
    }

    private @Nullable PaymentPart part(boolean refund, String id) {
        visited++;
        PaymentPart changed = changedParts.get(new PartId(refund, id));
        return changed != null || storedParts == 0 ? changed : rows.part(payment, refund, id);
    }

    private void count(PaymentPart part, int sign) {
        parts += sign;
        if (part instanceof Dispute dispute && dispute.exists()) disputes += sign;
        if (part instanceof Refund refund && refund.asked() > 0) requests += sign;
    }

    private void apply(Effect effect) {
        Pairs before = Pairs.NONE;
        Pairs after = Pairs.NONE;
        if (effect.waiting() != 0 || effect.free() != 0) {
            before = changedPairs.computeIfAbsent(effect.amount(),
                    amount -> storedParts == 0 ? Pairs.NONE : rows.pairs(payment, amount));
            after = before.plus(effect);
            changedPairs.put(effect.amount(), after);
        }
        for (int index = NO_CHARGE; index < attempts.size(); index++) {
            int bound = index;
            IntPredicate counts = other -> Binding.counts(attempts, other, bound);
            if (!counts.test(effect.attempt())) continue;
            long unpaired = (paired(before, counts) - paired(after, counts)) * effect.amount();
            Deductions change = effect.deductions().plus(Deductions.of(unpaired, 0, 0));
            if (bound == NO_CHARGE) {
                deductions = deductions.plus(change);
            } else {
                attempts.set(bound, attempts.get(bound).with(attempts.get(bound).deductions().plus(change)));
            }
        }
    }

    private static int paired(Pairs pairs, IntPredicate counts) {
        int waiting = 0;
        int free = 0;
        for (Pairs.Count count : pairs.counts()) {
            if (!counts.test(count.attempt())) continue;
            waiting += count.waiting();
            free += count.free();
        }
        return Math.min(waiting, free);
    }

    private static List<PaymentCase> matters(PaymentPart part) {
        List<PaymentCase> matters = new ArrayList<>();
        switch (part) {
            case Refund refund -> {
                long reported = Math.max(refund.noticed(), refund.cited());
                if (refund.varied() || (refund.asked() > 0 && reported > 0 && reported != refund.asked())) {
                    matters.add(PaymentCase.amountsDiffer(
                            new Fact(Fact.Type.REFUND_SUCCEEDED, refund.id(), Math.max(reported, refund.asked()))));
                }
            }
            case Dispute dispute -> {
                if (dispute.varied()) matters.add(PaymentCase.amountsDiffer(dispute.fact()));
                boolean both = dispute.lostAt() != Dispute.NEVER && dispute.wonAt() != Dispute.NEVER;
                if (both && dispute.withdrawnSinceWin() == 0
                        && (dispute.lostAt() == 0 || dispute.wonAt() <= dispute.lostAt())) {
                    matters.add(new PaymentCase(Case.Kind.CONTRADICTION, "dispute " + dispute.fact().id()
                            + " was reported as both won and lost, and counts as won"));
                }
            }
        }
        return matters;
    }
}
