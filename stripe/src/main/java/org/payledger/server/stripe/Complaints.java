package org.payledger.server.stripe;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Fact;
import org.payledger.server.stripe.Adjustments.Payout;
import org.payledger.server.stripe.Adjustments.Verdict;
import org.payledger.server.stripe.RefundNotes.Turn;

/**
 * What a charge's file shows and the ledger does not follow. Each text is an exception for as long as it is among these.
 *
 * @param requests reads the payment's recorded refunds that count by the caller's word alone
 * @param requestsOutliveCharges whether such a refund counts again under the next charge, as one from before cluster version 5 does
 */
record Complaints(boolean ignoreUnnamed, Supplier<List<Fact>> requests, boolean requestsOutliveCharges) {
    private static final String UNNAMED = "the charge has neither " + PaymentName.ID + " nor " + PaymentName.KEY
            + " in its metadata";
    private static final String NO_TOTAL = "the charge has succeeded, and no event has said how much was captured";
    private static final String LACKING = "the charge has refunds of ";
    private static final String COUNTED = "; the ledger counts them as refunded already";
    private static final String UNEXPLAINED = "the charge had refunds of ";
    private static final String TAKEN_BACK = "the ledger took for a release ";
    private static final String PAID_OUT = "the charge has failed, but Stripe has paid out ";
    private static final String MAY_COUNT = "; that may be a recorded refund, which the ledger takes from the next charge"
            + " that collects the payment";
    private static final String RECORDED = "the recorded refund ";
    private static final String WAITS = " is not applied, since its charge's payment, capture or currency is unknown or does not fit";
    private static final String RETURNED = "the refund ";
    private static final String LABEL = "the label of ";

    static Case.Kind kindOf(String complaint) {
        if (isPaidOut(complaint)) return Case.Kind.EXCESS;
        if (complaint.startsWith(RETURNED)) return Case.Kind.UNFOLLOWED;
        return DisputeReports.isContradiction(complaint) || complaint.startsWith(TAKEN_BACK)
                || complaint.startsWith(RECORDED) || complaint.startsWith(LABEL)
                        ? Case.Kind.CONTRADICTION
                        : Case.Kind.UNMATCHED;
    }

    static boolean isOfTotal(String complaint) {
        return complaint.startsWith(LACKING) || complaint.startsWith(UNEXPLAINED);
    }

    static boolean isPaidOut(String complaint) {
        return complaint.startsWith(PAID_OUT);
    }

    /** It belongs in the file of the charge that collected the payment, whose refund will settle it. */
    static String doubt(Fact request, Adjustment release, ChargeFile earlier) {
        return doubtOf(request) + release.id() + " of the earlier charge " + earlier.id + " of " + earlier.payment;
    }

    private static String doubtOf(Fact request) {
        return RECORDED + request.id() + " still counts, but may be only the release ";
    }

    /** Call it once the ledger has the file's notices. */
    List<String> of(ChargeFile file) {
        if (file.name != null && file.isUntouched() && file.listed.isEmpty() && !file.state.lacksTotal())
            return List.of();
        boolean described = !file.state.currency().isEmpty();
        List<String> complaints = new ArrayList<>(file.notes.returned().stream()
                .map(turn -> returned(turn.refund(), turn.returns())).toList());
        if (file.name == null && described && ignoreUnnamed) {
            return file.waiting().stream().filter(one -> file.labels.namesAPayment(one.id())).map(Complaints::waiting)
                    .distinct().toList();
        }
        if (file.name == null && file.state.holdsMoney()) complaints.add(UNNAMED);
        if (file.name != null && file.state.lacksTotal()) complaints.add(NO_TOTAL);
        if (file.name != null && file.missingRefunds().showInLargestTotal()) {
            boolean counts = file.unlisted != null && file.unlisted.amount() > 0;
            complaints.add(lacking(file, file.state.refunded()) + (counts ? COUNTED : ""));
        } else if (file.name != null) {
            file.missingRefunds().unexplainedTotal().ifPresent(total -> complaints.add(unexplained(file, total)));
        }
        Adjustments verdicts = file.adjustments();
        // A refund that was canceled while its charge was under way has moved nothing.
        file.waiting().stream()
                .filter(one -> file.name == null || file.id.isEmpty() || file.isFull()
                        || one.type() != Fact.Type.REFUND_FAILED || !verdicts.awaitsOutcome(one))
                .forEach(one -> complaints.add(waiting(one)));
        if (file.name != null) complaints.addAll(unfollowedMoney(file));
        return Stream
                .concat(complaints.stream(),
                        file.listed.stream().filter(one -> isStandingDoubt(one) || isForgotten(one, file)))
                .distinct()
                .toList();
    }

    /**
     * What the file's own events could have raised in another order, for a file that may have lost its note of that. Those
     * that do not hold now are settled, since the file has the events that they are about.
     */
    static List<String> disproved(ChargeFile file) {
        if (file.name == null) return List.of();
        List<String> complaints = new ArrayList<>(List.of(UNNAMED, NO_TOTAL));
        file.notes.turns().forEach(turn -> IntStream.rangeClosed(1, Math.max(1, turn.returns()))
                .forEach(times -> complaints.add(returned(turn.refund(), times))));
        Stream.concat(file.notes.totals().stream().map(RefundNotes.Total::amount),
                Stream.of(file.state.refunded()).filter(total -> total > 0)).map(total -> lacking(file, total))
                .forEach(text -> complaints.addAll(List.of(text, text + COUNTED)));
        file.notes.totals().forEach(total -> complaints.add(unexplained(file, total)));
        file.all().forEach(one -> complaints.addAll(about(one, file)));
        file.all().stream().filter(one -> one.isRefund() && one.amount() == file.state.rest())
                .forEach(one -> complaints.addAll(List.of(inDoubt(one, true), inDoubt(one, false))));
        return complaints;
    }

    /** Each return is a matter of its own, so that a closed one hides no other. */
    private static String returned(String refund, int times) {
        return RETURNED + refund + " has come back" + (times > 1 ? " " + times + " times" : "") + ", and needs action";
    }

    private static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    private static String lacking(ChargeFile file, long total) {
        return LACKING + total + " " + file.state.currency()
                + " in all, and the events of some have not come";
    }

    static String waiting(Adjustment one) {
        return one.describe() + WAITS;
    }

    private static String inDoubt(Adjustment refund, boolean counts) {
        return refund.describe() + (counts ? " counts, but" : " is not applied, since it")
                + " may be only the release of what was not captured";
    }

    /** Whether a complaint says that of the request for this refund. */
    private static boolean isDoubtOf(Adjustment refund, String complaint) {
        return Stream.of(refund.id(), refund.request()).anyMatch(id -> complaint.startsWith(RECORDED + id + " "));
    }

    private static String paidOut(ChargeFile file, Payout payout) {
        return PAID_OUT + payout.amount() + " " + file.state.currency() + " for the "
                + (payout.isRefund() ? "refund " : "dispute ") + payout.id();
    }

    private static String unexplained(ChargeFile file, RefundNotes.Total total) {
        return UNEXPLAINED + total.amount() + " " + file.state.currency() + " at "
                + instant(total.time())
                + ", without those that had failed, and the events of some have not come";
    }

    /** Those that one entry can raise by itself. */
    private static List<String> about(Adjustment one, ChargeFile file) {
        String paidOut = paidOut(file, Payout.of(one));
        return file.state.failed() ? List.of(waiting(one), paidOut, paidOut + MAY_COUNT) : List.of(waiting(one));
    }

    /** Whether it is about an entry or a return for which the file had no room. */
    private static boolean isForgotten(String complaint, ChargeFile file) {
        Predicate<String> isAbout = id -> complaint.contains(" " + id + " ");
        if (complaint.startsWith(RETURNED)) {
            List<Turn> turns = file.notes.turns();
            return turns.size() >= ChargeFile.MAX_ENTRIES && turns.stream().map(Turn::refund).noneMatch(isAbout);
        }
        if (!file.isFull()) return false;
        if (complaint.startsWith(LABEL)) return file.all().stream().map(Adjustment::id).noneMatch(isAbout);
        return (complaint.endsWith(WAITS) || isPaidOut(complaint))
                && file.all().stream().noneMatch(one -> about(one, file).contains(complaint));
    }

    private boolean isStandingDoubt(String complaint) {
        return complaint.startsWith(RECORDED)
                && requests.get().stream().anyMatch(request -> complaint.startsWith(doubtOf(request)));
    }

    /** Each state that is not applied is a matter of its own, since the operator may have corrected the books for the last. */
    private static List<String> astray(Labels.Label label, ChargeFile file, Adjustments adjustments) {
        String names = " names " + Objects.requireNonNull(label.name()).text() + ", which is not its charge's payment";
        return file.all().stream().filter(one -> one.id().equals(label.object()))
                .flatMap(one -> switch (adjustments.of(one)) {
                    case ASTRAY -> Stream.of(LABEL + one.describe() + names + "; it is not applied");
                    case COUNTS -> Stream.of(LABEL + one.id() + names + "; it already counts for the charge's payment");
                    case VOID, WAITS -> Stream.<String>empty();
                }).toList();
    }

    /** What Stripe has moved, and the ledger's rules cannot follow. */
    private List<String> unfollowedMoney(ChargeFile file) {
        List<String> complaints = new ArrayList<>(DisputeReports.contradictions(file.all(), file.version6));
        Adjustments adjustments = file.adjustments();
        file.labels.astray().forEach(label -> complaints.addAll(astray(label, file, adjustments)));
        adjustments.wronglyTakenBack(file.version6 ? List.of() : file.notes.takenBack()).forEach(one -> complaints
                .add(TAKEN_BACK + one.describe() + ", which is a refund after all and no longer counts"));
        file.provenRelease().stream().filter(file::keepsUnsent).findFirst()
                .ifPresent(release -> Recollection.doubted(requests.get(), release)
                        .forEach(request -> complaints
                                .add(doubtOf(request) + release.id() + " of what was not captured")));
        file.all().stream().filter(adjustments::isTakenForRelease).filter(file::keepsUnsent).findFirst()
                .ifPresent(release -> requests.get().stream()
                        .filter(request -> request.id().equals(release.id()) || request.id().equals(release.request()))
                        .forEach(request -> complaints.add(doubtOf(request) + "of what was not captured")));
        file.all().stream().filter(adjustments::isInDoubt)
                .filter(one -> complaints.stream().noneMatch(listed -> isDoubtOf(one, listed)))
                .map(one -> inDoubt(one, adjustments.of(one) == Verdict.COUNTS)).toList().forEach(complaints::add);
        List<Payout> payouts = adjustments.paidOutOfFailedCharge();
        boolean mayCount = !payouts.isEmpty() && requestsOutliveCharges && !requests.get().isEmpty();
        for (Payout payout : payouts) {
            String text = paidOut(file, payout);
            // From cluster version 6 the ledger lists these, unless both the payout and the failure came before.
            if (file.version6 && !requestsOutliveCharges && !file.listed.contains(text)) continue;
            // Once it has been listed by itself, no request of it is left.
            complaints.add(mayCount && payout.isRefund() && !file.listed.contains(text) ? text + MAY_COUNT : text);
        }
        return complaints;
    }
}
