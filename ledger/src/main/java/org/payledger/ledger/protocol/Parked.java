package org.payledger.ledger.protocol;

import java.util.List;
import org.payledger.ledger.model.Fact;

/** The facts that a release up to 0.3.0 parked under a key, and when the latest of them came. */
public record Parked(String key, long since, List<Fact> facts) {}
