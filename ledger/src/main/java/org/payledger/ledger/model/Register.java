package org.payledger.ledger.model;

import java.util.Arrays;

/** A small replicated value. One that was never set has version 0 and no bytes. */
public record Register(long version, byte[] value) {
    public static final Register UNSET = new Register(0, new byte[0]);
    /** How the names begin of the registers that make up the index of charges. */
    public static final String CHARGES = "stripe/charge/";

    public boolean isSameAs(Register other) {
        return version == other.version && Arrays.equals(value, other.value);
    }
}
