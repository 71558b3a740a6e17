package org.payledger.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.flat.FrameCheck;

/** That no honest frame is refused is checked by the simulation, whose shards check every frame. */
final class FrameCheckTest {
    private static final Digest DIGEST = new Digest(1, 2);

    static List<Command> outOfRange() {
        Counters huge = new Counters(0, new Exact(Long.MAX_VALUE, 0), Exact.ZERO);
        return List.of(new Command.ReserveKey(new KeyHash(SlotMap.SLOTS, DIGEST), DIGEST, 0, null),
                new Command.ReserveKey(new KeyHash(0, DIGEST), DIGEST, -1, null), new Command.Join("ann", 1 << 16),
                new Command.BeginMove(-1, 5, 1), new Command.BeginMove(5, 5, 1), new Command.BeginMove(0, 5, -1),
                new Command.Pack(new Move(0, 5, 0, 1, 1), new byte[1]), new Command.FlagOverdue(List.of(9L), 0),
                new Command.Gather("ann", huge, Exact.ZERO, null),
                new Command.Repay("ann", List.of(new Evidence.Yield("ann", 1, huge))),
                new Command.Create(new AccountDefinition("funding:USD", AccountKind.CUSTOMER, "USD", 5, 0), List.of()),
                new Command.Own(new Move(0, 5, 0, 1, 1)));
    }

    @ParameterizedTest
    @MethodSource("outOfRange")
    void refusesAValueThatIsOutOfRange(Command command) {
        assertRefused(frame(command, 1));
    }

    @Test
    void refusesAnUnknownTagAShortFrameAndAWildClock() {
        byte[] frame = frame(new Command.Join("ann", 1), 1);
        FrameCheck.commands(frame);
        assertRefused(Arrays.copyOf(frame, frame.length - 1));
        assertRefused(new byte[0]);
        assertRefused(frame(new Command.Tick(), Long.MAX_VALUE));
        frame[1 + Long.BYTES] = (byte) 255;
        assertRefused(frame);
    }

    private static void assertRefused(byte[] frame) {
        assertThatThrownBy(() -> FrameCheck.commands(frame)).isInstanceOf(MalformedException.class);
    }

    private static byte[] frame(Command command, long clock) {
        Encoder out = new Encoder(64);
        Frames.start(out);
        Frames.COMMANDS.write(out, new Command.Tick());
        Frames.COMMANDS.write(out, command);
        return Frames.finish(out, clock);
    }
}
