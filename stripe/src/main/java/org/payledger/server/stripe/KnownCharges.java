package org.payledger.server.stripe;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Tracked;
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

    /** What stands in for a missing label: the id of the only Stripe payment in its currency that the charge is of. */
    Optional<PaymentName> nameOf(ChargeFile file) {
        String currency = Stream.concat(Stream.of(file.state.currency()), file.all().stream().map(Adjustment::currency))
                .filter(code -> !code.isEmpty()).findFirst().orElse("");
        List<Tracked> found = paymentsToldOf(file.id)
                .filter(payment -> isStripesIn(currency, payment) && !hasAnotherCharge(payment, file.id)).limit(2)
                .toList();
        return found.size() == 1
                ? Optional.of(new PaymentName(ledger.gateway().ids().format(found.getFirst().recorded()), false))
                : Optional.empty();
    }

    private static boolean isStripesIn(String currency, Tracked payment) {
        return payment.recorded().cause() instanceof Cause.Payment card && card.processor() != null
                && card.processor().startsWith(PROCESSOR)
                && payment.recorded().transaction().entries().getFirst().currency().equals(currency);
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
