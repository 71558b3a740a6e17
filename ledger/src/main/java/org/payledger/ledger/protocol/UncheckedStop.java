package org.payledger.ledger.protocol;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Register;

/**
 * A shard's stops of which only the clocks tell the length, until an operator or a time daemon has checked those. It is
 * kept in a register, which the check empties.
 *
 * @param holdsUpTo no hold up to this position in the journal is captured, or 0
 * @param leaptMicros how far the clocks have leapt across such stops
 */
public record UncheckedStop(long holdsUpTo, long leaptMicros) {
    public static final String REGISTER = "unchecked-stop";
    /** What an operator has to do about it. */
    public static final String CHECK = "`payledger cluster advance-time`";

    /** A shorter leap is that of any reboot, and slow time would make up for it within half a day. */
    public static final long LONG_LEAP_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final Codec<UncheckedStop> CODEC = Codec.of(UncheckedStop.class);

    public static @Nullable UncheckedStop in(Register register) {
        return register.value().length == 0 ? null : CODEC.decode(register.value());
    }

    public static boolean hasLongLeap(Register register) {
        UncheckedStop stop = in(register);
        return stop != null && stop.leaptMicros >= LONG_LEAP_MICROS;
    }

    public Command.SetRegister replacing(Register old) {
        return new Command.SetRegister(REGISTER, old.version(), CODEC.encode(this));
    }
}
