package org.payledger.server.stripe;

import java.util.Optional;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SaleIds;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.routing.BackgroundGateway;

/** Looks up the payment or card's hold that a name means. A hold stands for its capture. Its calls block. */
record Sales(BackgroundGateway ledger) {
    /** The payment that an id names, or the one that has taken its place since a restore. */
    Optional<Tracked> find(String payment) {
        return sale(payment).filter(Sales::isPayment);
    }

    /** As {@link #find}, or else a card's hold that has no capture. */
    Optional<Tracked> sale(String text) {
        TransactionId id = ledger.gateway().ids().parseNotified(text);
        if (id == null) return Optional.empty();
        return ledger.call(gateway -> gateway.find(id)).join().flatMap(this::saleOf);
    }

    PaymentName idOf(Tracked sale) {
        return new PaymentName(ledger.gateway().ids().format(sale.recorded()), false);
    }

    /** Whether a name is a key under which notices would wait. */
    boolean isUnpaidKey(PaymentName name) {
        return name.byKey() && ledger.call(gateway -> gateway.findByKey(name.text())).join().isEmpty()
                && !ledger.call(gateway -> gateway.hasEndedUse(name.text())).join();
    }

    /** A card's hold stands for its capture. */
    Optional<Tracked> saleOf(Tracked found) {
        if (isCardHold(found) && found.sequel() instanceof Sequel.Captured(TransactionId capture)) {
            return ledger.call(gateway -> gateway.find(capture)).join();
        }
        return Optional.of(found).filter(one -> isPayment(one) || isCardHold(one));
    }

    /** Whether a name is an id that the ledger never issued, or a key that it has refused. */
    boolean meansNone(PaymentName name) {
        return name.byKey() ? isRefusedKey(name) : ledger.gateway().ids().parseNotified(name.text()) == null;
    }

    boolean isRefusedKey(PaymentName name) {
        return name.byKey() && ledger.call(gateway -> gateway.findByKey(name.text())).join()
                .orElse(null) instanceof Outcome.Refused;
    }

    /** Whether a name is the key that made a payment or its hold. The id alone nearly always tells. */
    boolean madeBy(PaymentName name, String payment) {
        return name.byKey() && (new SaleIds(payment, null).hasKey(name.text())
                || sale(payment)
                        .filter(found -> SaleIds.of(ledger.gateway().ids(), found.recorded()).hasKey(name.text()))
                        .isPresent());
    }

    boolean isEndedHold(String id) {
        return sale(id).filter(Sales::hasEnded).isPresent();
    }

    /** Whether a sale is a hold that will never be captured. */
    static boolean hasEnded(Tracked sale) {
        return sale.sequel() instanceof Sequel.Released;
    }

    static boolean hasFailed(Tracked sale) {
        return sale.view().totals().status() == Facts.Status.FAILED;
    }

    static boolean isCardHold(Tracked found) {
        return found.recorded().cause() instanceof Cause.Hold hold && hold.processor() != null;
    }

    static boolean isPayment(Tracked found) {
        return found.recorded().cause() instanceof Cause.Payment;
    }
}
