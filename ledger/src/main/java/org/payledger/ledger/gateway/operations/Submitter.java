package org.payledger.ledger.gateway.operations;

import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;

/** Whoever waits for an operation. It hears one of three ends, on the gateway's thread, and must not throw. */
public interface Submitter {
    /** Whether the caller still waits. If not, an operation that meets contention is left undecided. */
    boolean isWaiting();

    /** The number of the {@link Actor} that the operation's records are to name. */
    default long actor() {
        return Actor.NONE;
    }

    /** Whether it only fetches the outcome of an operation that has been applied, and so is not to wait for room again. */
    default boolean isAdmitted() {
        return false;
    }

    /** The key has been reserved, and the operation now goes to another shard. Not every operation is told. */
    default void keyReserved() {}

    /** The usual end of a payment. */
    void paid(Receipt receipt);

    void decided(Outcome<Recorded> outcome);

    /** The outcome is unknown. */
    void failed(Throwable failure);

    /** One of so many that it has room only for a small record. It needs cluster version 9. */
    interface Brief extends Submitter {
        /** A fourth end: the operation has been applied, and its record takes so many bytes. A replay brings that. */
        void omitted(int bytes, boolean replayed);
    }
}
