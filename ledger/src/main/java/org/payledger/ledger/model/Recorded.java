package org.payledger.ledger.model;

import java.util.List;
import java.util.Objects;

/** A transaction and its place. */
public record Recorded(int shard, long position, Transaction transaction) {
    public TransactionId id() {
        return TransactionId.of(shard, position, time(), transaction.keyPrefix());
    }

    public long time() {
        return transaction.time();
    }

    public Cause cause() {
        return transaction.cause();
    }

    public List<Entry> entries() {
        return transaction.entries();
    }

    public TransactionId resolve(Cause.Earlier earlier) {
        return TransactionId.of(shard, position - earlier.positions(), time() - earlier.micros(),
                earlier.keyPrefix());
    }

    /** By how much it changes each account's money that is not pending. */
    public List<Leg> confirmed() {
        return Leg.difference(
                entries().stream().map(entry -> new Leg(entry.account(), entry.currency(), entry.amount())).toList(),
                pending());
    }

    /** By how much it changes each account's pending money. */
    public List<Leg> pending() {
        if (cause() instanceof Cause.Payment payment) {
            return payment.processor() == null ? List.of() : PaymentTerms.of(this).pending(PaymentTotals.NONE);
        }
        return Objects.requireNonNullElse(cause().pending(), List.of());
    }
}
