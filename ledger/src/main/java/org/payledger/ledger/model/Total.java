package org.payledger.ledger.model;

import java.math.BigInteger;
import org.payledger.codec.Exact;

/** A sum of balances in one currency. */
public record Total(String currency, Exact net) {
    public BigInteger amount() {
        return net.toBigInteger();
    }
}
