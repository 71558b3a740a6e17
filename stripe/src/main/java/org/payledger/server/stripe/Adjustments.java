package org.payledger.server.stripe;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Release.Proof;
import org.payledger.server.stripe.Adjustment.Nature;
import org.payledger.server.stripe.Adjustment.Origin;
import org.payledger.server.stripe.ChargeState.Release;
import org.payledger.server.stripe.ChargeState.Stage;

/** A charge's refunds and disputes, and the rule for which of them moved the payment's money. */
final class Adjustments {
    enum Verdict {
        COUNTS,
        /** It moved nothing, or only released an amount that was never captured. */
        VOID,
        /** More must be known of the charge first, or an operator has {@linkplain ChargeFile#closed taken it over}. */
        WAITS,
        /** Its own label names another payment, and the ledger has not heard of it. */
        ASTRAY
    }

    /** What a refund or a dispute has taken. */
    record Payout(boolean isRefund, String id, long amount) {
        static Payout of(Adjustment one) {
            return new Payout(one.isRefund(), one.id(), one.amount() - one.reinstated());
        }
    }

    private final ChargeState charge;
    private final List<Adjustment> refunds;
    private final List<Adjustment> disputes;
    private final Map<String, Nature> natures = new HashMap<>();
    private final String release;
    private final Predicate<Adjustment> isFirst;
    /** Whether the totals show a release beside all the refunds that events have described. */
    private final boolean roomForRelease;
    private final RefundNotes notes;
    private final boolean version6;
    private final Predicate<String> isHeldBack;
    private final List<String> closed;
    private final Predicate<String> wouldConfirm;

    /** @param sent the ids of those that the ledger may have counted */
    Adjustments(ChargeFile file, Set<String> sent) {
        version6 = file.version6;
        charge = file.state;
        notes = file.notes;
        closed = file.closed;
        List<Adjustment> all = file.all();
        Set<String> astray = file.labels.astray().stream().map(Labels.Label::object).collect(Collectors.toSet());
        boolean confirmed = file.confirmed;
        isHeldBack = id -> astray.contains(id) && !sent.contains(id);
        wouldConfirm = id -> !charge.hasOutcome() && !confirmed && !sent.contains(id);
        refunds = all.stream().filter(Adjustment::isRefund).toList();
        disputes = all.stream().filter(one -> !one.isRefund()).toList();
        // A label proves nothing of a refund that has been seen without one.
        Set<String> seenBare = refunds.stream()
                .filter(one -> one.request().isEmpty() && one.origin().nature() == Nature.UNKNOWN).map(Adjustment::id)
                .collect(Collectors.toSet());
        for (Adjustment refund : refunds) {
            Origin origin = refund.origin();
            boolean isKnown = origin.nature() == Nature.RELEASE || (origin.nature() == Nature.GENUINE
                    && !(refund.amount() == charge.rest() && (seenBare.contains(refund.id()) || stoodAlone(refund))));
            boolean madeByCapture = refund.amount() == charge.rest() && !origin.apiRequest().isEmpty()
                    && origin.apiRequest().equals(charge.captureRequest());
            // The release of an authorisation cannot fail.
            Nature nature = isKnown
                    ? origin.nature()
                    : madeByCapture
                            ? Nature.RELEASE
                            : refund.type() == Fact.Type.REFUND_FAILED ? Nature.GENUINE : Nature.UNKNOWN;
            natures.merge(refund.id(), nature, (one, other) -> one.compareTo(other) >= 0 ? one : other);
        }
        // A capture releases at most once. Of two refunds that look alike, the release is the one that came first.
        long first = refunds.stream().mapToLong(refund -> refund.origin().created()).min().orElse(0);
        isFirst = refund -> refund.origin().created() == first && !isOfOtherRequest(refund);
        roomForRelease = !sent.isEmpty() && charge.refunded() - charge.rest() >= sum(charge.refunded(), _ -> true);
        // Taking a counted refund back is final and frees its money, so that needs a proof.
        Predicate<Adjustment> mayBeTakenBack = isFirst
                .and(refund -> stoodAlone(refund) || notes.takenBack().contains(refund.id()));
        release = refunds.isEmpty()
                ? ""
                : refunds.stream()
                        .filter(refund -> natures.get(refund.id()) == Nature.RELEASE
                                || (looksLikeRelease(refund)
                                        && (!sent.contains(refund.id()) || mayBeTakenBack.test(refund))))
                        .min(Comparator.comparing((Adjustment refund) -> natures.get(refund.id()) != Nature.RELEASE)
                                .thenComparingLong(refund -> refund.origin().created())
                                .thenComparing(refund -> file.ofSellers.contains(refund.id())))
                        .map(Adjustment::id).orElse("");
    }

    private boolean looksLikeRelease(Adjustment refund) {
        return charge.restWasRefunded() && mayBeRelease(refund) && !cameAfterRelease(refund);
    }

    /** Whether the payment's sum depends on this being the release or a refund, and nothing shows which it is. */
    boolean isInDoubt(Adjustment one) {
        if (one.type() != Fact.Type.REFUND_SUCCEEDED) return false;
        if (isTakenForRelease(one)) return proofOf(one) == Proof.NONE;
        return release.isEmpty() && !roomForRelease && looksLikeRelease(one) && isFirst.test(one)
                && of(one) == Verdict.COUNTS;
    }

    /** Whether the rest had been refunded before it was made. An event and its object may differ a little in their times. */
    private boolean cameAfterRelease(Adjustment refund) {
        long made = refund.origin().created() - (isOfOtherRequest(refund) ? 0 : TimeUnit.MINUTES.toMicros(1));
        return notes.totals().stream().anyMatch(total -> total.amount() >= charge.rest() && total.time() < made);
    }

    /** Whether nothing but the release stood refunded at a time after it was made, so that it is that or has failed. */
    private boolean stoodAlone(Adjustment refund) {
        return charge.restWasRefunded() && notes.totals().stream().anyMatch(
                total -> total.isOfAnEdit() && total.amount() == charge.rest()
                        && total.time() > refund.origin().created());
    }

    /** Whether only its balance transaction can tell for certain that it is a refund. */
    boolean mayBeRelease(Adjustment one) {
        return one.isRefund() && one.amount() == charge.rest() && natures.get(one.id()) == Nature.UNKNOWN
                && charge.release() != Release.NONE_AFTER_SEVERAL_CAPTURES;
    }

    /** Whether it seems to be a caller's refund, and is the only sign of a release that may have been made. */
    boolean mayHideRelease(Adjustment one) {
        return release.isEmpty() && one.type() == Fact.Type.REFUND_SUCCEEDED && one.amount() == charge.rest()
                && natures.get(one.id()) == Nature.GENUINE
                && (charge.restWasRefunded() || charge.release() == Release.UNKNOWN);
    }

    Verdict of(Adjustment one) {
        if (awaitsOutcome(one)) return Verdict.WAITS;
        Verdict verdict = byItself(one);
        return verdict == Verdict.COUNTS && closed.contains(one.id()) ? Verdict.WAITS : verdict;
    }

    /** Whether it would count, if its charge {@linkplain ChargeState#hasOutcome had an outcome}. */
    boolean awaitsOutcome(Adjustment one) {
        return wouldConfirm.test(one.id()) && !(version6 && one.isDismissal()) && byItself(one) == Verdict.COUNTS;
    }

    /** What shows that one which {@link #isTakenForRelease} is the release. */
    Proof proofOf(Adjustment one) {
        return natures.get(release) == Nature.RELEASE || stoodAlone(one) ? Proof.CERTAIN : Proof.NONE;
    }

    boolean isTakenForRelease(Adjustment one) {
        return charge.captured() > 0 && one.id().equals(release) && of(one) == Verdict.VOID;
    }

    /** Whether it is known to have been made by another API request than the capture. */
    private boolean isOfOtherRequest(Adjustment refund) {
        String request = refund.origin().apiRequest();
        return !request.isEmpty() && !charge.captureRequest().isEmpty() && !request.equals(charge.captureRequest());
    }

    private Verdict byItself(Adjustment one) {
        if (one.type() == null || (!version6 && one.isDismissal() && !endsHold(one))) return Verdict.VOID;
        if (isHeldBack.test(one.id())) return Verdict.ASTRAY;
        if (!charge.currency().isEmpty() && !charge.currency().equals(one.currency())) return Verdict.WAITS;
        if (!one.isRefund()) return Verdict.COUNTS;
        if (mayReleaseAll(one)) return charge.stage() == Stage.ENDED ? Verdict.VOID : Verdict.WAITS;
        if (natures.get(one.id()) == Nature.GENUINE) return Verdict.COUNTS;
        if (one.id().equals(release) || natures.get(one.id()) == Nature.RELEASE) return Verdict.VOID;
        if (charge.failed()) return charge.declined() && isBooked(one) ? Verdict.COUNTS : Verdict.VOID;
        if (charge.stage() == Stage.AUTHORIZED) return Verdict.WAITS;
        boolean undecided = release.isEmpty() && charge.release() == Release.UNKNOWN
                && (mayBeRelease(one) || (charge.captured() > 0 && charge.amount() == 0));
        return undecided ? Verdict.WAITS : Verdict.COUNTS;
    }

    /** Whether a dismissal's dispute has been reported in no other state. */
    boolean standsAlone(Adjustment dismissal) {
        return disputes.stream().noneMatch(other -> other.id().equals(dismissal.id()) && !other.isDismissal());
    }

    private boolean endsHold(Adjustment dismissal) {
        return !standsAlone(dismissal) && disputes.stream().noneMatch(other -> other.outlasts(dismissal));
    }

    /** A caller may give the release of a whole authorisation a reason or metadata, but Stripe books nothing for it. */
    private boolean mayReleaseAll(Adjustment refund) {
        boolean mayBeAll = charge.amount() == 0 ? charge.stage() == Stage.ENDED : refund.amount() == charge.amount();
        return refund.type() == Fact.Type.REFUND_SUCCEEDED && mayBeAll
                && charge.captured() == 0 && !charge.declined()
                && (charge.stage() == Stage.AUTHORIZED || charge.stage() == Stage.ENDED)
                && natures.get(refund.id()) == Nature.GENUINE && refund.origin().transaction().isEmpty();
    }

    private boolean isBooked(Adjustment refund) {
        return refunds.stream().anyMatch(one -> one.id().equals(refund.id()) && !one.origin().transaction().isEmpty());
    }

    /** The refunds that count and have not failed, each once. */
    private Stream<Adjustment> standingRefunds() {
        Set<String> seen = refunds.stream().filter(one -> one.type() == Fact.Type.REFUND_FAILED).map(Adjustment::id)
                .collect(Collectors.toCollection(HashSet::new));
        return refunds.stream().filter(one -> of(one) == Verdict.COUNTS && seen.add(one.id()));
    }

    /** Those of some refunds that were taken back as releases, and have turned out to be refunds after all. */
    List<Adjustment> wronglyTakenBack(List<String> ids) {
        return ids.isEmpty() ? List.of() : standingRefunds().filter(one -> ids.contains(one.id())).toList();
    }

    /** What Stripe has paid out of a charge that then failed, and has not taken back. */
    List<Payout> paidOutOfFailedCharge() {
        if (!charge.failed()) return List.of();
        return Stream
                .concat(standingRefunds().filter(this::isBooked).map(Payout::of),
                        DisputeReports.each(disputes)
                                .map(dispute -> new Payout(false, dispute.id(),
                                        dispute.withdrawn())))
                .filter(payout -> payout.amount > 0).toList();
    }

    /** Whether a running total of the charge's refunds is more than some of those that events have described. */
    boolean lacksRefunds(long total, Predicate<Adjustment> counted) {
        return charge.holdsMoney() && total > sum(total, counted) + (lacksRelease() ? charge.rest() : 0);
    }

    /** How much of a running total can be neither a refund that events have described nor a release. */
    long leastBeyond(long total) {
        long rest = release.isEmpty() && !charge.restWasNotRefunded() ? charge.rest() : 0;
        return Math.max(0, total - sum(total, _ -> true) - rest);
    }

    private long sum(long most, Predicate<Adjustment> counted) {
        return refunds.stream().filter(counted)
                .collect(Collectors.toMap(Adjustment::id, Adjustment::amount, Math::max)).values().stream()
                .reduce(0L, (sum, amount) -> Math.min(sum + amount, most));
    }

    /** Whether events have described fewer of the charge's refunds than this. */
    boolean areFewerThan(long count) {
        long known = refunds.stream().map(Adjustment::id).distinct().count();
        return charge.holdsMoney() && count > known + (lacksRelease() ? 1 : 0);
    }

    /** Whether the rest was refunded, and no event has described that refund. */
    boolean lacksRelease() {
        return release.isEmpty() && charge.restWasRefunded();
    }
}
