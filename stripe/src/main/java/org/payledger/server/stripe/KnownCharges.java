package org.payledger.server.stripe;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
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

    Stream<Recorded> holdsToldOf(String charge) {
        return ledger.call(gateway -> gateway.searches().holdsToldOf(charge, PAGE_ROWS)).join().data().stream();
    }

    /**
     * What may stand in for a charge's missing label.
     *
     * @param leads the names that notifications have given it
     * @param payments the ids of the Stripe payments in its currency that have been told of it, or are about to be
     * @param provisional the open holds and unpaid keys under which a notification waits
     */
    record Candidates(List<PaymentName> leads, List<PaymentName> payments, List<PaymentName> provisional) {
        /** The only payment, or a provisional name if there is none. */
        Optional<PaymentName> best() {
            return payments.size() > 1
                    ? Optional.empty()
                    : Stream.concat(payments.stream(), provisional.stream()).findFirst();
        }
    }

    /** It searches only if the charge has no label. */
    Candidates candidates(ChargeFile file, ChargeFiles files) {
        String currency = Stream.concat(Stream.of(file.state.currency()), file.all().stream().map(Adjustment::currency))
                .filter(code -> !code.isEmpty()).findFirst().orElse("");
        var naming = new Naming(ledger, file);
        List<PaymentName> leads = files.leadsOf(ledger, file.id);
        // Asked first, so that a key which pays meanwhile is not missed by both.
        List<PaymentName> unpaid = leads.stream().filter(naming::isUnpaidKey).toList();
        List<PaymentName> sales = Stream
                .concat(leads.stream().flatMap(lead -> naming.saleOfLead(lead).stream()),
                        file.lacksPayment() ? paymentsToldOf(file.id) : Stream.empty())
                .filter(sale -> isStripesIn(currency, sale))
                .map(sale -> new PaymentName(ledger.gateway().ids().format(sale.recorded()), false)).distinct()
                .limit(leads.size() + 2L).toList();
        return new Candidates(leads, sales.stream().filter(sale -> !sale.isProvisional()).toList(),
                Stream.concat(sales.stream().filter(PaymentName::isProvisional), unpaid.stream()).toList());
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

    private Page<Tracked> page(String charge, Optional<String> cursor) {
        return ledger.call(gateway -> gateway.searches().paymentsToldOf(charge, cursor.orElse(null), PAGE_ROWS)).join()
                .page();
    }
}
