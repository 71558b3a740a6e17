package org.payledger.ledger.gateway.history;

import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.tracking.Tracked;

/** A page of an account's payments. The list that it belongs to is whole up to {@code asOf}, and has nothing later. */
public record PaymentList(long asOf, Page<Tracked> page) {}
