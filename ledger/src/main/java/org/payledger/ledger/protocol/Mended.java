package org.payledger.ledger.protocol;

import java.nio.ByteBuffer;
import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Register;

/** The register in which a shard keeps how many of its forced quorums have had their accounts mended. */
public final class Mended {
    public static final String REGISTER = "mended";
    /** Another, for the latest time known to have been committed with nothing left to mend. */
    public static final String SOUND_REGISTER = "sound";
    /** One that is never set. It shows the doubts of the shard's fences, except on a leader of release 0.4.0. */
    public static final String FENCES_REGISTER = "fences";
    /** One that is set when the shard has reviewed what it held when a release before 0.6.0 forced it. */
    public static final String REVIEWED_REGISTER = "reviewed";
    /** The count of a shard that has unmended accounts from a backup, or from another shard. */
    public static final int DUE = -1;

    private record Fenced(List<Doubt> doubts) {}

    private Mended() {}

    public static Register ofFences(List<Doubt> doubts) {
        return new Register(1, Codec.of(Fenced.class).encode(new Fenced(doubts)));
    }

    public static List<Doubt> fences(Register register) {
        return register.version() == 0 ? List.of() : Codec.of(Fenced.class).decode(register.value()).doubts;
    }

    public static int count(Register register) {
        return register.value().length == Integer.BYTES ? ByteBuffer.wrap(register.value()).getInt() : 0;
    }

    /** The time in the {@link #SOUND_REGISTER}, or 0 if none is known. */
    public static long soundMicros(Register register) {
        return register.version() == 0 ? 0 : ByteBuffer.wrap(register.value()).getLong();
    }

    public static Command.SetRegister set(Register old, int count) {
        return new Command.SetRegister(REGISTER, old.version(),
                ByteBuffer.allocate(Integer.BYTES).putInt(count).array());
    }

    public static Command.SetRegister setSound(Register old, long micros) {
        return new Command.SetRegister(SOUND_REGISTER, old.version(),
                ByteBuffer.allocate(Long.BYTES).putLong(micros).array());
    }
}
