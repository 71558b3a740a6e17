package org.payledger.server.host.log;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.time.EntryClock;
import org.payledger.server.host.time.EntryClock.EntryDate;
import org.payledger.server.host.time.Timekeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes log entries of a replica's frames, by giving them their rules, their date and their stopwatch. It runs on the replica's loop. */
public final class Batches {
    private static final Logger LOG = LoggerFactory.getLogger(Batches.class);
    /** Nodes believe a jump after ten minutes, and a replica may hear of it a little late. */
    private static final long LASTING_DOUBT_MICROS = TimeUnit.MINUTES.toMicros(9);

    private final int number;
    private final int self;
    private final Loop loop;
    private final ShardState state;
    private final EntryClock clock;
    private final IntSupplier clusterVersion;
    private final Timekeeper timekeeper;
    private final Supplier<ReplicaStatus> status;
    private volatile long reachedMicros;
    /** How far the nodes doubted their clocks at the latest entry. */
    private long doubtedMicros;
    /** When that last grew by a leap, on the monotonic clock. */
    private long doubtedSinceMicros;

    public Batches(int number, int self, Loop loop, ShardState state, EntryClock clock, IntSupplier clusterVersion,
            Timekeeper timekeeper, Supplier<ReplicaStatus> status) {
        this.number = number;
        this.self = self;
        this.loop = loop;
        this.state = state;
        this.clock = clock;
        this.clusterVersion = clusterVersion;
        this.timekeeper = timekeeper;
        this.status = status;
    }

    public RuleVersion rulesFor(Shard shard) {
        return shard.rulesFor(RuleVersion.numbered(clusterVersion.getAsInt(), "a cluster map"));
    }

    /** A gateway may hear of a new cluster version a moment before this node does, and should then send its frame again. */
    public boolean isEarly(CheckedFrame frame, Shard shard) {
        return frame.neededVersion() > rulesFor(shard).number();
    }

    public boolean mayBeLogged(CheckedFrame frame) {
        if (frame.fault() == null) return true;
        LOG.error("Dropped a malformed frame for shard {}: {}", number, frame.fault().getMessage());
        return false;
    }

    /** What a frame would need from disk if it were logged now. */
    public @Nullable Consumer<StoreReader> readsOf(Frame frame) {
        Batch batch = trialOf(frame);
        return state.get().shard().prefetcher().prefetch(batch.calls(), batch::beginOn);
    }

    private Batch trialOf(Frame frame) {
        Shard shard = state.get().shard();
        long now = dateFor(status.get()).map(EntryDate::micros).orElse(shard.clock());
        return new Batch(rulesFor(shard), now, 0, null, null, status.get().forcedQuorums(), -1, 0, -1,
                List.of(Batch.Part.of(frame)));
    }

    /** An entry as of now. Null while the shard is closed or has no date. */
    public @Nullable Batch batchOf(List<Frame> frames, long vouchedTime) {
        EntryDate now = dateFor(status.get()).orElse(null);
        ShardState.Open open = state.ifOpen();
        if (now == null || open == null) return null;
        takeUndoubtedLeapForAStop(now, open.shard());
        return new Batch(rulesFor(open.shard()), now.micros(), now.doubtedMicros(),
                timekeeper.read(steadyMicros(), now.micros()),
                timekeeper.readLapsed(steadyMicros(), open.shard().stopwatch()),
                status.get().forcedQuorums(), open.shard().clock(), open.shard().digest(), vouchedTime,
                frames.stream().map(Batch.Part::of).toList());
    }

    /** Nodes that start one at a time with wrong clocks see no jump to doubt. Their date needs the same check as one after a stop. */
    private void takeUndoubtedLeapForAStop(EntryDate now, Shard shard) {
        long lasted = steadyMicros() - doubtedSinceMicros >= LASTING_DOUBT_MICROS ? Math.max(0, doubtedMicros) : 0;
        long undoubted = now.micros() - lasted - UncheckedStop.LONG_LEAP_MICROS;
        if (undoubted > shard.clock()) timekeeper.endRunIfBefore(undoubted, steadyMicros());
        noteDoubt(now.doubtedMicros());
    }

    private void noteDoubt(long micros) {
        if (micros - Math.max(0, doubtedMicros) > UncheckedStop.LONG_LEAP_MICROS) doubtedSinceMicros = steadyMicros();
        doubtedMicros = micros;
    }

    /** The entry with which this replica would go on alone after these, by the latest rules. */
    public Batch forcingAfter(List<Batch> kept, Frame frame) {
        EntryDate now = clock.dateFor(number, List.of(self), true, false)
                .orElseThrow(() -> new Unavailable("too few of its nodes have told their time", false));
        kept.forEach(this::follow);
        Stopwatch last = kept.isEmpty() ? state.get().shard().stopwatch() : kept.getLast().stopwatch();
        return new Batch(RuleVersion.LATEST, now.micros(), now.doubtedMicros(),
                timekeeper.read(steadyMicros(), now.micros()),
                timekeeper.readLapsed(steadyMicros(), last),
                status.get().forcedQuorums() + 1, -1, 0, -1,
                List.of(Batch.Part.of(frame)));
    }

    public void follow(Batch batch) {
        noteDoubt(batch.doubtedMicros());
        if (batch.stopwatch() == null) return;
        timekeeper.follow(batch.stopwatch(), batch.clockMicros(), steadyMicros());
        if (batch.lapsed() != null) timekeeper.relate(batch.stopwatch(), batch.lapsed());
    }

    public Optional<EntryDate> dateFor(ReplicaStatus replica) {
        ShardState.Open open = state.ifOpen();
        if (open != null) reachedMicros = open.shard().reachedDate();
        return clock.dateFor(number, replica.members(), replica.forcedQuorums() > 0,
                open != null && open.shard().clock() == 0);
    }

    /** Whether an entry would take the shard into a later UTC day. */
    public boolean wouldBeginADay(Shard shard) {
        EntryDate now = dateFor(status.get()).orElse(null);
        return now != null && shard.lagMicros() == 0 && PayoutTerms.startOfDay(now.micros()) > shard.clock();
    }

    /** The monotonic clock that the stopwatch goes by. Any thread may ask. */
    public long steadyMicros() {
        return loop.nanoTime() / 1000 + clock.paceCorrectionMicros();
    }

    /** {@link Shard#reachedDate} when an entry last needed a date, or 0. Any thread may ask. */
    public long reachedMicros() {
        return reachedMicros;
    }
}
