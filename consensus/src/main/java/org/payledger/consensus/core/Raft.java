package org.payledger.consensus.core;

import static org.payledger.consensus.core.Invariant.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica's side of the protocol. Its driver gives it the time, messages and the ends of writes, and after any of
 * them takes a {@link Ready}. Time is in nanoseconds, and need not pass while the driver itself stands still.
 */
public final class Raft {
    public static final int NOBODY = -1;

    /**
     * What a replica is given.
     *
     * @param thrifty whether a leader sends at once only to a majority
     * @param replicated whether the group is meant to have more than one voter
     * @param isDown whether a node is known to refuse connections
     * @param isBusy whether the replica has no time to spare for more packets
     */
    public record Settings(int self, Timing timing, boolean thrifty, boolean replicated, RandomGenerator random,
            IntPredicate isDown, IntSupplier clusterVersion, BooleanSupplier isBusy) {}

    final int self;
    final Timing timing;
    final Settings settings;
    final RaftLog log;
    final Holdings holdings = new Holdings();
    final Silences silences = new Silences();
    long now;
    long applied;
    /** How long its latest writes have taken. */
    long usualWriteNanos;
    /** Binding elections that this replica has stood in since it last knew a leader. */
    int candidacies;
    boolean abstains;

    private final Lineage lineage;
    private final Comeback comeback;
    private final Map<Integer, Long> heardAt = new HashMap<>();
    private final List<Ready.Send> outbox = new ArrayList<>();
    private final List<Ready.Send> awaitingSync = new ArrayList<>();
    private final List<Ready.Load> loads = new ArrayList<>();
    private long term;
    private long ballot;
    private Role role;
    private HardState syncedState;
    private @Nullable HardState writingState;
    private long writingCommit;
    private long writingSince;
    private boolean writeWanted;
    private long soleVoterTrustedUntil;
    private long lastOverheardAt;
    private long unsureVotesAllowedUntil;
    private long suspendedUntil;
    private long glancedUntil;
    private long unreadNanos;
    boolean owesAnnouncement;
    private Position committedElsewhere = Position.START;

    /** Starts as a follower, at time 0. */
    public Raft(Settings settings, HardState state, RaftLog log, boolean sure) {
        this.settings = settings;
        this.log = log;
        self = settings.self();
        timing = settings.timing();
        lastOverheardAt = -timing.solitude();
        lineage = state.lineage();
        syncedState = state;
        // A checkpoint can be ahead of the log, and of the term that was synced with it.
        term = Math.max(state.term(), log.last().term());
        ballot = term == state.term() ? state.ballot() : HardState.NO_BALLOT;
        comeback = new Comeback(state.damaged() ? Trust.DAMAGED : sure ? Trust.SURE : Trust.UNSURE,
                settings.random().nextLong());
        role = new Follower(this, NOBODY, log.members().voters().equals(List.of(self)) ? 0 : timing.overdue());
    }

    public RaftLog log() {
        return log;
    }

    public long term() {
        return term;
    }

    public Trust trust() {
        return voice().trust();
    }

    /** Whether a restart would find the replica marked as damaged. The mark goes a moment after it becomes sure. */
    public boolean isMarkedDamaged() {
        return syncedState.damaged();
    }

    /** The node that is thought to lead, or {@link #NOBODY}. */
    public int leader() {
        return role instanceof Follower follower ? follower.leader : role instanceof Leader ? self : NOBODY;
    }

    /** This replica's leadership, which is over once another object or null is returned. */
    public @Nullable Leader leadership() {
        return role instanceof Leader leader ? leader : null;
    }

    /** The highest index that the present leader has called committed, or -1 if it has not said. */
    public long leaderCommit() {
        return role instanceof Follower follower ? follower.leaderCommit : log.commit();
    }

    /** The leader's checkpoint, if this replica can catch up only by copying it. */
    public @Nullable Position wantedCheckpoint() {
        return role instanceof Follower follower ? follower.wanted : null;
    }

    /** The other members that have not been heard from lately. */
    public List<Integer> silent() {
        return log.members().all().stream().filter(node -> node != self && !hears(node)).toList();
    }

    /** How far each of the other active voters is known to have synced the log. Followers know too, since any may lead next. */
    public List<Long> heldByActiveVoters() {
        Membership members = log.members();
        return members.voters().stream().filter(node -> node != self && members.isActive(node)).map(holdings::of)
                .toList();
    }

    /** How far a member is known to have synced the committed log, or 0. */
    public long heldBy(int node) {
        return holdings.of(node);
    }

    /** Whether a node has been heard from lately. */
    public boolean hears(int node) {
        return hasHeardWithin(node, timing.solitude());
    }

    boolean hasHeardWithin(int node, long nanos) {
        return now - heardAt.getOrDefault(node, -nanos) < nanos;
    }

    /** The other voters that a follower hears from, as it does when they stand because they miss the leader. Null if none. */
    @Nullable
    List<Integer> overheard() {
        if (now - lastOverheardAt >= timing.solitude()) return null;
        return log.members().voters().stream().filter(node -> node != self && node != leader() && hears(node)).toList();
    }

    /** Whether an election may need {@link #trustSoleVoter}. */
    public boolean mayLackSoleVoter() {
        return hasSoleVoter() && leader() == NOBODY
                && (trust() != Trust.SURE || !log.members().voters().contains(self));
    }

    /** Says that no node holds more than this log, so that for a moment its only voter counts without being sure. */
    public void trustSoleVoter() {
        soleVoterTrustedUntil = now + 2 * timing.solitude();
    }

    /** Whether an election lacks nothing but {@link #allowUnsureVotes}. */
    public boolean awaitsLookout() {
        return role instanceof Candidate candidate && candidate.awaitsLookout;
    }

    /** Says that no node in reach holds a later lineage, so that for a moment an election needs no voter that is sure. */
    public void allowUnsureVotes() {
        unsureVotesAllowedUntil = now + 2 * timing.solitude();
        suspendedUntil = 0;
    }

    /** Whether such an election has a sure voter, so that {@link #glanced} will do. */
    public boolean needsOnlyAGlance() {
        return role instanceof Candidate candidate && candidate.sureVoters() > 0 && !candidate.isWarned();
    }

    /** While it is owed, even an election with a sure majority {@linkplain #awaitsLookout waits}. */
    public void oweAnnouncement(boolean isOwed) {
        owesAnnouncement = isOwed;
    }

    /** Whether an election waits for nothing else. */
    public boolean awaitsOnlyAnnouncement() {
        return role instanceof Candidate candidate && candidate.awaitsLookout && !candidate.isInDoubt();
    }

    /** Says that nothing shows the log to have lost entries, so that for a moment a minority of sure voters is enough. */
    public void glanced() {
        glancedUntil = now + 2 * timing.solitude();
    }

    /** Stops leading. It stands again only after {@link #allowUnsureVotes}, or once it has followed a leader for a while. */
    public void suspend() {
        if (!isSuspended() && !(role instanceof Follower)) follow(NOBODY);
        unsureVotesAllowedUntil = 0;
        suspendedUntil = now + 10 * timing.solitude();
    }

    /** While it abstains it answers nobody and wins no election. It still canvasses, which is how it learns of a later lineage. */
    public void abstain(boolean abstaining) {
        abstains = abstaining;
    }

    /** Says that an entry was once committed. A candidate that is behind it is warned, as by a suspended voter. */
    public void wasCommitted(Position position) {
        committedElsewhere = position;
    }

    /** Sets the time. Nothing falls due until {@link #ready}, so that the messages that have arrived come first. */
    public void advanceTo(long nanos) {
        now = nanos;
    }

    /** Says for how long messages may have been waiting unread. That time is not counted as a leader's silence. */
    public void hasNotReadFor(long nanos) {
        unreadNanos = nanos;
    }

    /** Says how far the state machine has got. That decides nothing but who is best fit to lead. */
    public void hasApplied(long index) {
        applied = index;
    }

    /** Called once in each heartbeat's time. */
    public void tick() {
        if (isSuspended() && leader() == NOBODY) suspend();
        role.tick();
    }

    /** When {@link #ready} should next be called, if nothing happens before. */
    public long deadline() {
        return role.deadline();
    }

    /**
     * Takes a message from a replica of the same lineage.
     *
     * @throws Diverged if following it would discard an entry that may have been acknowledged
     */
    public void step(int from, Message message) {
        heardAt.put(from, now);
        if (message instanceof Message.VoteRequest) lastOverheardAt = now;
        holdings.learn(message.holdings());
        if (message.holdings() != null && trust() == Trust.SURE && holdings.of(self) > log.last().index()) doubt();
        if (isUnusedFounder() && showsALeader(message)) comeback.damage(settings.random().nextLong());
        // A term that it took from an answer would look like one that it had voted in.
        if (abstains || (isUnusedFounder() && message instanceof Message.Vote && message.term() > term)) return;
        if (message instanceof Message.VoteRequest request && !request.binding()) {
            send(from, answer(request, Elections.grantsPreVote(this, from, request)));
            return;
        }
        if (message.term() > term) {
            term = message.term();
            ballot = HardState.NO_BALLOT;
            follow(NOBODY);
        }
        if (message.term() < term) {
            if (message instanceof Message.Append || message instanceof Message.Offer) {
                send(from, new Message.Reject(term, 0, voice(), 0));
            } else if (message instanceof Message.Vote vote && role instanceof Candidate candidate) {
                candidate.count(from, vote);
            }
            return;
        }
        switch (message) {
            case Message.Append append -> followerOf(from).append(append);
            case Message.Offer offer -> followerOf(from).consider(offer);
            case Message.VoteRequest request -> vote(from, request);
            case Message.Vote vote when role instanceof Candidate candidate -> candidate.count(from, vote);
            case Message.Ack ack when role instanceof Leader leader -> leader.acknowledged(from, ack);
            case Message.Reject reject when role instanceof Leader leader -> leader.rejected(from, reject);
            case Message.TimeoutNow _ when role instanceof Follower && !isSuspended() -> stand(Map.of());
            case Message.Vote _,Message.Ack _,Message.Reject _,Message.TimeoutNow _ -> {
            }
        }
    }

    /** Says that the last {@link Ready.Write} is durable. */
    public void written() {
        syncedState = Objects.requireNonNull(writingState);
        writingState = null;
        log.written();
        log.secureUpTo(writingCommit);
        long took = now - writingSince;
        usualWriteNanos = usualWriteNanos == 0
                ? took
                : usualWriteNanos + (Math.min(took, 4 * usualWriteNanos) - usualWriteNanos) / 8;
        role.written();
    }

    /** Answers a {@link Ready.Load} with as many of its entries as the disk still had. */
    public void loaded(Ready.Load load, List<Entry> entries) {
        if (role instanceof Leader leader) leader.loaded(load, entries);
    }

    /** Asks for a write even if there is no entry for it, which records the commit index. */
    public void requestWrite() {
        writeWanted = true;
    }

    /** Says that the whole machine may have been put back to an earlier state. */
    public void doubt() {
        comeback.doubt(settings.random().nextLong());
        soleVoterTrustedUntil = 0;
        unsureVotesAllowedUntil = 0;
        follow(NOBODY);
    }

    /** Stops leading, and gives the others time to stand first. */
    public void abdicate() {
        role = new Follower(this, NOBODY, 2 * timing.solitude());
    }

    /** Whether a peer waits to hear of this replica's progress before it can apply an entry. */
    public boolean hasNews() {
        return role.hasNews();
    }

    /** Whether {@link #ready} would begin a write of entries, or of their commit. */
    public boolean hasWriteDue() {
        return writingState == null
                && (log.hasUnsubmitted() || log.secured() < log.commit());
    }

    /** Takes the work that is due. */
    public Ready ready() {
        if (now - (role instanceof Follower ? unreadNanos : 0) >= role.deadline()) role.expire();
        if (comeback.advance(log)) writeWanted = true;
        if (role instanceof Candidate candidate) candidate.decide();
        role.flush();
        if (!awaitingSync.isEmpty() && isStateSynced()) {
            outbox.addAll(awaitingSync);
            awaitingSync.clear();
        }
        Ready.Write write = null;
        if (hasWriteDue() || (writingState == null && (writeWanted || !isStateSynced()))) {
            writingState = isStateSynced()
                    ? syncedState
                    : new HardState(lineage, term, ballot, trust() == Trust.DAMAGED);
            writingCommit = log.commit();
            writingSince = now;
            write = new Ready.Write(writingState, writingCommit, log.submit());
            writeWanted = false;
        }
        if (outbox.isEmpty() && write == null && loads.isEmpty()) return Ready.NOTHING;
        Ready ready = new Ready(List.copyOf(outbox), write, List.copyOf(loads));
        outbox.clear();
        loads.clear();
        return ready;
    }

    Voice voice() {
        return comeback.voice();
    }

    Role role() {
        return role;
    }

    /**
     * Whether an election needs a majority that is sure, though all the voters may answer. Out of a group of one, the
     * voters can grow and change without any other replica that this log names taking part.
     */
    boolean needsSureVotes() {
        return hasSoleVoter() && now >= soleVoterTrustedUntil;
    }

    public boolean isSuspended() {
        return now < suspendedUntil;
    }

    boolean allowsUnsureVotes() {
        return now < unsureVotesAllowedUntil || (now < glancedUntil && needsOnlyAGlance());
    }

    /** Whether the disk has the term, the vote and the mark of damage as they are now. */
    boolean isStateSynced() {
        return syncedState.term() == term && syncedState.ballot() == ballot
                && syncedState.damaged() == (trust() == Trust.DAMAGED);
    }

    void send(int to, Message message) {
        outbox.add(new Ready.Send(to, message));
    }

    void load(Ready.Load load) {
        loads.add(load);
    }

    void append(Entry entry) {
        log.append(entry);
        comeback.appended(entry, log);
    }

    /** A random time below a bound. */
    long jitter(long bound) {
        return settings.random().nextLong(bound);
    }

    void follow(int leader) {
        role = new Follower(this, leader, timing.timeout());
    }

    /** Asks whether an election could be won. */
    void canvass() {
        role = new Candidate(this, newBallot(), null);
    }

    /** Stands in the next term, knowing the given voices. */
    void stand(Map<Integer, Voice> roster) {
        term++;
        ballot = newBallot();
        role = new Candidate(this, ballot, roster);
        candidacies++;
    }

    void lead(Map<Integer, Voice> roster, Map<Integer, Voice> electors) {
        check(log.last().term() < term, "single leader", log.last().term(), term);
        candidacies = 0;
        role = new Leader(this, roster, electors);
    }

    /**
     * Whether its files are as they were founded, and may have been put in place of lost ones. Such founders all vote in their
     * first election. So one that hears of a leader before that has forgotten its vote, and counts as an empty disk.
     */
    private boolean isUnusedFounder() {
        return term <= 1 && trust() == Trust.UNSURE && log.last().isFounding();
    }

    /** Only a first election does without one. An answer to entries shows that this very node has led. */
    private static boolean showsALeader(Message message) {
        return message instanceof Message.VoteRequest request
                ? !request.last().isFounding()
                : !(message instanceof Message.Vote);
    }

    private boolean hasSoleVoter() {
        return settings.replicated() && log.members().voters().size() == 1;
    }

    private long newBallot() {
        return settings.random().nextLong(1, Long.MAX_VALUE);
    }

    private Follower followerOf(int leader) {
        check(!(role instanceof Leader), "single leader", leader, term);
        if (leader() != leader) follow(leader);
        candidacies = 0;
        return (Follower) role;
    }

    private void vote(int candidate, Message.VoteRequest request) {
        boolean free = ballot == HardState.NO_BALLOT && leader() == NOBODY;
        boolean granted = ballot == request.ballot() || (free && !request.last().isBehind(log.last()));
        if (granted && free) {
            ballot = request.ballot();
            follow(NOBODY);
        }
        awaitingSync.add(new Ready.Send(candidate, answer(request, granted)));
    }

    private Message.Vote answer(Message.VoteRequest request, boolean granted) {
        boolean warns = isSuspended() || request.last().isBehind(committedElsewhere);
        return new Message.Vote(term, request.ballot(), voice(), granted, holdings.of(log.members()),
                warns ? true : null);
    }
}
