package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import org.payledger.consensus.engine.EngineHost;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Member;
import org.payledger.consensus.log.Vote;

/** Keeps the library's term and vote in the {@link Log}, where they are synced and checksummed like entries. */
record VoteAdapter(Log log, EngineHost host, Patience patience) implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getTerm() {
        return log.vote().term();
    }

    @Override
    public PeerId getVotedFor() {
        Member candidate = log.vote().candidate();
        return candidate == null ? PeerId.emptyPeer() : Peers.peer(candidate);
    }

    @Override
    public boolean setTerm(long term) {
        return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        return setTermAndVotedFor(getTerm(), candidate);
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
        long start = System.nanoTime();
        Vote vote = new Vote(term, candidate.isEmpty() ? null : Peers.member(candidate));
        boolean durable = LogAdapter.attempt(host, () -> log.vote(vote));
        patience.votingTook(System.nanoTime() - start);
        return durable;
    }
}
