package org.payledger.ledger.gateway.history;

import java.math.BigInteger;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Recorded;

/** One page of an account's entries in a range of time that ends at {@code asOf}, and that range's balances. */
public record Statement(long asOf, BigInteger opening, BigInteger closing, Page<Recorded> page) {}
