package org.payledger.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

final class ClockTest {
    /** A statement breaks ties by shard, so at an equal time it could show a payout before the credit that paid for it. */
    @ParameterizedTest
    @CsvSource({"100, 99, 100", "100, 100, 101", "100, 500, 501"})
    void anEffectIsLaterThanItsCauseAndNeverAtTheSameTime(long leaderClock, long stamp, long expected) {
        Shard shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), new MemoryStore());
        Encoder frame = new Encoder(16);
        Frames.start(frame);
        shard.begin(leaderClock, new Stopwatch(1, leaderClock));
        assertThat(Frames.open(new Decoder(shard.apply(Frames.finish(frame, stamp), true)))).isEqualTo(expected);
    }
}
