package org.payledger.server.host.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.Examination;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Tail;
import org.payledger.ledger.shard.TailRehearsal;
import org.payledger.runtime.Loop;

/** A replica that has been asked to force its shard's quorum, as the check of that force request needs it. Any loop may call it. */
public final class Survivor {
    /** Checks the force requests of a node's replicas. */
    @FunctionalInterface
    public interface Examiner {
        Examination examine(Survivor survivor);
    }

    /** Dates the first entry of a new lineage, on the replica's loop. */
    @FunctionalInterface
    public interface Scribe {
        /** @param kept the entries before it that have yet to be applied */
        Batch entryAfter(List<Batch> kept, Frame frame);
    }

    private final Loop loop;
    private final ShardState state;
    private final List<Batch> entries;
    private final Scribe scribe;
    private final CompletableFuture<Tail> tail;

    /** It is made on the replica's loop, while the entries are the next to be applied. */
    public Survivor(Loop loop, ShardState state, List<Long> forceRequests, List<ByteBuffer> unapplied, Scribe scribe) {
        this.loop = loop;
        this.state = state;
        this.scribe = scribe;
        entries = unapplied.stream().map(Batch::decode).toList();
        tail = state.onView(shard -> TailRehearsal.of(shard, toRehearse(entries), forceRequests));
    }

    /** The milestones of a replica that has no force request, once it has applied its next entries. Call it on that replica's loop. */
    public static CompletableFuture<Milestones> milestonesAfter(ShardState state, List<ByteBuffer> unapplied) {
        return state.onView(shard -> TailRehearsal.milestonesAfter(shard,
                toRehearse(unapplied.stream().map(Batch::decode).toList())));
    }

    private static List<TailRehearsal.Entry> toRehearse(List<Batch> entries) {
        return entries.stream().map(batch -> new TailRehearsal.Entry(batch::beginOn, batch.calls())).toList();
    }

    public CompletableFuture<Tail> tail() {
        return tail;
    }

    /** Answers a frame of queries from what the replica knows to be committed. */
    public CompletableFuture<byte[]> read(byte[] frame) {
        return CompletableFuture.completedFuture(frame)
                .thenComposeAsync(queries -> state.onView(shard -> TailRehearsal.read(shard, queries)), loop);
    }

    public CompletableFuture<Examination.Ruling> obey(int kept, List<Command> record) {
        var frame = new Frame(0, Frames.of(record));
        return CompletableFuture.supplyAsync(
                () -> new Examination.Obey(kept, List.of(scribe.entryAfter(entries.subList(0, kept), frame).encode())),
                loop);
    }
}
