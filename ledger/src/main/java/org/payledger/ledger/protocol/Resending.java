package org.payledger.ledger.protocol;

import org.payledger.ledger.model.Register;

/**
 * The register that says whether callers may still be sending lost requests again. Each loss raises its version, so an end that
 * was meant for an earlier loss does nothing.
 */
public final class Resending {
    public static final String REGISTER = "resending";
    /** What an operator has to do about it. */
    public static final String END = "`payledger cluster end-resending`";

    private Resending() {}

    public static boolean isUnderWay(Register register) {
        return register.value().length > 0;
    }

    public static Command.SetRegister begin(Register old) {
        return new Command.SetRegister(REGISTER, old.version(), new byte[]{1});
    }
}
