package org.payledger.ledger.protocol;

import org.payledger.ledger.model.Register;

/**
 * The register that says whether the ledger has a payment from before release 0.4.0 whose key expired without a trace. Any key
 * may then have been used before. It is unset on a shard that has neither looked at its own payments nor heard of another's.
 */
public final class UntracedKeys {
    public static final String REGISTER = "untraced-keys";

    private UntracedKeys() {}

    public static boolean exist(Register register) {
        return register.value().length > 0;
    }

    public static Command.SetRegister set(Register old, boolean exist) {
        return new Command.SetRegister(REGISTER, old.version(), new byte[exist ? 1 : 0]);
    }
}
