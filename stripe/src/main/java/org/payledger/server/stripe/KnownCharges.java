package org.payledger.server.stripe;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.routing.BackgroundGateway;

/** Finds the payments that notices in any format have told of a charge. A search needs every shard, and blocks. */
record KnownCharges(BackgroundGateway ledger) {
    private static final int PAGE_ROWS = 100;
    /** A ledger with several accounts at Stripe may name them {@code stripe-eu} and so on. */
    private static final String PROCESSOR = "stripe";

    /** Later pages are read only if the stream gets that far. */
    Stream<Tracked> paymentsToldOf(String charge) {
        return Stream.iterate(Optional.of(page(charge, Optional.empty())), Optional::isPresent,
                page -> page.map(Page::nextCursor).map(cursor -> page(charge, Optional.of(cursor))))
                .flatMap(page -> page.orElseThrow().data().stream());
    }

    /**
     * What stands in for a missing label: the id of the only Stripe sale in its currency that a notification has told of the
     * charge, or is about to. If there is none, it is an unpaid key under which such a notification waits.
     */
    Optional<PaymentName> nameOf(ChargeFile file, ChargeFiles files) {
        String currency = Stream.concat(Stream.of(file.state.currency()), file.all().stream().map(Adjustment::currency))
                .filter(code -> !code.isEmpty()).findFirst().orElse("");
        var naming = new Naming(ledger, file);
        Optional<PaymentName> lead = lead(file, files, naming.now());
        // Asked first, so that a key which pays meanwhile is not missed by both.
        Optional<PaymentName> unpaid = lead.filter(naming::isUnpaidKey);
        List<String> found = Stream.concat(lead.flatMap(naming::openSale).stream(), paymentsToldOf(file.id))
                .filter(sale -> isStripesIn(currency, sale) && !hasAnotherCharge(sale, file.id))
                .map(sale -> ledger.gateway().ids().format(sale.recorded())).distinct().limit(2).toList();
        if (found.isEmpty()) return unpaid;
        return found.size() == 1 ? Optional.of(new PaymentName(found.getFirst(), false)) : Optional.empty();
    }

    /** A notification waits under a key for only so long. */
    private Optional<PaymentName> lead(ChargeFile file, ChargeFiles files, long now) {
        if (ledger.gateway().clusterVersion() < Gateway.VERSION_8) return Optional.empty();
        Leads.Stored leads = files.leads(ledger, file.id).get();
        return Optional.ofNullable(leads.name())
                .filter(name -> !name.byKey() || now - leads.time() <= ledger.gateway().rules().windowMicros());
    }

    private static boolean isStripesIn(String currency, Tracked sale) {
        return switch (sale.recorded().cause()) {
            case Cause.Payment card -> isStripe(card.processor())
                    && sale.recorded().transaction().entries().getFirst().currency().equals(currency);
            case Cause.Hold hold -> isStripe(hold.processor()) && hold.currency().equals(currency);
            default -> false;
        };
    }

    private static boolean isStripe(@Nullable String processor) {
        return processor != null && processor.startsWith(PROCESSOR);
    }

    private static boolean hasAnotherCharge(Tracked payment, String charge) {
        Charge bound = payment.view().charge();
        return bound != null && !bound.id().isEmpty() && !bound.id().equals(charge);
    }

    private Page<Tracked> page(String charge, Optional<String> cursor) {
        return ledger.call(gateway -> gateway.searches().paymentsToldOf(charge, cursor.orElse(null), PAGE_ROWS)).join()
                .page();
    }
}
