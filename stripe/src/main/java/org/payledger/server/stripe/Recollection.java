package org.payledger.server.stripe;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.routing.BackgroundGateway;

/** Tells a charge's file what only the ledger has, as after an earlier release or a forced quorum. Its calls block. */
record Recollection(BackgroundGateway ledger, Naming naming, ChargeFile file) {
    private static final int PAGE_ROWS = 1000;

    /**
     * The ledger may have had the charge's capture from elsewhere. An object that names no charge will never learn a total,
     * so it is enough that no money is left to confirm.
     *
     * @param isNotified whether a notification says that the charge has collected, though it may not have been applied yet
     */
    void recallConfirmation(BooleanSupplier isNotified) {
        file.confirmed = !file.state.hasOutcome() && (new Sales(ledger).find(naming.likelyPayment())
                .filter(found -> file.id.isEmpty() ? needsNoConfirming(found) : naming.hasThisCharge(found))
                .isPresent() || (!file.id.isEmpty() && isNotified.getAsBoolean()));
    }

    private static boolean needsNoConfirming(Tracked payment) {
        return PaymentTerms.of(payment.recorded()).processor() == null
                || payment.view().totals().status() == Facts.Status.SUCCEEDED;
    }

    /**
     * Returns whether the release of a partial capture must now be reported as failed, since a caller has recorded it as a
     * refund. Call it once the ledger has the file's notices, after which cluster version 7 refuses such requests.
     */
    boolean recallRecordedRest() {
        if (file.name == null || file.state.failed()) return false;
        if (file.provenRelease().stream().anyMatch(file::keepsUnsent)) recallSellers();
        List<Adjustment> recorded = file.provenRelease().stream()
                .filter(one -> file.keepsUnsent(one) && (!one.request().isEmpty() || isRecorded(one)))
                .toList();
        recorded.forEach(file::noteAskedFor);
        return !recorded.isEmpty();
    }

    /** A request that names a seller is the caller's word that a refund which looks like the release is none. */
    void recallSellers() {
        if (file.all().stream().noneMatch(file.adjustments()::mayBeRelease) && file.notes.takenBack().isEmpty()) return;
        Set<String> named = lines().stream().filter(line -> line.split() != null)
                .flatMap(line -> Stream.of(line.fact().id(), line.idAtProcessor())).collect(Collectors.toSet());
        file.ofSellers = file.all().stream().filter(one -> named.contains(one.id()) || named.contains(one.request()))
                .map(Adjustment::id).collect(Collectors.toSet());
    }

    /** The requests with no id that may be a release, or as well a true refund of its amount. */
    static List<Fact> doubted(List<Fact> requests, Adjustment release) {
        return requests.stream().filter(one -> one.amount() == release.amount() && Fact.isMadeUp(one.id())).toList();
    }

    /** Whether a request waits that may be the release of the uncaptured rest. */
    boolean mayHaveRecordedRest() {
        return requests(naming.view()).stream()
                .anyMatch(one -> one.amount() == file.state.rest() && Release.mayHaveId(one.id()));
    }

    private boolean isRecorded(Adjustment release) {
        return requests(naming.view()).stream().anyMatch(request -> request.id().equals(release.id()));
    }

    void recallRefunds() {
        file.recallRefunds(lines());
    }

    /** A refund that the ledger has counted must be taken back if it is a release, though the file has lost its note. */
    void recallSent() {
        file.noteSent(lines().stream().filter(line -> line.reported() && line.fact().type().isRefund())
                .map(PaymentView.Line::idAtProcessor).collect(Collectors.toSet()));
    }

    /**
     * A request that Stripe carried out as a release would count again under the payment's next charge. Once that has
     * collected the payment, a request of the same amount may as well be for it.
     *
     * @param doubts takes that charge, and the complaint of such a request
     */
    void recallRequests(BiConsumer<Charge, String> doubts) {
        for (Adjustment release : file.unsentReleases()) {
            if (!release.request().isEmpty() || isAskedFor(release, doubts)) file.noteAskedFor(release);
        }
    }

    private boolean isAskedFor(Adjustment release, BiConsumer<Charge, String> doubts) {
        PaymentView view = naming.view();
        List<Fact> requests = requests(view).stream().filter(fact -> fact.amount() == release.amount()).toList();
        if (requests.isEmpty()) return false;
        Charge bound = view.charge();
        if (bound == null || bound.id().equals(file.id)
                || requests.stream().anyMatch(fact -> fact.id().equals(release.id()))) {
            return true;
        }
        doubts.accept(bound, Complaints.doubt(requests.getFirst(), release, file));
        return false;
    }

    /** The recorded refunds that the payment's charge has not reported. */
    static List<Fact> requests(PaymentView view) {
        return view.lines().stream().filter(PaymentView.Line::isWaiting).map(PaymentView.Line::fact).toList();
    }

    void recallDisputes() {
        if (!file.version6 && file.all().stream().anyMatch(Adjustment::isDismissal)) file.oldDisputes().recall(lines());
    }

    /**
     * Releases up to 0.3.0 kept a labelled refund under its label alone, so the ledger cannot tell that refund from a
     * second try. These are the new reports of success that are no later than the failure of their label.
     */
    List<Adjustment> overtakenRefunds() {
        List<Adjustment> labelled = file.unsent().stream()
                .filter(one -> one.type() == Fact.Type.REFUND_SUCCEEDED && !one.request().isEmpty()).toList();
        TransactionId payment = labelled.isEmpty()
                ? null
                : ledger.gateway().ids().parseNotified(naming.likelyPayment());
        // Only the ids of those releases carry no key.
        if (payment == null || payment.keyPrefix() != KeyHash.NO_PREFIX) return List.of();
        Map<String, Long> failures = new HashMap<>();
        String cursor = null;
        do {
            Page<Recorded> page = timeline(payment, cursor);
            for (Recorded later : page.data()) {
                if (later.cause() instanceof Cause.Notification(_, Fact fact, _, _)
                        && fact.type() == Fact.Type.REFUND_FAILED) {
                    failures.putIfAbsent(fact.id(), later.time());
                }
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        return labelled.stream().filter(one -> one.time() <= failures.getOrDefault(one.request(), -1L)).toList();
    }

    private Page<Recorded> timeline(TransactionId payment, @Nullable String cursor) {
        return ledger.call(gateway -> gateway.timeline(payment, cursor, PAGE_ROWS)).join()
                .orElse(new Page<>(List.of(), null));
    }

    private List<PaymentView.Line> lines() {
        PaymentView view = naming.view();
        return view.charge() == null || view.charge().id().equals(file.id) ? view.lines() : List.of();
    }
}
