package org.payledger.ledger.protocol;

import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.TransactionId;

/** A {@link Notice.Claim} that has reached its payment, and has yet to be judged. */
public record OpenClaim(TransactionId payment, Notice.Claim claim) {}
