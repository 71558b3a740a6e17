package org.payledger.ledger.shard.payments;

import static org.payledger.ledger.shard.journal.PaymentPart.NO_CHARGE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Deductions;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.tracking.PaymentState;
import org.payledger.ledger.model.tracking.PaymentState.Attempt;
import org.payledger.ledger.model.tracking.PaymentState.Gap;
import org.payledger.ledger.shard.cases.PaymentCase;

/** Which charge a payment is bound to, and so its totals and what is odd about it. All follow from its state alone. */
final class Binding {

    /** The index of the attempt that is bound, or {@link PaymentPart#NO_CHARGE}. */
    final int bound;

    private final PaymentState state;
    private final List<Attempt> attempts;
    private final long amount;
    private final boolean confirmedWhole;
    private final PaymentTotals itemized;
    private final PaymentTotals totals;

    Binding(PaymentState state, PaymentTerms terms) {
        this.state = state;
        amount = terms.amount();
        attempts = state.attempts();
        // Once a charge has collected a card payment, only its charges say how much is confirmed, and whether it has failed.
        boolean byCharges = terms.processor() != null && !attempts.isEmpty()
                && attempts.stream().anyMatch(attempt -> attempt.collected() && isTrusted(attempt));
        confirmedWhole = state.confirmed() && !byCharges;
        bound = attempts.isEmpty() ? NO_CHARGE : choose();
        itemized = total();
        Gap gap = gap();
        totals = gap == null
                ? itemized
                : new PaymentTotals(itemized.status(), itemized.uncaptured(),
                        itemized.deductions().plus(Deductions.of(gap.left(), 0, 0)));
    }

    /** Whether what was reported of one attempt counts while another is bound. */
    static boolean counts(List<Attempt> attempts, int attempt, int bound) {
        if (attempt == NO_CHARGE || attempt == bound) return true;
        Charge charge = attempts.get(attempt).charge();
        return bound != NO_CHARGE && charge.id().isEmpty()
                && charge.account().equals(attempts.get(bound).charge().account());
    }

    boolean counts(int attempt) {
        return counts(attempts, attempt, bound);
    }

    @Nullable
    Charge charge() {
        return bound == NO_CHARGE ? null : attempts.get(bound).charge();
    }

    @Nullable
    Gap gap() {
        return bound == NO_CHARGE ? null : attempts.get(bound).gap();
    }

    /** That of the bound charge. */
    Release release() {
        Charge charge = charge();
        return charge == null || charge.release() == null ? Release.NONE_KNOWN : charge.release();
    }

    Facts.Status status() {
        return totals.status();
    }

    private Facts.Status judge() {
        if (confirmedWhole || bound != NO_CHARGE) return Facts.Status.SUCCEEDED;
        return state.failed() || chargeFailed() ? Facts.Status.FAILED : Facts.Status.PENDING;
    }

    /** Whether the payment waits for a slow charge. */
    boolean processing() {
        return status() == Facts.Status.PENDING && !attempts.isEmpty()
                && attempts.stream().anyMatch(attempt -> attempt.processing() && isTrusted(attempt));
    }

    /** The ids of the slow charges that are known to be this payment's. */
    List<String> debits() {
        return attempts.stream().filter(attempt -> attempt.processing() && isTrusted(attempt))
                .map(attempt -> attempt.charge().id()).filter(id -> !id.isEmpty()).sorted().toList();
    }

    /** Whether it has failed, and a slow charge that began beside or after the failed ones may yet collect it. */
    boolean triesAgain() {
        return status() == Facts.Status.FAILED && !state.failed()
                && attempts.stream().noneMatch(attempt -> attempt.failed() && !hasEnded(attempt))
                && attempts.stream().anyMatch(attempt -> attempt.processing() && !attempt.failed() && isTrusted(attempt)
                        && !attempt.charge().id().isEmpty());
    }

    /** When the processor made the oldest of the slow charges that have not ended, or 0 if that is not known. */
    long underWaySince() {
        return attempts.stream().filter(attempt -> attempt.processing() && !attempt.failed() && isTrusted(attempt))
                .mapToLong(attempt -> attempt.charge().created()).min().orElse(0);
    }

    PaymentTotals totals() {
        return totals;
    }

    /** Without the refunds that only the charge's total shows. */
    PaymentTotals itemized() {
        return itemized;
    }

    private PaymentTotals total() {
        long captured = captured();
        return new PaymentTotals(judge(), confirmedWhole || captured == 0 ? 0 : Math.max(0, amount - captured),
                bound == NO_CHARGE ? state.deductions() : attempts.get(bound).deductions());
    }

    /** How far refunds and disputes go beyond what was collected. It is negative while there is room. */
    Exact excess() {
        return itemized.deductions().total().subtract(Exact.valueOf(amount - totals.uncaptured()));
    }

    /**
     * Each text holds what an operator would judge by, so that a matter which has changed is a new one.
     *
     * @param version5 whether the entry follows {@code RuleVersion.V0_5}
     */
    List<PaymentCase> matters(boolean version5) {
        List<PaymentCase> matters = new ArrayList<>();
        boolean alsoFailed = state.failed() || (bound == NO_CHARGE ? chargeFailed() : attempts.get(bound).failed());
        if (totals.status() == Facts.Status.SUCCEEDED && alsoFailed) matters.add(PaymentCase.FAILED_AND_SUCCEEDED);
        Exact excess = excess();
        if (excess.signum() > 0 && totals.status() != Facts.Status.FAILED) {
            Deductions sums = itemized.deductions();
            matters.add(new PaymentCase(Case.Kind.EXCESS, "refunds and disputes exceed the payment by " + excess + ": "
                    + sums.refunded() + " refunded, " + sums.lost() + " lost and " + sums.open() + " open, after "
                    + state.disputes() + (state.disputes() == 1 ? " dispute" : " disputes")).besides(failures()));
        }
        for (int attempt = 0; attempt < attempts.size(); attempt++) {
            PaymentCase matter = matterOf(attempt);
            if (matter == null) continue;
            boolean withSums = version5 && matter.kind() == Case.Kind.SECOND_CHARGE;
            matters.add(withSums ? matter.besides(takenBeside(attempts.get(attempt))) : matter);
        }
        return matters;
    }

    /** What has become of a second charge and the bound one. Sums can return to what they were, but the counts only grow. */
    private String takenBeside(Attempt second) {
        Exact ofSecond = second.deductions().total();
        Exact ofBound = totals().deductions().total();
        if (ofSecond.signum() == 0 && ofBound.signum() == 0 && state.disputes() == 0) return failures();
        return "refunds and disputes come to " + ofSecond + " with this charge and " + ofBound
                + " with that one, after "
                + state.disputes() + (state.disputes() == 1 ? " dispute" : " disputes")
                + (failures().isEmpty() ? "" : ", and " + failures());
    }

    private String failures() {
        Integer count = state.failedRefunds();
        return count == null ? "" : count + (count == 1 ? " refund has failed" : " refunds have failed");
    }

    /** Why the ledger does not follow an attempt as it was reported, or null if it does. */
    @Nullable
    PaymentCase matterOf(int index) {
        Attempt attempt = attempts.get(index);
        Charge charge = attempt.charge();
        if (index == bound) {
            long captured = captured();
            boolean agrees = captured == 0 || captured == amount || (captured < amount && !confirmedWhole);
            return agrees
                    ? null
                    : new PaymentCase(Case.Kind.CONTRADICTION,
                            charge.describe() + " collected " + captured + ", but the payment is for " + amount);
        }
        if (counts(index)) return null;
        if (bound == NO_CHARGE && attempt.dates() != null && attempt.dates().succeededAfterFailing()) {
            return new PaymentCase(Case.Kind.CONTRADICTION, charge.describe() + " is said to have collected "
                    + charge.captured()
                    + " after it failed, and counts as failed; if it has, report that as another charge");
        }
        if (attempt.collected() && !hasEnded(attempt)) {
            if (isSuperseded(attempt)) return null;
            Exact disputed = attempt.deductions().disputed().subtract(state.deductions().disputed());
            String collected = charge.describe() + " collected "
                    + (charge.captured() == 0 ? "money" : charge.captured())
                    + (disputed.signum() > 0 ? ", with " + disputed + " disputed" : "");
            return isTrusted(attempt)
                    ? new PaymentCase(Case.Kind.SECOND_CHARGE, collected + ", but the payment has another charge")
                    : new PaymentCase(Case.Kind.UNMATCHED, collected + ", but is not known to be this payment's");
        }
        return attempt.failed() && !isTrusted(attempt)
                ? new PaymentCase(Case.Kind.UNMATCHED,
                        charge.describe() + " failed, but is not known to be this payment's")
                : null;
    }

    /**
     * A processor's times are whole seconds, so a charge and its duplicate may tie. Then the one with more left is the
     * sale, since the other has been given back.
     */
    private int choose() {
        if (attempts.size() == 1) return isCandidate(attempts.getFirst()) ? 0 : NO_CHARGE;
        Comparator<Attempt> order = Comparator.comparing((Attempt attempt) -> attempt.charge().captured() == 0)
                .thenComparing(attempt -> attempt.charge().created() == 0)
                .thenComparingLong(attempt -> attempt.charge().created())
                .thenComparing(attempt -> attempt.deductions().total()
                        .subtract(Exact.valueOf(attempt.charge().captured())))
                .thenComparing(attempt -> attempt.charge().account()).thenComparing(attempt -> attempt.charge().id());
        return IntStream.range(0, attempts.size()).boxed().filter(index -> isCandidate(attempts.get(index)))
                .min(Comparator.comparing(attempts::get, order)).orElse(NO_CHARGE);
    }

    private boolean isCandidate(Attempt attempt) {
        return attempt.collected() && !hasEnded(attempt) && isTrusted(attempt) && !isSuperseded(attempt);
    }

    /** A failure that names no charge may be of another attempt, so it takes back nothing that was collected. */
    static boolean hasEnded(Attempt attempt) {
        return attempt.failed() && !attempt.charge().id().isEmpty();
    }

    /** Whether an attempt with no id is only another account of one that has an id. */
    private boolean isSuperseded(Attempt attempt) {
        Charge charge = attempt.charge();
        return charge.id().isEmpty() && attempts.stream().anyMatch(other -> other.collected()
                && !other.charge().id().isEmpty() && other.charge().account().equals(charge.account()));
    }

    /** The largest total that was reported of the bound charge, or 0 if none was. */
    private long captured() {
        long captured = 0;
        for (int attempt = 0; attempt < attempts.size(); attempt++) {
            if (counts(attempt)) captured = Math.max(captured, attempts.get(attempt).charge().captured());
        }
        return captured;
    }

    private boolean chargeFailed() {
        return !attempts.isEmpty() && attempts.stream().anyMatch(attempt -> attempt.failed() && isTrusted(attempt));
    }

    /** An account that only has the same key, even for the same amount, may be anybody's. */
    private boolean isTrusted(Attempt attempt) {
        return attempt.charge().trusted() || attempts.stream().map(Attempt::charge)
                .anyMatch(other -> other.trusted() && other.account().equals(attempt.charge().account()));
    }
}
