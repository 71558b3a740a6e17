package org.payledger.ledger.model;

/** A small replicated value. One that was never set has version 0 and no bytes. */
public record Register(long version, byte[] value) {
    public static final Register UNSET = new Register(0, new byte[0]);
}
