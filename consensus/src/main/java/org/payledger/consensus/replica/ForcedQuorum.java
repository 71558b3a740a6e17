package org.payledger.consensus.replica;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.log.Witness;
import org.payledger.ledger.codec.Decoder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's order that this replica go on alone. Before it obeys, it tells its peers for a while, and declines if a
 * leader appears or a peer objects. Of two replicas that have the order and can reach each other, at most one obeys: a
 * peer that agrees to a claim gives up its own.
 */
final class ForcedQuorum {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedQuorum.class);
    /** In election timeouts: how long peers are given to object, and how long an agreement binds. */
    private static final int NOTICE_TIMEOUTS = 15;
    private static final int AGREEMENT_TIMEOUTS = 50;

    private static final long LIFE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final Site site;
    private boolean ordered;
    private boolean decided;
    private long orderedAt;
    private long noticeEndsAt;
    private long boundUntil;
    private long askedAt;

    ForcedQuorum(Site site) {
        this.site = site;
    }

    /** Whether the next opening of the files has to carry the order out. */
    boolean isDecided() {
        return decided;
    }

    /** Takes an order that was given at some time within the last {@code ageMicros}. */
    void order(long ageMicros, long now) {
        if (ordered) return;
        ordered = true;
        orderedAt = now;
        noticeEndsAt = now + NOTICE_TIMEOUTS * site.timing().timeout();
        if (now < boundUntil) decline("a peer has the same order, and a better claim");
        if (ageMicros > Witness.MAX_AGE_MICROS) decline("it may have been given before a pause");
    }

    /** Forgets the order. It bound only the state in which the replica found it. */
    void decline(String why) {
        if (ordered) LOG.error("Group {} declines to force a quorum: {}", site.group(), why);
        done();
    }

    void done() {
        ordered = false;
        decided = false;
    }

    /** Goes on with the order while the replica runs, and returns true once it has decided to obey. */
    boolean tend(Run<?> run, long now) {
        if (!ordered) return false;
        List<Integer> peers = site.peersWith(run.raft.log().members().all());
        if (now - orderedAt > LIFE_NANOS) {
            decline("a peer is still opening its files");
        } else if (run.raft.leader() != Raft.NOBODY) {
            decline("node " + run.raft.leader() + " leads it");
        } else if (now >= noticeEndsAt || peers.isEmpty()) {
            decided = true;
        } else if (now - askedAt >= site.timing().timeout() / 2) {
            askedAt = now;
            for (int peer : peers) {
                site.ask(peer, new Request.Claim(run.lineage, run.raft.log().last()))
                        .thenAccept(answer -> hear(peer, Wire.ANSWERS.read(new Decoder(answer)), now));
            }
        }
        return decided;
    }

    /** Answers a peer's claim. {@code run} is null if this replica has no files that it can use. */
    Request.Answer judge(int peer, Request.Claim claim, @Nullable Run<?> run, long now) {
        if (decided) return Request.Answer.HAS_ORDER;
        if (run != null && !claim.lineage().overrules(run.lineage)) {
            Position own = run.raft.log().last();
            if (run.raft.leader() != Raft.NOBODY) return Request.Answer.HAS_LEADER;
            if (run.lineage.overrules(claim.lineage()) || claim.last().isBehind(own)) return Request.Answer.HAS_MORE;
            if (ordered && !own.isBehind(claim.last()) && site.self() < peer) return Request.Answer.HAS_ORDER;
        }
        decline("node " + peer + " has the same order, and a better claim");
        boundUntil = now + AGREEMENT_TIMEOUTS * site.timing().timeout();
        return Request.Answer.AGREED;
    }

    private void hear(int peer, Request.Answer answer, long askedThen) {
        if (decided) return;
        switch (answer) {
            case NOT_YET -> noticeEndsAt = Math.max(noticeEndsAt, askedThen + 2 * site.timing().solitude());
            case HAS_LEADER -> decline("node " + peer + " knows a leader");
            case HAS_MORE -> decline("node " + peer + " has more of its log, so give the order there");
            case HAS_ORDER -> decline("node " + peer + " has the same order, and a better claim");
            case AGREED, NOT_EXCUSED -> {
            }
        }
    }
}
