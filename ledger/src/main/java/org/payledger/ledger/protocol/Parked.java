package org.payledger.ledger.protocol;

import java.util.List;
import org.payledger.ledger.model.Fact;

/** Facts that name a key which has no payment yet. They wait together, from when the latest of them came. */
public record Parked(String key, long since, List<Fact> facts) {}
