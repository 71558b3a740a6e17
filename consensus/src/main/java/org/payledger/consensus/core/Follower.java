package org.payledger.consensus.core;

import org.jspecify.annotations.Nullable;

/** A replica that takes a leader's entries, or waits for one. It acknowledges only what it has synced. */
final class Follower implements Role {
    /** A replica that is not an active voter may hold the only log that can win, so it stands too, but well after those. */
    private static final int NON_VOTER_TIMEOUTS = 4;

    final int leader;
    long leaderCommit = -1;
    @Nullable
    Position wanted;

    private final Raft raft;
    private final RaftLog log;
    private final long patience;
    private final long jitter;
    private long deference;
    private long heardAt;
    /** The last entry that is known to be the leader's too, and the last that the leader has been told of. */
    private long verified;
    private long acknowledged;
    /** How far the leader has synced, if the two are a quorum. */
    private long leaderSynced;
    private long round;
    private boolean owesAnswer;
    private boolean prompt;
    private boolean ticked;

    Follower(Raft raft, int leader, long patience) {
        this.raft = raft;
        this.leader = leader;
        this.patience = patience;
        log = raft.log;
        heardAt = raft.now;
        jitter = raft.jitter(raft.timing.timeout() / 10);
        deference = raft.timing.deference(leader);
    }

    boolean hasLiveLeader() {
        long limit = isLeaderDown() ? raft.timing.heartbeat() / 2 : raft.timing.timeout() / 2;
        return leader != Raft.NOBODY && raft.now - heardAt < limit;
    }

    void append(Message.Append append) {
        hear(append.round(), append.prompt());
        if (append.holdings() != null) raft.silences.learn(append.silences(), raft.now);
        leaderCommit = Math.max(leaderCommit, append.commit());
        if (append.synced() != null) leaderSynced = Math.max(leaderSynced, append.synced());
        Position previous = append.previous();
        if (!agrees(previous)) {
            reject(append.round(), previous.index() > log.last().index() ? log.last().index() : log.commit());
            return;
        }
        for (Entry entry : append.entries()) {
            if (agrees(entry.position())) continue;
            if (entry.index() <= log.last().index()) log.truncateAfter(entry.index() - 1);
            raft.append(entry);
        }
        verify(previous.index() + append.entries().size());
    }

    void consider(Message.Offer offer) {
        hear(offer.round(), false);
        Position checkpoint = offer.checkpoint();
        // An offer names no commit, and the leader may be far beyond the last that it named.
        leaderCommit = -1;
        if (agrees(checkpoint)) {
            verify(checkpoint.index());
            return;
        }
        if (checkpoint.index() > log.commit()) wanted = checkpoint;
        // It may have copied another peer's checkpoint since the leader last heard where its log ends.
        reject(offer.round(), log.commit());
    }

    /** It knows of a commit as soon as it has made one, half a round trip before its leader does. */
    @Override
    public void written() {
        long both = Math.min(leaderSynced, Math.min(verified, log.synced()));
        if (both > log.commit() && raft.trust() == Trust.SURE && log.at(both).term() == raft.term())
            log.commitUpTo(both);
    }

    @Override
    public void tick() {
        ticked = owesAnswer;
        deference = raft.timing.deference(leader);
        // The candidate cannot win before this replica's vote is on disk.
        if (leader == Raft.NOBODY && !raft.isStateSynced()) heardAt = raft.now;
    }

    @Override
    public long deadline() {
        if (log.members().voters().isEmpty() && leader == Raft.NOBODY) return Long.MAX_VALUE;
        if (!log.members().isActive(raft.self)) return heardAt + NON_VOTER_TIMEOUTS * raft.timing.timeout();
        return heardAt + jitter + deference + (isLeaderDown() ? raft.timing.overdue() : patience);
    }

    @Override
    public void expire() {
        if (log.members().voters().isEmpty()) raft.follow(Raft.NOBODY);
        else
            raft.canvass();
    }

    @Override
    public boolean hasNews() {
        return Math.min(verified, log.synced()) > acknowledged;
    }

    @Override
    public void flush() {
        if (leader == Raft.NOBODY || !raft.isStateSynced()) return;
        long match = Math.min(verified, log.synced());
        if (match <= acknowledged && !ticked && !prompt) return;
        raft.send(leader, new Message.Ack(raft.term(), round, raft.voice(), match, raft.applied, raft.overheard()));
        acknowledged = match;
        owesAnswer = false;
        prompt = false;
        ticked = false;
    }

    private boolean isLeaderDown() {
        return leader != Raft.NOBODY && raft.settings.isDown().test(leader);
    }

    private void hear(long leaderRound, boolean answerSoon) {
        heardAt = raft.now;
        round = Math.max(round, leaderRound);
        owesAnswer = true;
        prompt |= answerSoon;
    }

    /** Whether this log holds one of the leader's positions. Throws if it holds another there that it must keep. */
    private boolean agrees(Position theirs) {
        Position base = log.base();
        if (theirs.index() < base.index() && theirs.term() > base.term()) throw new Diverged(leader, base);
        if (theirs.index() < base.index() || theirs.index() > log.last().index()) return false;
        Position own = log.at(theirs.index());
        if (own.equals(theirs)) return true;
        // Two entries with one term and index mean that a leader has forgotten what it sent.
        if (own.index() <= log.commit() || own.term() == theirs.term()) throw new Diverged(leader, own);
        return false;
    }

    private void verify(long index) {
        verified = Math.max(verified, index);
        log.commitUpTo(Math.min(leaderCommit, verified));
        written();
        wanted = null;
    }

    private void reject(long leaderRound, long hint) {
        raft.send(leader, new Message.Reject(raft.term(), leaderRound, raft.voice(), hint));
    }
}
