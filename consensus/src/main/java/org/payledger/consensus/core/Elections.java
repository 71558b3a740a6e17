package org.payledger.consensus.core;

/** Whom a replica encourages to stand. None of this is needed for safety: it keeps elections rare and short. */
final class Elections {
    private Elections() {}

    static boolean grantsPreVote(Raft raft, int from, Message.VoteRequest request) {
        Role role = raft.role();
        if (role instanceof Leader || (role instanceof Follower follower && follower.hasLiveLeader())) return false;
        Position own = raft.log.last();
        if (request.last().isBehind(own)) {
            // The asker has missed the leader too, so there is no need to wait longer.
            if (raft.leader() != Raft.NOBODY) raft.canvass();
            return false;
        }
        if (request.term() < raft.term()) return false;
        if (role instanceof Candidate candidate && candidate.hasJustBegunToCanvass()) {
            // Two that begin together would split the vote, so one gives way.
            if (!own.isBehind(request.last()) && raft.self < from) return false;
            raft.follow(Raft.NOBODY);
        }
        return true;
    }
}
