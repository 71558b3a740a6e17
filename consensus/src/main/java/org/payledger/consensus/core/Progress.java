package org.payledger.consensus.core;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one follower, and what it has sent it. */
final class Progress {
    /** One append holds about this much, and this many may be unanswered. */
    private static final int APPEND_BYTES = 512 << 10;
    private static final int WINDOW_APPENDS = 8;

    final int node;
    @Nullable
    Voice voice;
    /** The last entry that it has synced, and the latest round that it has answered, under its present nonce. */
    long match;
    long round;
    long heardAt;
    long sentRound;
    long sentAt;
    /** Whether it is sent entries only with heartbeats, since the others make a quorum. */
    boolean spare;
    /** The nonce that has been logged for it. */
    @Nullable
    Long welcomed;
    /** The checkpoint that it was offered, until it has caught up from there. */
    @Nullable
    Position offered;

    private final Raft raft;
    private final RaftLog log;
    private long next;
    /** The entry after which sending last began, and the first round that was sent since. */
    private long resumedAfter;
    private long resumedInRound;
    /** Whether it has got past the checkpoint that it was offered, whose files are then no longer kept for it. */
    private boolean pastOffer;
    private boolean loading;
    private List<Entry> loaded = List.of();

    Progress(Raft raft, int node, @Nullable Voice voice) {
        this.raft = raft;
        this.node = node;
        this.voice = voice;
        log = raft.log;
        heardAt = raft.now;
        resumedAfter = log.last().index();
        next = resumedAfter + 1;
    }

    boolean isSure() {
        return voice != null && voice.trust() == Trust.SURE;
    }

    boolean wasHeardWithin(long nanos) {
        return raft.now - heardAt < nanos;
    }

    boolean needsCheckpoint() {
        return next <= log.base().index();
    }

    long unsentBytes() {
        return needsCheckpoint() ? 0 : log.bytesBetween(next - 1, log.last().index());
    }

    void acknowledged(Message.Ack ack) {
        hear(ack.voice(), ack.round());
        match = Math.max(match, ack.match());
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
        next = resumedAfter + 1;
        resumedInRound = nextRound;
    }

    void loaded(List<Entry> entries) {
        loading = false;
        loaded = entries;
    }

    /** Sends the entries that the follower lacks, as far as its window allows, and says whether there were any. */
    boolean sendEntries(long inRound, boolean prompt) {
        boolean sent = false;
        while (next <= log.last().index() && !needsCheckpoint() && hasRoom()) {
            List<Entry> entries = take();
            if (entries.isEmpty()) break;
            send(inRound, new Message.Append(raft.term(), inRound, prompt, log.commit(), log.at(next - 1), entries));
            next += entries.size();
            sent = true;
        }
        return sent;
    }

    /** A heartbeat names the last entry that was sent, so a follower that missed any rejects it. */
    void sendHeartbeat(long inRound, boolean prompt) {
        if (!needsCheckpoint()) {
            send(inRound, new Message.Append(raft.term(), inRound, prompt, log.commit(), log.at(next - 1), List.of()));
            return;
        }
        // A copy that has begun may go on for as long as the log reaches back to it.
        boolean stands = offered != null && !pastOffer && offered.index() >= log.base().index()
                && wasHeardWithin(Leader.COPY_SILENCE_NANOS);
        offered = stands ? offered : log.checkpoint();
        pastOffer = false;
        send(inRound, new Message.Offer(raft.term(), inRound, Objects.requireNonNull(offered)));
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
        if (!loading) raft.load(node, next, Math.min(log.evicted(), log.endOfRun(next, APPEND_BYTES)));
        loading = true;
        return List.of();
    }

    private void hear(Voice heard, long answeredRound) {
        if (voice == null || voice.nonce() != heard.nonce()) {
            voice = heard;
            match = 0;
            round = 0;
        }
        if (voice.trust().compareTo(heard.trust()) < 0) voice = heard;
        round = Math.max(round, answeredRound);
        heardAt = raft.now;
    }

    private void send(long inRound, Message message) {
        raft.send(node, message);
        sentRound = inRound;
        sentAt = raft.now;
    }
}
