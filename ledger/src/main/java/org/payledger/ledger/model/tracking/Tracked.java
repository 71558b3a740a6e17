package org.payledger.ledger.model.tracking;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Recorded;

/** A transaction as it is now. */
public record Tracked(Recorded recorded, @Nullable Sequel sequel) {
    private static final Sequel.Known NOTHING = new Sequel.Known(Facts.NONE, List.of());

    /** A payment that was looked up. */
    public PaymentView view() {
        return sequel instanceof Sequel.Viewed(PaymentView view) ? view : PaymentView.of(facts());
    }

    /** What is known of a payment, with each refund once. */
    public Facts facts() {
        Checks.invariant(!(sequel instanceof Sequel.Totalled), "a payment is viewed before it is read", recorded);
        return sequel instanceof Sequel.Viewed(PaymentView view) ? view.facts() : pairing().resolve(known().facts());
    }

    /** A payment in the older form, where a refund may appear under two ids. */
    public Sequel.Known known() {
        if (sequel instanceof Sequel.Paired paired) return paired.known();
        return sequel instanceof Sequel.Known known ? known : NOTHING;
    }

    public Pairing pairing() {
        return sequel instanceof Sequel.Paired paired ? paired.pairing() : Pairing.NONE;
    }
}
