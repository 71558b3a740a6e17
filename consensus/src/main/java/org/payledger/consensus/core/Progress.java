package org.payledger.consensus.core;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one follower, and what it has sent it. */
final class Progress {
    /** One append holds about this much, and this many may be unanswered. */
    private static final int APPEND_BYTES = 512 << 10;
    private static final int WINDOW_APPENDS = 8;
    /** While the log grows by this much in a tick, a follower that is far behind gets twice the growth and a little more. */
    private static final int BUSY_BYTES_PER_TICK = 2 << 10;
    private static final int SPARE_BYTES_PER_SECOND = 4 << 20;

    final int node;
    final Lag lag;
    @Nullable
    Voice voice;
    /** The last entry that it has synced, and the latest round that it has answered, under its present nonce. */
    long match;
    long round;
    /** What it last said that it had applied, or 0. */
    long applied;
    long heardAt;
    long sentRound;
    long sentAt;
    /** Whether it is sent entries only with heartbeats, since the others make a quorum. */
    boolean spare;
    /** The last entry that something waits for it to apply. */
    long awaited;
    /** Whether it has been asked something in this turn. */
    boolean hastened;
    /** The least time in which it has answered a round. */
    long quickestNanos = Long.MAX_VALUE;
    /** Whether the next append tells it the members' {@link Holdings}. */
    boolean lacksHoldings;
    /** The nonce that has been logged for it. */
    @Nullable
    Long welcomed;

    private final Raft raft;
    private final Leader leader;
    private final RaftLog log;
    private final OldEntries old;
    private long next;
    /** The round that is being timed, or 0. */
    private long timedRound;
    private long timedSince;
    /** How far it has been told that it may apply the log. */
    private long released;
    /** The entry after which sending last began, and the first round that was sent since. */
    private long resumedAfter;
    private long resumedInRound;
    /** The checkpoint that it was offered, until it has caught up from there. */
    private @Nullable Position offered;
    private long offeredAt;
    /** Whether it has got past the checkpoint that it was offered, whose files are then no longer kept for it. */
    private boolean pastOffer;
    /** What it may be sent while it is far behind, until the next tick. It may be in debt by one append. */
    private long allowance = Long.MAX_VALUE;
    private boolean loading;
    private List<Entry> loaded = List.of();

    Progress(Raft raft, Leader leader, int node, @Nullable Voice voice) {
        this.raft = raft;
        this.leader = leader;
        this.node = node;
        this.voice = voice;
        log = raft.log;
        old = new OldEntries(raft, node);
        lag = new Lag(raft, node);
        heardAt = raft.now;
        resumedAfter = log.last().index();
        next = resumedAfter + 1;
    }

    boolean isActive() {
        return log.members().isActive(node);
    }

    boolean isSure() {
        return voice != null && voice.trust() == Trust.SURE;
    }

    boolean wasHeardWithin(long nanos) {
        return raft.now - heardAt < nanos;
    }

    /** Whether it runs, and has answered since it was offered a checkpoint, though it may be silent while it loads that. */
    boolean isCopying() {
        return offered != null && heardAt > offeredAt && wasHeardWithin(Leader.COPY_SILENCE_NANOS)
                && !raft.settings.isDown().test(node);
    }

    /** The index from which it is catching up by a copy, if it is. Otherwise no older checkpoint stays on offer. */
    OptionalLong reviewOffer() {
        if (offered != null && isCopying()) return OptionalLong.of(Math.max(offered.index(), match));
        if (!log.checkpoint().equals(offered)) offered = null;
        return OptionalLong.empty();
    }

    boolean needsCheckpoint() {
        return lacksOldEntries() && (next < log.oldest() + (isAtOffer() ? 0 : 1) || old.isStuck());
    }

    boolean hasBeenSent(long index) {
        return index < next;
    }

    long unsentBytes() {
        if (lacksOldEntries()) return needsCheckpoint() ? 0 : Long.MAX_VALUE;
        return log.bytesBetween(next - 1, log.last().index());
    }

    /**
     * Sets the pace at which it catches up, so that neither its work nor the leader's crowds out payments.
     *
     * @param grownBytes by how much the log has grown since the last tick
     * @param needed whether the others lack a quorum without it
     */
    void pace(long grownBytes, boolean needed) {
        long spareBytes = SPARE_BYTES_PER_SECOND * raft.timing.heartbeat() / TimeUnit.SECONDS.toNanos(1);
        allowance = needed || grownBytes < BUSY_BYTES_PER_TICK
                ? Long.MAX_VALUE
                : Math.min(0, allowance) + 2 * grownBytes + spareBytes;
    }

    void acknowledged(Message.Ack ack) {
        hear(ack.voice(), ack.round());
        if (timedRound != 0 && ack.round() >= timedRound) {
            quickestNanos = Math.min(quickestNanos, raft.now - timedSince);
            timedRound = 0;
        }
        match = Math.max(match, ack.match());
        if (match > 0) lag.isAt(match);
        applied = Objects.requireNonNullElse(ack.applied(), 0L);
        old.hasApplied(applied);
        next = Math.max(next, match + 1);
        if (match >= log.checkpoint().index()) offered = null;
        pastOffer |= offered != null && match > offered.index();
    }

    void rejected(Message.Reject reject, long nextRound) {
        if (reject.round() < resumedInRound) return;
        hear(reject.voice(), 0);
        // A follower can lose what it had acknowledged, so the match goes back too.
        resumedAfter = Math.min(reject.hint(), log.last().index());
        match = Math.min(match, resumedAfter);
        lag.isAt(resumedAfter);
        next = resumedAfter + 1;
        old.forgetAfter(resumedAfter);
        resumedInRound = nextRound;
    }

    void loaded(Ready.Load load, List<Entry> entries) {
        if (load.old()) {
            old.loaded(load.from(), next, entries);
            return;
        }
        loading = false;
        loaded = entries;
    }

    /** Sends the entries that the follower lacks, as far as its window allows, and says whether there were any. */
    boolean sendEntries(long inRound, boolean prompt) {
        if (lacksOldEntries()) return !needsCheckpoint() && sendOldEntries(inRound, prompt);
        boolean sent = false;
        while (next <= log.last().index() && hasRoom()) {
            boolean farBehind = log.bytesBetween(next - 1, Math.max(next - 1, log.commit())) > Leader.NEAR_BYTES;
            if (farBehind && allowance <= 0) break;
            List<Entry> entries = take();
            if (entries.isEmpty()) break;
            send(inRound, append(inRound, prompt, log.at(next - 1), entries));
            if (farBehind) allowance -= log.bytesBetween(next - 1, next - 1 + entries.size());
            next += entries.size();
            sent = true;
        }
        return sent;
    }

    /** A heartbeat names the last entry that was sent, so a follower that missed any rejects it. */
    void sendHeartbeat(long inRound, boolean prompt) {
        if (!needsCheckpoint()) {
            Position previous = lacksOldEntries() ? oldPrevious() : log.at(next - 1);
            if (previous != null) send(inRound, append(inRound, prompt, previous, List.of()));
            return;
        }
        // A copy that has begun may go on for as long as the log reaches back to it.
        boolean stands = offered != null && !pastOffer && offered.index() + 1 >= log.oldest()
                && wasHeardWithin(Leader.COPY_SILENCE_NANOS);
        if (!stands) offeredAt = raft.now;
        offered = stands ? offered : log.checkpoint();
        pastOffer = false;
        send(inRound, new Message.Offer(raft.term(), inRound, Objects.requireNonNull(offered)));
    }

    /** Whether something waits for it to apply an entry that it has not been told to. */
    boolean isAwaited() {
        return released < awaited;
    }

    /** Whether a message with no entries would let it apply more of those. */
    boolean lacksNews() {
        return isAwaited() && released < Math.min(releasable(), next - 1) && !lacksOldEntries();
    }

    /** It repeats the last round and asks for no answer, so it takes the place of no heartbeat. */
    void sendNews() {
        raft.send(node, append(sentRound, false, log.at(next - 1), List.of()));
    }

    private boolean lacksOldEntries() {
        return next <= log.base().index();
    }

    private boolean isAtOffer() {
        return offered != null && offered.index() == next - 1;
    }

    private @Nullable Position oldPrevious() {
        if (offered != null && isAtOffer()) old.startAfter(offered);
        return old.at(next - 1);
    }

    private boolean sendOldEntries(long inRound, boolean prompt) {
        if (allowance <= 0 || !wasHeardWithin(raft.timing.solitude())
                || !old.hasRoom(match, (long) WINDOW_APPENDS * APPEND_BYTES)) {
            return false;
        }
        Position previous = oldPrevious();
        if (previous == null) return false;
        List<Entry> entries = old.take(next);
        if (entries.isEmpty()) return false;

        send(inRound, append(inRound, prompt, previous, entries));
        allowance -= entries.stream().mapToLong(entry -> entry.data().length).sum();
        next += entries.size();
        return true;
    }

    private Message.Append append(long inRound, boolean prompt, Position previous, List<Entry> entries) {
        List<Message.Held> holdings = lacksHoldings ? raft.holdings.of(log.members()) : null;
        lacksHoldings = false;
        long releasable = releasable();
        // A follower takes a commit only as far as the entries that it has been sent.
        released = Math.min(releasable, next - 1 + entries.size());
        return new Message.Append(raft.term(), inRound, prompt, log.commit(), previous, entries, holdings,
                releasable > log.commit() ? releasable : null, null,
                holdings == null ? null : raft.silences.over(raft.timing.timeout(), log.members(), raft.now));
    }

    /** The last entry that is committed, or will be once this follower has synced it. */
    private long releasable() {
        boolean early = log.synced() > log.commit() && awaited > log.commit()
                && leader.isQuorumWith(this);
        return early ? log.synced() : log.commit();
    }

    private boolean hasRoom() {
        long answered = Math.max(log.base().index(), Math.max(match, resumedAfter));
        return wasHeardWithin(raft.timing.solitude())
                && log.bytesBetween(answered, next - 1) < (long) WINDOW_APPENDS * APPEND_BYTES;
    }

    private List<Entry> take() {
        List<Entry> fromDisk = loaded;
        loaded = List.of();
        if (log.isCached(next)) return log.range(next, log.endOfRun(next, APPEND_BYTES));
        if (!fromDisk.isEmpty() && fromDisk.getFirst().index() == next && log.holds(fromDisk.getLast().position())) {
            return fromDisk;
        }
        if (!loading)
            raft.load(new Ready.Load(node, next, Math.min(log.evicted(), log.endOfRun(next, APPEND_BYTES)), false));
        loading = true;
        return List.of();
    }

    private void hear(Voice heard, long answeredRound) {
        if (voice == null || voice.nonce() != heard.nonce()) {
            voice = heard;
            match = 0;
            old.forgetAfter(0);
            round = 0;
        }
        if (voice.trust().compareTo(heard.trust()) < 0) voice = heard;
        round = Math.max(round, answeredRound);
        heardAt = raft.now;
    }

    private void send(long inRound, Message message) {
        raft.send(node, message);
        if (timedRound == 0 && inRound > sentRound) {
            timedRound = inRound;
            timedSince = raft.now;
        }
        sentRound = inRound;
        sentAt = raft.now;
    }
}
