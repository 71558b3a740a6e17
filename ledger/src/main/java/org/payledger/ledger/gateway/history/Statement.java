package org.payledger.ledger.gateway.history;

import java.math.BigInteger;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Recorded;

/** One page of an account's entries in a range of time that ends at {@code asOf}, that range's balances, and the debt at its end. */
public record Statement(long asOf, BigInteger opening, BigInteger closing, BigInteger owed, Page<Recorded> page) {}
