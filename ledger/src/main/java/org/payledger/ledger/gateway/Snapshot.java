package org.payledger.ledger.gateway;

import java.util.List;
import org.payledger.ledger.model.Total;

/** A time that is later than everything acknowledged before it was asked for, and the sums of all balances. */
public record Snapshot(long asOf, List<Total> totals) {}
