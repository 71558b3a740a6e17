package org.payledger.server.stripe;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.notices.ChargeStore.Saving;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.api.Notification;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.stripe.Adjustment.Nature;
import org.payledger.server.stripe.KnownCharges.Candidates;
import org.payledger.server.stripe.RefundNotes.Turn;
import org.payledger.server.stripe.StripeEvents.Result;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Follows one event: adds it to its charge's file, asks Stripe for what is missing, and tells the ledger whatever the
 * file now shows. What cannot be followed is listed as an exception, which is withdrawn once it can. It blocks.
 */
record Follower(BackgroundGateway ledger, ChargeFiles files, StripeApi api, boolean ignoreUnnamed,
        ConnectedAccounts connected, Envelope event) {
    Result follow(Sighting sighting) {
        return follow(sighting, null);
    }

    /** @param claimant the id of a payment to which a notification gives the charge */
    Result follow(Sighting sighting, @Nullable PaymentName claimant) {
        try {
            return followUntilSaved(sighting, claimant);
        } catch (Unavailable refusal) {
            if (!refusal.wasPlannedBeforeUpgrade() || !hasVersion8()) throw refusal;
            return followUntilSaved(sighting, claimant);
        }
    }

    private Result followUntilSaved(Sighting sighting, @Nullable PaymentName claimant) {
        boolean agrees = true;
        for (int attempt = 0; attempt < Docket.ATTEMPTS; attempt++) {
            OpenFile opened = files.open(ledger, event, sighting.charge());
            ChargeFile file = opened.file;
            if (new Naming(ledger, file).advanceMove(event)) {
                opened.save();
                continue;
            }
            if (file.name != null && file.lacksPayment()) docket().takeWaiting(file);
            compareHoldWithNotifiedKey(file);
            if (sighting.name() != null) file.guess = null;
            if (sighting.endsIntentThatLeft(file, new Sales(ledger)::meansNone))
                return follow(sighting.withoutCharge());
            agrees &= new Naming(ledger, file).heedCancellation(sighting, event);
            file.vouched |= connected.isListed(file.account) || !file.account.equals(event.account());
            Naming naming = new Naming(ledger, file, () -> notifiedHolder(file));
            file.add(sighting);
            sighting.adjustments().forEach(one -> file.addUnlabelled(one, event));
            boolean version7 = ledger.gateway().clusterVersion() >= Gateway.VERSION_7;
            file.notes = file.notes.withTotal(sighting, event, file.version6, file.version9);
            if (version7)
                file.notes = file.notes.withEdit(sighting.state(), event).withCapture(sighting.state(), event);
            boolean asked = noteTurn(file, sighting.turn());
            agrees &= naming.addChargesLabel(sighting, event,
                    () -> api.object(Sighting.Kind.CHARGE, file.id, file.account));
            agrees &= naming.addOwnLabel(sighting.ownLabel());
            if (claimant != null) agrees &= naming.addClaim(claimant);
            agrees &= lookUp(file, naming, sighting);
            if (file.mayHaveGoneBack && (file.hasUnsentRelease() || !file.labels.astray().isEmpty()))
                new Recollection(ledger, naming, file).recallSent();
            boolean moving = file.moves.target() != null;
            List<Notice> notices = moving ? List.of() : file.send(version7);
            // A move can be taken back only until its target hears of the charge, so the key that it leaves hears first.
            List<Notice> withFile = file.moves.isUnfinished() ? List.of() : notices;
            // Of two nodes that have asked Stripe at once, the second to save must ask again.
            Saving saving = opened.save(file.stored(), withFile, asked);
            if (saving == Saving.OVERTAKEN || moving || hasMissedItsNotification(file)) continue;

            agrees &= naming.finishMove(event,
                    () -> opened.save(file.stored(), List.of(), true) != Saving.OVERTAKEN);
            Result result = deliver(file, naming, notices, saving);
            if (new Recollection(ledger, naming, file).recallRecordedRest()) {
                opened.save();
                continue;
            }
            List<String> complaints = docket().complaints(file);
            boolean changed = file.list(complaints);
            file.delivered();
            boolean overtaken = !opened.save();
            if (overtaken && changed) continue;

            if (file.mayHaveGoneBack || file.id.isEmpty()) file.settle(Complaints.disproved(file));
            docket().restate(file, subject(file), overtaken);
            settleDoubts(file, naming);
            if (hasVersion9()) agrees &= naming.compareCandidates();
            if (file.vouched && !event.account().isEmpty()) connected.enrol(ledger, event.account());
            return agrees && complaints.isEmpty() ? result : Result.EXCEPTION;
        }
        throw Docket.contended();
    }

    /** A notification tells the own account's file of itself. It can find a connected account's only through the leads. */
    private Optional<PaymentName> notifiedHolder(ChargeFile file) {
        if (!file.version9 || file.id.isEmpty()
                || (file.account.isEmpty() && file.notified == null && !file.mayHaveGoneBack)) {
            return Optional.empty();
        }
        for (int attempt = 0; attempt < Docket.ATTEMPTS; attempt++) {
            Leads leads = files.leads(ledger, file.id);
            if (file.account.isEmpty() || leads.addAccount(file.account))
                return new KnownCharges(ledger).holder(leads, file);
        }
        throw Docket.contended();
    }

    /** While the hold was open, such a key could still have been its capture's. From cluster version 9, its claim is judged. */
    private void compareHoldWithNotifiedKey(ChargeFile file) {
        if (file.version9 || file.lacksPayment() || !file.isOnHold() || file.id.isEmpty()) return;
        files.leadOf(ledger, file.id).filter(PaymentName::byKey).ifPresent(new Naming(ledger, file)::compareWith);
    }

    /** Call it once the file is saved. A notification that has come since the search may have read the file too early. */
    private boolean hasMissedItsNotification(ChargeFile file) {
        if (file.id.isEmpty() || !hasVersion8()) return false;
        Candidates seen = file.lacksPayment() ? file.candidates : null;
        if (seen == null && (file.name == null || file.waiting().isEmpty())) return false;
        Leads leads = files.leads(ledger, file.id);
        if (!file.account.isEmpty() && !leads.addAccount(file.account)) return true;
        if (seen == null)
            return leads.name().isPresent() && file.waiting().stream().anyMatch(file.adjustments()::awaitsOutcome);
        if (!leads.name().equals(seen.lead())) return true;
        // A node of release 0.8.0 leaves no lead if nothing waits.
        return !hasVersion9() && !file.isUntouched()
                && !new KnownCharges(ledger).candidates(file, files).equals(seen);
    }

    private boolean hasVersion9() {
        return ledger.gateway().clusterVersion() >= Gateway.VERSION_9;
    }

    private boolean hasVersion8() {
        return ledger.gateway().clusterVersion() >= Gateway.VERSION_8;
    }

    /** An event about a refund that has come back only causes a fetch. Returns whether Stripe gave the refund. */
    private boolean noteTurn(ChargeFile file, @Nullable Turn reported) {
        if (reported == null) return false;
        JsonNode refund = file.notes.isInQuestion(reported)
                ? api.object(Sighting.Kind.REFUND, reported.refund(), file.account).orElse(null)
                : null;
        if (refund == null) {
            file.notes = file.notes.withReport(reported);
        } else {
            file.add(Sighting.ofFetched(file.id, List.of(refund), event));
            file.notes = file.notes.withAnswer(Turn.ofOneThatHadLeft(refund, event));
        }
        // Each return also has a charge.refund.updated, whose time may differ.
        if (event.is("refund.updated") && reported.way() == Turn.Way.RETURNED
                && event.before().path("status").stringValue("").equals("succeeded")) {
            file.notes = file.notes.withReturn(reported, file.version9 ? event.name() : null);
        }
        return refund != null;
    }

    /** The refund of a failed charge may have ended a request that is in doubt in the file of the payment's charge. */
    private void settleDoubts(ChargeFile file, Naming naming) {
        if (!file.state.failed() || file.all().stream().noneMatch(Adjustment::isRefund)) return;
        Charge bound = naming.view().charge();
        if (bound != null) docket().review(bound, _ -> List.of());
    }

    /** Asks Stripe only for what no event has said. Returns as {@link Naming#add} does. */
    private boolean lookUp(ChargeFile file, Naming naming, Sighting sighting) {
        boolean agrees = true;
        boolean moved = file.state.holdsMoney() || !file.owed().isEmpty();
        boolean foreign = ignoreUnnamed && !file.state.currency().isEmpty();
        boolean adjusts = !sighting.adjustments().isEmpty() || sighting.state().refunded() > 0;
        // No event tells of a label that is added to the intent, so each one that matters looks again.
        boolean lacksName = file.name == null && (event.isNotification()
                ? !file.state.hasOutcome() && !file.owed().isEmpty()
                : adjusts || (moved && !foreign));
        boolean lacksCapture = file.name != null && (file.state.lacksTotal()
                || ((!file.state.hasOutcome() || file.state.amount() == 0) && !file.waiting().isEmpty()));
        boolean lacksTime = file.name != null && file.payment.isEmpty() && file.state.created() == 0 && !file.fetched
                && moved;
        Sighting charge = lacksName || lacksCapture || lacksTime ? fetchCharge(file).orElse(null) : null;
        if (charge != null) {
            file.fetched = true;
            file.add(charge);
            agrees = naming.add(charge.name());
            if (file.state.stage() == ChargeState.Stage.AUTHORIZED) {
                // Nothing has been captured even now, so these can only have released the authorisation.
                file.waiting().stream().filter(one -> one.type() == Fact.Type.REFUND_SUCCEEDED)
                        .forEach(refund -> file.learn(refund.id(), Nature.RELEASE));
            }
        }
        if (file.lacksPayment() && !file.id.isEmpty() && (adjusts || file.hasUndelivered())) {
            file.candidates = new KnownCharges(ledger).candidates(file, files);
            PaymentName known = file.candidates.best().orElse(null);
            if (known == null || !hasVersion8()) {
                agrees &= naming.add(known);
            } else {
                if (file.name == null) docket().takeWaiting(file);
                agrees &= naming.addGuess(known);
            }
        }
        file.labels = file.labels.judged(naming::allows);
        if (file.name == null || file.isUntouched()) return agrees;
        var recollection = new Recollection(ledger, naming, file);
        recollection.recallConfirmation(() -> files.leadOf(ledger, file.id).isPresent());
        recollection.recallDisputes();
        DisputeReports.each(file.all()).filter(DisputeReports::isTied).forEach(dispute -> settleTie(file, dispute));
        recollection.recallRequests((bound, doubt) -> docket().review(bound, _ -> List.of(doubt)));
        for (Adjustment overtaken : recollection.overtakenRefunds()) {
            file.forget(overtaken);
            api.object(Sighting.Kind.REFUND, overtaken.id(), file.account)
                    .ifPresent(refund -> addFetched(file, naming, List.of(refund)));
        }
        if (file.missingRefunds().arePossible()) recollection.recallRefunds();
        // A release may have no event of its own.
        boolean lacksRelease = file.state.rest() > 0 && file.adjustments().lacksRelease()
                && (event.is(Envelope.REFUNDED) || recollection.mayHaveRecordedRest());
        boolean forgot = file.isFull() && (event.isNotification() || file.owesWhatItKeeps());
        if (forgot) {
            api.list(Sighting.Kind.DISPUTE, file.id, file.account).ifPresent(disputes -> disputes
                    .forEach(dispute -> file.add(Sighting.of(Sighting.Kind.DISPUTE, dispute, event.fetched()))));
        }
        if (file.missingRefunds().arePossible() || lacksRelease || forgot) {
            api.list(Sighting.Kind.REFUND, file.id, file.account).ifPresent(refunds -> {
                addFetched(file, naming, refunds);
                file.notes = file.notes.explained();
                file.inList = refunds.stream().map(Envelope::idOf).limit(ChargeFile.MAX_ENTRIES).toList();
            });
        }
        if (forgot && file.candidates != null) docket().takeForgotten(file);
        Adjustments adjustments = file.adjustments();
        for (Adjustment refund : file.all()) {
            if (!adjustments.mayBeRelease(refund) && !adjustments.mayHideRelease(refund)) continue;
            api.balanceTransaction(refund.origin().transaction(), file.account)
                    .ifPresent(json -> file
                            .change(one -> one.id().equals(refund.id()) ? one.bookedAs(Nature.of(json)) : one));
        }
        recollection.recallSellers();
        UnlistedRefunds.note(file, docket());
        return agrees;
    }

    /** Its running total is left out, since that is ahead of the events, which will tell of those refunds. */
    private Optional<Sighting> fetchCharge(ChargeFile file) {
        return api.object(Sighting.Kind.CHARGE, file.id, file.account)
                .map(json -> ((ObjectNode) json).without("amount_refunded"))
                .map(json -> Sighting.of(Sighting.Kind.CHARGE, json, event.fetched()));
    }

    /** A dispute's present state is later than all that events have told of. */
    private void settleTie(ChargeFile file, DisputeReports dispute) {
        Envelope later = event.fetchedAt(SECONDS.toMicros(OldDisputes.tie(dispute.reports()).orElseThrow() + 1));
        api.object(Sighting.Kind.DISPUTE, dispute.id(), file.account).flatMap(json -> Adjustment.ofDispute(json, later))
                .ifPresent(file::add);
    }

    private void addFetched(ChargeFile file, Naming naming, List<JsonNode> refunds) {
        file.add(Sighting.ofFetched(file.id, refunds, event));
        file.labels = file.labels.judged(naming::allows);
    }

    private Docket docket() {
        return new Docket(ledger, files, ignoreUnnamed, false);
    }

    private Result deliver(ChargeFile file, Naming naming, List<Notice> notices, Saving saving) {
        PaymentName name = file.payment.isEmpty() ? file.name : new PaymentName(file.payment, false);
        if (name == null) return Result.IGNORED;
        List<Delivery> deliveries = saving == Saving.APPLIED ? List.of(Delivery.APPLIED) : send(name, notices);
        if (hasVersion9()) file.authorisation().ifPresent(notice -> send(name, List.of(notice)));
        if (name.byKey() && (deliveries.contains(Delivery.APPLIED) || deliveries.contains(Delivery.CONTRADICTED))) {
            naming.keyHasPayment();
        }
        if (!deliveries.contains(Delivery.UNKNOWN_PAYMENT)) naming.withdrawUnderFormerNames();
        return deliveries.stream().map(delivery -> switch (delivery) {
            case APPLIED -> notices.stream().allMatch(Notice::isDismissal) ? Result.IGNORED : Result.APPLIED;
            case PARKED -> Result.PARKED;
            case CONTRADICTED, UNKNOWN_PAYMENT -> Result.EXCEPTION;
        }).max(Comparator.naturalOrder()).orElse(Result.IGNORED);
    }

    /** From cluster version 9 they take one commit, and have one result. */
    private List<Delivery> send(PaymentName name, List<Notice> notices) {
        TransactionId id = name.byKey() ? null : ledger.gateway().ids().parseNotified(name.text());
        if (notices.size() > 1 && hasVersion9() && (name.byKey() || id != null)) {
            return List.of(ledger.call(gateway -> id == null
                    ? gateway.notices.deliverByKey(name.text(), notices, 0, PrerequisiteFetcher.ALWAYS)
                    : gateway.notices.deliver(id, notices, PrerequisiteFetcher.ALWAYS)).join());
        }
        return notices.stream().map(notice -> ledger.call(new Notification(name.text(), name.byKey(), notice)::deliver))
                .toList().stream().map(CompletableFuture::join).toList();
    }

    private String subject(ChargeFile file) {
        return file.id.isEmpty() ? "event " + event.name() : file.id;
    }
}
