package org.payledger.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

final class ComparedQueriesTest {
    /** They go to the shard that makes the payment, where no later comparison would show them to be wrong. */
    @Test
    void replicasThatDifferInAWaitingRefundGiveDifferentHashes() {
        assertThat(hashWithRefundOf(200)).isPresent().isEqualTo(hashWithRefundOf(200))
                .isNotEqualTo(hashWithRefundOf(201));
    }

    private static OptionalLong hashWithRefundOf(long amount) {
        Shard shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), new MemoryStore());
        shard.begin(1_000_000, new Stopwatch(1, 0));
        Notice refund = Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, "re", amount));
        shard.apply(frame(Frames.COMMANDS, new Command.DeliverByKey("key", 0, refund, 0, List.of())), false);
        shard.end();
        byte[] query = frame(Frames.QUERIES, new Query.ParkedNotices(KeyHash.of(Hashes.sha256(), "key"), true, 0));
        ComparedQueries compared = ComparedQueries.in(query);
        return compared == null ? OptionalLong.empty() : compared.hash(shard.answer(query));
    }

    private static <T> byte[] frame(Codec<T> codec, T call) {
        Encoder out = new Encoder(64);
        Frames.start(out);
        codec.write(out, call);
        return Frames.finish(out, 0);
    }
}
