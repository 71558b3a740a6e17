package org.payledger.ledger.shard;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.FrameCheck;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.Recount;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.keys.Resends;
import org.payledger.ledger.shard.recovery.ForcedTimes;
import org.payledger.ledger.shard.state.HotStore;
import org.payledger.ledger.shard.state.Overlay;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.shard.time.Cuts;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;

/**
 * One replica of one shard. For each log entry, call {@link #begin}, {@link #apply} for each of its frames, then
 * {@link #end}. Between entries, and only there, the store is consistent and {@link #read} may be called. If any of
 * the first three throws, the replica must stop, so a frame must pass {@link FrameCheck} before it is logged.
 */
public final class Shard {
    private static final byte[] NO_REPLY = new byte[0];

    final Components state;
    private final Function<StoreReader, Shard> opener;
    private final Replies replies;
    private final Commands commands;
    private final Queries queries;
    private final Prefetcher prefetcher;
    private final ReplyHash replyHash = new ReplyHash();
    private final Resends resends = new Resends();
    private final Cuts cuts = new Cuts();
    private long outcomes;
    private long lapsedMicros;

    /** @param genesis the slot map that the ledger was made with, also for a shard that is added later */
    public Shard(int number, LedgerRules rules, SlotMap genesis, Store rows) {
        this(number, rules, genesis, new HotStore(rows));
        state.postings.debts.recall();
        state.holds.recall();
    }

    /** A copy fetches nothing ahead, so it need not recall what it would take for that. */
    private Shard(int number, LedgerRules rules, SlotMap genesis, HotStore rows) {
        state = new Components(number, rules, genesis, rows);
        opener = view -> new Shard(number, rules, genesis, new HotStore(new Overlay(view)));
        replies = new Replies(state.header, state.journal, state.payments, state.holds);
        commands = new Commands(state);
        queries = new Queries(state, replies);
        prefetcher = new Prefetcher(this, rows, state);
    }

    public Prefetcher prefetcher() {
        return prefetcher;
    }

    /** Limits the memory in which it remembers its latest payments. That changes nothing but how often it reads the store. */
    public void limitCache(long bytes) {
        state.journal.limitCache(bytes);
    }

    /** Has the balances counted elsewhere. Until then a snapshot's count holds up the shard's own thread. */
    public void countWith(Recount.Counter counter) {
        state.recount.countWith(counter);
    }

    /** Makes copies of this shard, on any thread, from views of its store. They write nothing to it, and count nothing. */
    public Function<StoreReader, Shard> copies() {
        return opener.andThen(copy -> {
            copy.countWith(_ -> new CompletableFuture<>());
            return copy;
        });
    }

    /** Starts a log entry of this release, on a shard whose quorum was never forced. */
    public void begin(long leaderClockMicros, Stopwatch stopwatch) {
        begin(RuleVersion.LATEST, leaderClockMicros, stopwatch, 0);
    }

    /**
     * Starts a log entry. The clock moves forward even if the leader's has gone back.
     *
     * @param stopwatch null in an entry of release 0.1.0
     * @param forcedQuorums how often the quorum had been forced when the entry was proposed
     */
    public void begin(RuleVersion version, long leaderClockMicros, @Nullable Stopwatch stopwatch, int forcedQuorums) {
        state.backfill.enter(version);
        state.backfillWait.enter(version, state.backfill.hasBegun());
        state.horizons.enter(version);
        boolean reachesVersion6 = version.atLeast(RuleVersion.V0_6) && !state.header.follows(RuleVersion.V0_6);
        boolean hadVersion7 = state.header.follows(RuleVersion.V0_7);
        if (version.atLeast(RuleVersion.V0_7) && !hadVersion7) state.oldRecords.noteUpgrade();
        if (version.atLeast(RuleVersion.V0_8) && !state.header.follows(RuleVersion.V0_8)
                && state.journal.lastPosition() > 0) {
            state.postings.sales.noteUpgrade();
            state.turnovers.notePendingFees();
        }
        // Earlier rules noted only that a long leap awaits its confirmation, and they took it for a stop.
        boolean inheritsStop = !state.header.follows(RuleVersion.V0_9) && state.holds.stops.hasLongLeap();
        state.header.enter(version);
        if (reachesVersion6) state.turnovers.noteUpgrade();
        state.lost.milestones.beginEntry(leaderClockMicros, stopwatch);
        int forcedBefore = state.lost.forcedQuorums();
        boolean justForced = forcedQuorums > forcedBefore;
        if (state.header.follows(RuleVersion.V0_3))
            state.lost.noteForcedQuorums(forcedQuorums, leaderClockMicros, reachesVersion6);
        state.fences.beginEntry();
        boolean followsStop = !state.header.ageing.watchedUntil(stopwatch);
        long time = state.jumps.timeOfEntry(leaderClockMicros, stopwatch, state.holds.longestLeapMicros(followsStop));
        leaveFor(time);
        if (followsStop && (hadVersion7 || state.header.follows(RuleVersion.V0_8))) state.holds.noteStop(time);
        state.holds.enter(stopwatch, time);
        state.postings.withholding.falseTime.enter(inheritsStop ? null : measuredUntil(stopwatch), state.jumps.dates(),
                time);
        state.header.ageing.enter(stopwatch, state.header.clock, time);
        arriveAt(time);
        if (justForced) state.fences.fenceEveryReservation();
        if (justForced && state.header.follows(RuleVersion.V0_6))
            ForcedTimes.note(state.store, forcedBefore, forcedQuorums, time);
    }

    /** Before {@link #begin}: says how far the clocks have jumped beyond the entry's date, while the nodes doubt that. */
    public void doubtClocks(long micros) {
        state.jumps.doubt(micros);
    }

    /**
     * Before {@link #begin}: says what a stopwatch would read that the leader could not carry on. That is too unsure to
     * expire anything by, but no hold is taken to be younger.
     */
    public void noteLapsed(@Nullable Stopwatch reading) {
        lapsedMicros = state.header.ageing.seenUntil(reading);
        state.holds.noteLapsed(lapsedMicros);
    }

    /** Before {@link #begin}: says that a longer step of the stopwatch is an outage, which ages holds but not keys. */
    public void takeForAnOutage(long longestStepMicros) {
        state.header.ageing.limitNextStep(longestStepMicros);
    }

    /** Applies a frame of commands. Returns the frame of replies, or no bytes if nobody waits for it here. */
    public byte[] apply(byte[] frame, boolean reply) {
        return apply(new Decoder(frame), reply, Resends.NO_ID);
    }

    /** Applies a frame that may be delivered again under the same id, and must then get the same answers. */
    public byte[] apply(Decoder in, boolean reply, long deliveryId) {
        resends.begin(deliveryId);
        state.fences.beginFrame();
        long stamp = Frames.open(in);
        if (stamp >= state.header.clock) {
            leaveFor(stamp + 1);
            state.holds.stops.noteFirstTime(state.jumps.dates().lagAt(stamp + 1));
            state.holds.follow(stamp + 1);
            state.postings.withholding.falseTime.follow(stamp + 1, state.jumps.dates());
            state.header.ageing.follow(state.header.clock, stamp + 1);
            arriveAt(stamp + 1);
        }
        if (reply) replies.start();
        while (in.hasMore()) {
            long position = state.journal.lastPosition();
            boolean isBrief = KeyedCommand.skipBrief(in);
            Reply answer = resends.next(replyHash.add(commands.applyNext(in), state.store));
            if (answer instanceof Reply.Refused || state.journal.lastPosition() != position) outcomes++;
            if (reply && !replies.isFull()) replies.addToCommand(answer, isBrief);
            state.book.saveIfFull();
        }
        return reply ? replies.finish() : NO_REPLY;
    }

    public void end() {
        for (Account debtor : state.book.debtors()) {
            if (state.ownedSlots.owns(debtor.slot())) state.postings.repay(debtor);
        }
        state.book.save();
        state.journal.endRun();
        state.header.save();
    }

    /** Answers a frame of queries, or at least its first. If it throws, as for a malformed one, nothing has changed. */
    public byte[] read(byte[] frame) {
        return answer(frame).replies();
    }

    /** The same, and says whether the replies were cut short. */
    public Reading.Answered answer(byte[] frame) {
        return queries.read(frame);
    }

    /** Its time, or the date of its last entry if the clocks had gone back behind that. */
    public long reachedDate() {
        return Math.min(state.header.clock, state.holds.surelyPastMicros());
    }

    /** The reading of its last entry. */
    public @Nullable Stopwatch stopwatch() {
        return state.header.ageing.last();
    }

    public long clock() {
        return state.header.clock;
    }

    /**
     * A hash of the journal and of all rows that have been written. Between entries it is the same on every replica with
     * the same {@link #clock}. Once they differ, they do so for ever.
     */
    public long digest() {
        return state.header.digest();
    }

    /** A hash of the replies to commands since the last call, the same on every replica. If it throws, the state is still whole. */
    public long takeReplyHash() {
        return replyHash.take();
    }

    /** How many commands have made a record or been refused since it was opened. */
    public long outcomes() {
        return outcomes;
    }

    /** The slots that it owns, and where it last knew the others to be. */
    public SlotMap slots() {
        return state.ownedSlots.map();
    }

    /** How many forced quorums the entries so far have told of. */
    public int forcedQuorums() {
        return state.lost.forcedQuorums();
    }

    /** The forced quorums that it has heard of, its own among them. */
    public List<Forcing> forcings() {
        return state.lost.milestones.forcings();
    }

    /** What the shard answers to a request to force a quorum. */
    public Milestones milestones() {
        return state.moves.milestones();
    }

    /** The answer of a copy that was opened where its milestones were {@code committed}. See {@link Milestones#asCopy}. */
    public Milestones milestonesAsCopy(Milestones committed, Milestones unupgraded, List<Long> forceRequests) {
        return milestones().asCopy(committed, unupgraded, forceRequests, state.keyed.earliestReplaced());
    }

    /** Whether slots have been handed over or have arrived since the last call. A replica that lacks that cannot be forced. */
    public boolean takeMilestone() {
        return state.lost.milestones.takePassed();
    }

    /** Whether every loss that the shard knows of has been mended. */
    public boolean isSound() {
        return state.lost.isSound();
    }

    /** Lets a frame of commands that are only being rehearsed pass the fences. */
    void passOn(Encoder frame) {
        Long password = state.fences.password();
        if (password != null) Frames.COMMANDS.write(frame, new Command.Pass(password, 0));
    }

    /** How far ledger time is behind the leader's date, if that is too far for it to follow by itself; otherwise 0. */
    public long lagMicros() {
        return state.jumps.lagMicros();
    }

    /** The stretches of its time that age no sale. */
    public List<Gap> leaps() {
        return state.postings.withholding.falseTime.leaps();
    }

    public boolean mayHaveOpenHolds() {
        return state.holds.mayBeOpen();
    }

    /** The rules for the next log entry: the cluster's, unless this shard has applied later ones. */
    public RuleVersion rulesFor(RuleVersion agreed) {
        return state.header.follows(agreed) ? state.header.ruleVersion : agreed;
    }

    /** Whether its last entry had rules by which no request may be answered. The next one ends that. */
    public boolean isAtUnservedVersion() {
        return state.header.clock > 0 && !state.header.follows(RuleVersion.OLDEST_SERVED);
    }

    public ShardStatus status() {
        return state.status(false);
    }

    /**
     * Runs an action, on this replica only, at the last moment when its store holds nothing later than a time. Such
     * states of all shards together are a consistent ledger. It replaces an earlier request for the same time. Of too
     * many requests, the latest time's is dropped.
     *
     * @return false if that moment has passed
     */
    public boolean cutAt(long timeMicros, Runnable action) {
        return cuts.add(state.header, timeMicros, action);
    }

    /**
     * Between entries, hands over the notes of the accounts that have changed since the last call. They are of use only with a view
     * of this very moment. The first call starts them.
     *
     * @param spare where the next notes are to be written, or null to stop taking them
     * @param spaceBytes how many may gather until the next call, before they are dropped
     */
    public ReplacedRows.Notes takeReplacedRows(@Nullable Encoder spare, int spaceBytes) {
        var notes = state.book.replaced.take(state.journal.lastPosition(), spare == null ? new Encoder(0) : spare,
                spaceBytes);
        if (spare == null) state.book.replaced.stop();
        return notes;
    }

    /** What a monotonic clock has seen pass since the last entry, or null if none has run through. */
    private @Nullable Long measuredUntil(@Nullable Stopwatch reading) {
        if (state.header.ageing.watchedUntil(reading)) return state.header.ageing.seenUntil(reading);
        return lapsedMicros > 0 ? lapsedMicros : null;
    }

    private void leaveFor(long time) {
        // Saving here too keeps the stored totals, and so each seal, the same on replicas that make no cut.
        state.book.save();
        state.journal.endRun();
        cuts.runBefore(state.header, time);
    }

    private void arriveAt(long time) {
        state.postings.sales.advance(time);
        state.header.clock = time;
        state.store.advance(time, Math.max(0, state.keys.horizon()), state.keyLifeMicros);
        state.journal.sealIfDue();
    }
}
