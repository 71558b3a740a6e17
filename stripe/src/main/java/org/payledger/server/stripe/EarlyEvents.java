package org.payledger.server.stripe;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Applies the refunds and disputes that wait in the file of an unlabelled charge, when a notification names that charge. They go
 * first, so that the notification frees none of their money. It looks again afterwards, as an event searches again once it is
 * saved, so one of the two always sees the other. Its calls block.
 *
 * @param name what the notification calls its payment
 * @param followers makes one for an event
 */
record EarlyEvents(BackgroundGateway ledger, ChargeFiles files, Function<Envelope, Follower> followers, String charge,
        PaymentName name) {
    Delivery around(Supplier<CompletableFuture<Delivery>> notification) {
        pickUp(false);
        Delivery delivery = ledger.call(_ -> notification.get()).join();
        pickUp(delivery == Delivery.PARKED);
        return delivery;
    }

    /** @param waits whether the notification waits for its payment, where no search finds it */
    private void pickUp(boolean waits) {
        if (waits) leaveName();
        List<ChargeFile> owing = Stream.concat(Stream.of(""), files.leads(ledger, charge).get().accounts().stream())
                .map(account -> files.open(ledger, account, charge).file).filter(ChargeFile::awaitsPayment).toList();
        if (!waits && !owing.isEmpty()) leaveName();
        for (ChargeFile file : owing) {
            if (file.name == null && new KnownCharges(ledger).nameOf(file, files).isEmpty()) continue;
            // What Stripe is asked for is at least as new as the file's events.
            Envelope event = Envelope.ofNoEvent(file.account,
                    file.all().stream().mapToLong(Adjustment::time).max().orElse(0));
            followers.apply(event).follow(Sighting.ofFetched(charge, List.of(), event));
        }
    }

    private void leaveName() {
        long now = ledger.call(gateway -> CompletableFuture.completedFuture(gateway.calls.clock())).join();
        for (int attempt = 0; attempt < Docket.ATTEMPTS; attempt++) {
            if (files.leads(ledger, charge).setName(name, now)) return;
        }
        throw Docket.contended();
    }
}
