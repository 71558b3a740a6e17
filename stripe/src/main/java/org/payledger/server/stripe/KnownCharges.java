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
     * @param lead the name that a notification has given it
     * @param payments the ids of the Stripe payments in its currency that have been told of it, or are about to be
     * @param provisional the open hold or unpaid key under which a notification waits
     */
    record Candidates(Optional<PaymentName> lead, List<PaymentName> payments, Optional<PaymentName> provisional) {
        /** The only payment, or the provisional name if there is none. */
        Optional<PaymentName> best() {
            return payments.size() > 1 ? Optional.empty() : payments.stream().findFirst().or(() -> provisional);
        }
    }

    Candidates candidates(ChargeFile file, ChargeFiles files) {
        var naming = new Naming(ledger, file);
        Optional<PaymentName> lead = files.leadOf(ledger, file.id);
        // Asked first, so that a key which pays meanwhile is not missed by both.
        Optional<PaymentName> unpaid = lead.filter(sales()::isUnpaidKey);
        List<PaymentName> sales = Stream.concat(lead.flatMap(naming::openSale).stream(), paymentsToldOf(file.id))
                .filter(sale -> fits(file, sale)).map(sales()::idOf).distinct().limit(3).toList();
        return new Candidates(lead, sales.stream().filter(sale -> !sale.isProvisional()).toList(),
                sales.stream().filter(PaymentName::isProvisional).findFirst().or(() -> unpaid));
    }

    /** The name that has a charge while no file has one. A search comes first if that is a key which has expired, or may have been left. */
    Optional<PaymentName> holder(Leads leads, ChargeFile file) {
        boolean isInDoubt = leads.hasExpired()
                || (leads.mayHaveGoneBack() && leads.name().filter(PaymentName::isProvisional).isPresent());
        if (!isInDoubt) return leads.name();
        return paymentsToldOf(file.id).filter(KnownCharges::isStripes).filter(new Naming(ledger, file)::hasThisCharge)
                .findFirst().map(sales()::idOf)
                .or(leads::name);
    }

    /** Whether a sale is Stripe's, and in the charge's currency if that is known. */
    static boolean fits(ChargeFile file, Tracked sale) {
        return isStripes(sale) && hasCurrencyOf(file, sale);
    }

    static boolean hasCurrencyOf(ChargeFile file, Tracked sale) {
        return file.currency().isEmpty() || file.currency().equals(currencyOf(sale));
    }

    private static boolean isStripes(Tracked sale) {
        return switch (sale.recorded().cause()) {
            case Cause.Payment card -> isStripe(card.processor());
            case Cause.Hold hold -> isStripe(hold.processor());
            default -> false;
        };
    }

    static String currencyOf(Tracked sale) {
        return sale.recorded().cause() instanceof Cause.Hold hold
                ? hold.currency()
                : sale.recorded().transaction().entries().getFirst().currency();
    }

    private static boolean isStripe(@Nullable String processor) {
        return processor != null && processor.startsWith(PROCESSOR);
    }

    private Page<Tracked> page(String charge, Optional<String> cursor) {
        return ledger.call(gateway -> gateway.searches().paymentsToldOf(charge, cursor.orElse(null), PAGE_ROWS)).join()
                .page();
    }

    private Sales sales() {
        return new Sales(ledger);
    }
}
