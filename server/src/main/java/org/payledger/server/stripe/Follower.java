package org.payledger.server.stripe;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Delivery;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Tracked;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.api.Notification;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.stripe.Adjustment.Nature;
import org.payledger.server.stripe.ChargeFiles.Opened;
import org.payledger.server.stripe.StripeEvents.Result;
import tools.jackson.databind.node.ObjectNode;

/**
 * Follows one event: adds it to its charge's file, asks Stripe for what is missing, and tells the ledger whatever the
 * file now shows. What cannot be followed is listed as an exception, which is withdrawn once it can. It blocks.
 */
record Follower(BackgroundGateway ledger, ChargeFiles files, StripeApi api, boolean ignoreUnnamed,
        Set<String> connectedAccounts, Envelope event) {
    private static final int ATTEMPTS = 20;
    private static final String UNNAMED = " has neither " + PaymentName.ID + " nor " + PaymentName.KEY
            + " in its metadata";

    Result follow(Sighting sighting) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Opened opened = files.open(ledger, event.account(), sighting.charge());
            ChargeFile file = opened.file;
            file.vouched |= connectedAccounts.contains(file.account);
            boolean agrees = add(file, sighting);
            agrees &= lookUp(file);
            List<Notice> notices = file.send();
            List<String> complaints = complaints(file);
            file.listed.addAll(complaints.stream().filter(one -> !file.listed.contains(one)).toList());
            if (!opened.save()) continue;

            Result result = deliver(file, notices);
            flag(file, complaints);
            List<String> settled = file.listed.stream().filter(one -> !complaints.contains(one)).toList();
            withdraw(file, settled);
            file.listed.removeAll(settled);
            file.delivered();
            // If another node came between, it repeats this work, which is harmless.
            opened.save();
            return agrees && complaints.isEmpty() ? result : Result.EXCEPTION;
        }
        throw Problem.unavailable("other nodes keep changing what is known of this charge");
    }

    /** Returns false if the object names another payment than its charge does. The charge stays with the first. */
    private boolean add(ChargeFile file, Sighting sighting) {
        file.add(sighting);
        PaymentName name = sighting.name();
        if (file.name == null) file.name = name;
        PaymentName first = file.name;
        if (first != null && file.payment.isEmpty()) file.payment = resolve(first, file);
        if (name == null || first == null) return true;
        String payment = name.equals(first) ? file.payment : resolve(name, file);
        if (file.payment.isEmpty() && !payment.isEmpty()) {
            // A name that meant nothing has been corrected.
            file.name = name;
            file.payment = payment;
            file.oweAll();
        } else if (!name.equals(first) && (payment.isEmpty() || !payment.equals(file.payment))) {
            ledger.call(gateway -> gateway.flag(Anomaly.Kind.CONTRADICTION, file.id, "the charge belongs to "
                    + first.text() + ", and is now said to belong to " + name.text())).join();
            return false;
        }
        file.vouched |= !name.byKey() && !payment.isEmpty();
        return true;
    }

    /**
     * The id of the payment that a name means, or empty. A charge that may be from an earlier use of a key is not bound
     * by it. Its notices then name the key, and the ledger judges them.
     */
    private String resolve(PaymentName name, ChargeFile file) {
        return resolve(name, file.payment.isEmpty() ? file.state.created() : Long.MAX_VALUE);
    }

    private String resolve(PaymentName name, long chargeTime) {
        return ledger.call(gateway -> {
            if (!name.byKey()) {
                return CompletableFuture
                        .completedFuture(gateway.ids().parse(Ids.PAYMENT, name.text()) == null ? "" : name.text());
            }
            return gateway.findByKey(name.text())
                    .thenApply(outcome -> outcome.orElse(null) instanceof Outcome.Applied<Tracked>(Tracked found, _)
                            && found.recorded().cause() instanceof Cause.Payment
                            && found.recorded().time() - gateway.rules().windowMicros() <= chargeTime
                                    ? gateway.ids().format(found.recorded())
                                    : "");
        }).join();
    }

    /** Asks Stripe only for what no event has said. Returns as {@link #add} does. */
    private boolean lookUp(ChargeFile file) {
        boolean agrees = true;
        boolean moved = file.state.holdsMoney() || !file.owed().isEmpty();
        boolean foreign = ignoreUnnamed && !file.state.currency().isEmpty();
        boolean lacksName = file.name == null && !file.fetched && moved && !foreign;
        boolean lacksCapture = file.name != null && file.state.stage() == ChargeState.Stage.AUTHORIZED
                && !file.waiting().isEmpty();
        boolean lacksTime = file.name != null && file.payment.isEmpty() && file.state.created() == 0 && !file.fetched
                && moved;
        Sighting charge = lacksName || lacksCapture || lacksTime
                ? api.object(Sighting.Kind.CHARGE, file.id, file.account)
                        // Its running total is ahead of the events, which will tell of those refunds.
                        .map(json -> ((ObjectNode) json).without("amount_refunded"))
                        .map(json -> Sighting.of(Sighting.Kind.CHARGE, json, event.fetched())).orElse(null)
                : null;
        if (charge != null) {
            file.fetched = true;
            agrees = add(file, charge);
            if (file.state.stage() == ChargeState.Stage.AUTHORIZED) {
                // Nothing has been captured even now, so these can only have released the authorisation.
                file.waiting().forEach(refund -> file.learn(refund.id(), Nature.RELEASE));
            }
        }
        if (file.name == null) return agrees;
        if (file.lacksRefunds()) recallRefunds(file);
        if (file.lacksRefunds()) {
            api.refunds(file.id, file.account).ifPresent(page -> file.add(new Sighting(file.id, null,
                    ChargeState.UNKNOWN, page.path("data").valueStream()
                            .flatMap(refund -> Adjustment.ofRefund(refund, event.fetched()).stream()).toList())));
        }
        Adjustments adjustments = file.adjustments();
        for (Adjustment refund : file.all()) {
            if (!adjustments.mayBeRelease(refund)) continue;
            api.balanceTransaction(refund.origin().transaction(), file.account)
                    .ifPresent(json -> file.learn(refund.id(), Nature.of(json)));
        }
        return agrees;
    }

    /** The ledger may have had refunds before the file was begun, as under an earlier release. */
    private void recallRefunds(ChargeFile file) {
        Optional<Tracked> payment = ledger.call(gateway -> {
            TransactionId id = gateway.ids().parse(Ids.PAYMENT, file.payment);
            return id == null ? CompletableFuture.completedFuture(Optional.<Tracked>empty()) : gateway.find(id);
        }).join();
        payment.map(Tracked::view).filter(view -> view.charge() == null || view.charge().id().equals(file.id))
                .ifPresent(view -> file.recall(view.lines()));
    }

    private List<String> complaints(ChargeFile file) {
        boolean described = !file.state.currency().isEmpty();
        if (file.name == null && described && ignoreUnnamed) return List.of();
        List<String> complaints = new ArrayList<>();
        if (file.name == null && file.state.holdsMoney()) complaints.add("the charge" + UNNAMED);
        if (file.name != null && file.lacksRefunds()) {
            complaints.add("the charge has refunds of " + file.state.refunded() + " " + file.state.currency()
                    + " in all, and the events of some have not come");
        }
        file.waiting().forEach(one -> complaints.add(one.describe() + " is not applied, since its charge's payment, "
                + "capture or currency is unknown or does not fit"));
        return complaints.stream().distinct().toList();
    }

    private Result deliver(ChargeFile file, List<Notice> notices) {
        PaymentName name = file.payment.isEmpty() ? file.name : new PaymentName(file.payment, false);
        if (name == null) return Result.IGNORED;
        List<Delivery> deliveries = notices.stream()
                .map(notice -> ledger.call(new Notification(name.text(), name.byKey(), notice)::deliver)).toList()
                .stream().map(CompletableFuture::join).toList();
        if (name.byKey() && (deliveries.contains(Delivery.APPLIED) || deliveries.contains(Delivery.CONTRADICTED))) {
            file.payment = resolve(name, Long.MAX_VALUE);
        }
        return deliveries.stream().map(delivery -> switch (delivery) {
            case APPLIED -> Result.APPLIED;
            case PARKED -> Result.PARKED;
            case CONTRADICTED, UNKNOWN_PAYMENT -> Result.EXCEPTION;
        }).max(Comparator.naturalOrder()).orElse(Result.IGNORED);
    }

    private void flag(ChargeFile file, List<String> complaints) {
        if (complaints.isEmpty()) return;
        complaints.stream().map(one -> ledger.call(gateway -> gateway.flag(Anomaly.Kind.UNMATCHED, subject(file), one)))
                .toList().forEach(CompletableFuture::join);
        if (file.id.isEmpty()) return;
        // Another node may have settled one just before it was listed.
        ChargeFile latest = files.open(ledger, file.account, file.id).file;
        if (latest.isFull()) return;
        List<String> standing = complaints(latest);
        withdraw(file, complaints.stream().filter(one -> !standing.contains(one)).toList());
    }

    private void withdraw(ChargeFile file, List<String> complaints) {
        complaints.stream()
                .map(one -> ledger.call(gateway -> gateway.withdraw(Anomaly.Kind.UNMATCHED, subject(file), one)))
                .toList().forEach(CompletableFuture::join);
    }

    private String subject(ChargeFile file) {
        return file.id.isEmpty() ? "event " + event.name() : file.id;
    }
}
