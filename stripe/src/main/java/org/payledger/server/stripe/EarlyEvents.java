package org.payledger.server.stripe;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.payledger.ledger.model.Ids;
import org.payledger.server.routing.BackgroundGateway;

/**
 * What comes before the delivery of a notification that says a charge has collected money. All that Stripe has said of that charge
 * goes to the payment first, so that the notification frees no money which is known to be gone. Its calls block.
 *
 * @param name what the notification calls its payment
 * @param followers makes one for an event
 */
record EarlyEvents(BackgroundGateway ledger, ChargeFiles files, Function<Envelope, Follower> followers, String charge,
        PaymentName name) {
    void pickUp() {
        if (!name.byKey() && ledger.gateway().ids().parseNotified(name.text()) == null) return;
        Stream.concat(Stream.of(""), leaveName().accounts().stream()).forEach(this::pickUp);
    }

    private void pickUp(String account) {
        for (int attempt = 0; attempt < Docket.ATTEMPTS; attempt++) {
            OpenFile opened = files.open(ledger, account, charge);
            var naming = new Naming(ledger, opened.file);
            if (!opened.file.lacksPayment()) naming.compareWith(name);
            naming.noteEndOfHold();
            if (hasNews(opened.file)) {
                deliver(opened.file);
                opened = files.open(ledger, account, charge);
                if (!opened.file.lacksPayment()) new Naming(ledger, opened.file).compareWith(name);
            }
            if (leaveName(opened)) return;
        }
        throw Docket.contended();
    }

    /** An event reads the leads only if its file has met one. Returns false if another node has changed the file. */
    private boolean leaveName(OpenFile opened) {
        ChargeFile file = opened.file;
        boolean isJudged = !file.payment.isEmpty() && !file.payment.startsWith(Ids.HOLD);
        if (isJudged || file.notified.contains(name) || !file.version9) return true;
        file.noteNotified(List.of(name));
        return opened.save();
    }

    private boolean hasNews(ChargeFile file) {
        return file.hasUndelivered()
                && (file.name != null || new KnownCharges(ledger).candidates(file, files).best().isPresent());
    }

    private void deliver(ChargeFile file) {
        // What Stripe is asked for is at least as new as the file's events.
        Envelope event = Envelope.ofNotification(file.account, file.latestTime());
        followers.apply(event).follow(Sighting.ofFetched(charge, List.of(), event));
    }

    private Leads leaveName() {
        for (int attempt = 0; attempt < Docket.ATTEMPTS; attempt++) {
            Leads leads = files.leads(ledger, charge);
            if (leads.addName(name)) return leads;
        }
        throw Docket.contended();
    }
}
