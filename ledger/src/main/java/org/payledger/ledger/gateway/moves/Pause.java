package org.payledger.ledger.gateway.moves;

/** The time in which moving slots were not served, by the shards' clocks, and how many rows passed over in it. */
public record Pause(int rows, long micros) {}
