package org.payledger.server.host.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.runtime.Loop;
import org.payledger.simulator.Simulation;
import org.payledger.storage.Storage;

final class EarlyReadsTest {
    private static final int TOO_LITTLE_BYTES = 1024;

    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.machine(0).start(1).loops().first();
    private final Random random = new Random(1);

    /** A replica with a thousand keys on its disk. */
    private ShardState open(long indexBytes) throws IOException {
        var root = simulation.machine(0).disk().root();
        var state = new ShardState(Storage.create(1 << 24, indexBytes, random), loop, root.resolve("store"),
                store -> new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store));
        state.restore(null);
        Batch first = newKeys();
        Shard shard = state.get().shard();
        first.beginOn(shard);
        shard.apply(first.frames().getFirst().calls(), false, 1);
        shard.end();
        var _ = state.get().store().checkpoint(1, root.resolve("checkpoint"));
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        assertThat(state.get().store().hasRoom(() -> {})).isTrue();
        return state;
    }

    private Batch newKeys() {
        Encoder frame = new Encoder(256);
        Frames.start(frame);
        for (int i = 0; i < 1000; i++) {
            var key = new KeyHash(random.nextInt(SlotMap.SLOTS), new Digest(random.nextLong(), random.nextLong()));
            Frames.COMMANDS.write(frame, new Command.ReserveKey(key, new Digest(1, 1), 0, null));
        }
        return new Batch(RuleVersion.LATEST, 1, 0, new Stopwatch(1, 1), null, 0, -1, 0, -1,
                List.of(Batch.Part.of(new Frame(1, Frames.finish(frame, 0)))));
    }

    private static boolean needsDisk(ShardState state, Batch batch) {
        return state.get().shard().prefetcher().prefetch(batch.calls(), batch::beginOn) != null;
    }

    @Test
    void anEntryThatWasReadOnReceiptNeedsNoDiskWhenItIsCommitted() throws IOException {
        ShardState state = open(TOO_LITTLE_BYTES);
        var reads = new EarlyReads(state);
        Batch batch = newKeys();
        assertThat(needsDisk(state, batch)).isTrue();
        reads.start(2, ByteBuffer.wrap(batch.encode()));
        var woken = new CompletableFuture<Void>();
        assertThat(reads.awaits(2, () -> woken.complete(null))).isTrue();
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        assertThat(woken).isDone();
        assertThat(reads.awaits(2, () -> {})).isFalse();
        assertThat(needsDisk(state, batch)).isFalse();
        assertThat(state.readingNanos()).isPositive();
    }

    @Test
    void aFollowerWhoseFiltersFitReadsNothingEarly() throws IOException {
        var reads = new EarlyReads(open(Long.MAX_VALUE));
        reads.start(2, ByteBuffer.wrap(newKeys().encode()));
        assertThat(reads.awaits(2, () -> {})).isFalse();
    }

    @Test
    void anEntryThatCannotBeDecodedIsLeftForItsCommit() throws IOException {
        var reads = new EarlyReads(open(TOO_LITTLE_BYTES));
        reads.start(2, ByteBuffer.wrap(new byte[]{4, 1}));
        assertThat(reads.awaits(2, () -> {})).isFalse();
    }
}
