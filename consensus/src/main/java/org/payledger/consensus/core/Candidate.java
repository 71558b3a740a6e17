package org.payledger.consensus.core;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A replica that asks for votes: first without binding anyone, and then in a new term. */
final class Candidate implements Role {
    private static final int MAX_DOUBLINGS = 3;

    boolean awaitsLookout;

    private final Raft raft;
    private final long ballot;
    /** The voices that it knew before it stood, or null during the pre-vote, which gathers them. */
    private final @Nullable Map<Integer, Voice> roster;
    private final Map<Integer, Voice> granted = new TreeMap<>();
    private final long patience;
    private long since;
    private boolean due = true;
    private boolean hasSuspendedVoter;

    Candidate(Raft raft, long ballot, @Nullable Map<Integer, Voice> roster) {
        this.raft = raft;
        this.ballot = ballot;
        this.roster = roster;
        since = raft.now;
        long half = raft.timing.timeout() / 2;
        // Elections that keep failing may need longer than we think, as on slow disks.
        patience = roster == null
                ? raft.timing.solitude()
                : (half + raft.jitter(half)) << Math.min(raft.candidacies, MAX_DOUBLINGS);
    }

    boolean hasJustBegunToCanvass() {
        return roster == null && raft.now - since < raft.timing.heartbeat() / 2;
    }

    void count(int from, Message.Vote vote) {
        if (vote.ballot() != ballot) return;
        hasSuspendedVoter |= vote.suspended() != null;
        if (vote.granted()) granted.put(from, vote.voice());
        else if (roster == null) granted.remove(from);
    }

    /** Whether it or a voter has been told that this lineage must not serve. */
    boolean isWarned() {
        return hasSuspendedVoter || raft.isSuspended();
    }

    boolean isInDoubt() {
        return isWarned() || !hasSureMajority();
    }

    /** Moves on if it has a quorum. Its own vote counts only once it is synced. */
    void decide() {
        if (!raft.isStateSynced() || raft.abstains) return;
        granted.put(raft.self, raft.voice());
        Map<Integer, Voice> known = roster == null ? granted : roster;
        boolean hasQuorum = Quorum.isReached(raft.log.members(), node -> {
            Trust trust = node == raft.self ? raft.trust() : Quorum.counted(granted.get(node), known.get(node));
            return trust == Trust.SURE || !raft.needsSureVotes() ? trust : null;
        });
        // Only the pre-vote waits, since no vote that is not sure counts without one.
        awaitsLookout = hasQuorum && roster == null && !raft.allowsUnsureVotes()
                && (isInDoubt() || raft.owesAnnouncement);
        if (!hasQuorum || awaitsLookout) return;
        if (roster == null) raft.stand(granted);
        else
            raft.lead(roster, granted);
    }

    /**
     * Short of that, the sure voters may all be behind, and the others may have been replaced or had their disks put back. A
     * voter that is away vouches for nothing.
     */
    private boolean hasSureMajority() {
        return raft.log.members().holdsOnBothSides(this::hasSureMajorityOf);
    }

    private boolean hasSureMajorityOf(Membership members) {
        long sure = granted.entrySet().stream().filter(vote -> vote.getValue().trust() == Trust.SURE
                && members.voters().contains(vote.getKey()) && !members.deactivated().contains(vote.getKey())).count();
        return sure > members.voters().size() / 2;
    }

    /** One shows that no quorum has been forced, since a force request leaves each voter stopped or unsure. */
    long sureVoters() {
        return granted.entrySet().stream().filter(
                vote -> vote.getValue().trust() == Trust.SURE && raft.log.members().voters().contains(vote.getKey()))
                .count();
    }

    @Override
    public void tick() {
        due = true;
        if (roster != null && !raft.isStateSynced()) since = raft.now;
    }

    @Override
    public long deadline() {
        return since + patience;
    }

    @Override
    public void expire() {
        raft.canvass();
    }

    @Override
    public void flush() {
        if (!due) return;
        due = false;
        var request = new Message.VoteRequest(raft.term(), ballot, roster != null, raft.log.last(),
                raft.holdings.of(raft.log.members()));
        for (int node : raft.log.members().all()) {
            if (node != raft.self && (roster == null || !granted.containsKey(node))) raft.send(node, request);
        }
    }
}
