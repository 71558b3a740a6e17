package org.payledger.ledger.protocol;

/** A matter for an operator, on its way to the shard that lists it. */
public record Referral(int shard, Command.Flag flag) {}
