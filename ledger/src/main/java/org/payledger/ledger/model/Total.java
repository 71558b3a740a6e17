package org.payledger.ledger.model;

import java.math.BigInteger;

/** A sum of balances in one currency. */
public record Total(String currency, BigInteger net) {}
