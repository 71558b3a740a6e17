package org.payledger.ledger.gateway;

import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;

/** Whoever waits for an order. It hears one of three ends, on the gateway's thread, and must not throw. */
public interface Submitter {
    /** Whether the caller still waits. If not, an order that meets contention is left undecided. */
    boolean isWaiting();

    /** The usual end of a payment: it was made just now, as ordered, so its record would say nothing more. */
    void paid(Order.Payment order, TransactionId id, long time);

    void decided(Outcome<Recorded> outcome);

    /** The outcome is unknown. */
    void failed(Throwable failure);
}
