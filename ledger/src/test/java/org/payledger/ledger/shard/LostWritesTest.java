package org.payledger.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/**
 * A forced quorum may lose writes that other shards and gateways still speak of. A throw would be replayed from the log
 * by every replica, for ever.
 */
final class LostWritesTest {
    static Stream<Command> aboutWhatWasLost() {
        return Stream.of(
                new Command.Ask(1, new Need("lost", 5, Exact.valueOf(1), true, Counters.ZERO, null, null), List.of()),
                new Command.Repay("lost", List.of()),
                new Command.SettleSubAccount("lost", new Reply.Part(1, Sums.ZERO, Counters.ZERO, 1, 1)),
                new Command.Rest("lost", 1), new Command.FlagOverdue(List.of(7L), 9));
    }

    @ParameterizedTest
    @MethodSource("aboutWhatWasLost")
    void theShardAnswersAndGoesOn(Command command) {
        Shard shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), new MemoryStore());
        Encoder frame = new Encoder(64);
        Frames.start(frame);
        Frames.COMMANDS.write(frame, command);
        shard.begin(1, new Stopwatch(1, 1));
        Decoder replies = new Decoder(shard.apply(Frames.finish(frame, 0), true));
        shard.end();
        Frames.open(replies);
        assertThat(Frames.REPLIES.read(replies)).isIn(Reply.LATER, Reply.ABSENT);
    }
}
