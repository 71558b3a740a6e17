package org.payledger.consensus.replica;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ForceOrder;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.log.Witness;
import org.payledger.consensus.replica.Request.Answer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's order that this replica go on alone. It obeys only if every peer has agreed or is named in the order as
 * gone, and a peer that agrees gives up its own claim. So two replicas both obey only if an order names a running one.
 */
final class ForcedQuorum {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedQuorum.class);
    /** In election timeouts: how long peers are given to object, and how long an agreement binds. */
    private static final int NOTICE_TIMEOUTS = 15;
    private static final int AGREEMENT_TIMEOUTS = 50;
    /** A node that was stopped before the order, and starts after it is obeyed, is then too late to be sure. */
    private static final long LEAST_NOTICE_NANOS = TimeUnit.MICROSECONDS.toNanos(Witness.MAX_AGE_MICROS) * 21 / 20;
    private static final long LIFE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final Site site;
    private final Map<Integer, Answer> agreed = new TreeMap<>();
    private @Nullable ForceOrder order;
    private @Nullable String refusal;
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

    /** Why the last order was declined, until the group has a leader again. */
    @Nullable
    String refusal() {
        return refusal;
    }

    /** Takes an order that was given at some time within the last {@code ageMicros}. */
    void order(ForceOrder given, long ageMicros, long now) {
        if (given.equals(order) || decided) return;
        order = given;
        refusal = null;
        agreed.clear();
        orderedAt = now;
        noticeEndsAt = now + Math.max(LEAST_NOTICE_NANOS, NOTICE_TIMEOUTS * site.timing().timeout());
        if (now < boundUntil) decline("a peer has the same order, and a better claim");
        if (ageMicros > Witness.MAX_AGE_MICROS) decline("it may have been given before a pause");
    }

    /** Forgets the order. It bound only the state in which the replica found it. */
    void decline(String why) {
        if (order != null) {
            LOG.error("Group {} declines to force a quorum: {}", site.group(), why);
            refusal = "it declined to force a quorum: " + why;
        }
        done();
    }

    void done() {
        order = null;
        decided = false;
    }

    /** Goes on with the order while the replica runs, and returns true once it has decided to obey. */
    boolean tend(Run<?> run, long now) {
        if (run.raft.leader() != Raft.NOBODY) refusal = null;
        ForceOrder given = order;
        if (given == null) return false;
        List<Integer> peers = site.peersWith(run.raft.log().members().all());
        if (now - orderedAt > LIFE_NANOS) {
            decline("a peer is still opening its files");
        } else if (run.raft.leader() != Raft.NOBODY) {
            decline("node " + run.raft.leader() + " leads it");
        } else if (run.raft.log().last().index() == 0) {
            decline("this replica holds nothing, so give the order on another or restore a backup");
        } else if (now >= noticeEndsAt || peers.isEmpty()) {
            decide(given, run, peers);
        } else if (now - askedAt >= site.timing().timeout() / 2) {
            askedAt = now;
            for (int peer : peers) {
                site.askFor(peer, new Request.Claim(run.lineage, run.raft.log().last()))
                        .thenAccept(answer -> hear(peer, answer, now));
            }
        }
        return decided;
    }

    /** Answers a peer's claim. {@code run} is null if this replica has no files that it can use. */
    Answer judge(int peer, Request.Claim claim, @Nullable Run<?> run, long now) {
        if (decided) return Answer.HAS_ORDER;
        if (run != null && !claim.lineage().overrules(run.lineage)) {
            Position own = run.raft.log().last();
            if (run.raft.leader() != Raft.NOBODY) return Answer.HAS_LEADER;
            if (run.lineage.overrules(claim.lineage()) || claim.last().isBehind(own)) return Answer.HAS_MORE;
            if (order != null && !own.isBehind(claim.last()) && site.self() < peer) return Answer.HAS_ORDER;
        }
        decline("node " + peer + " has the same order, and a better claim");
        boundUntil = now + AGREEMENT_TIMEOUTS * site.timing().timeout();
        return run == null || run.raft.log().last().index() == 0 ? Answer.HAS_NOTHING : Answer.AGREED;
    }

    private void decide(ForceOrder given, Run<?> run, List<Integer> peers) {
        List<Integer> silent = peers.stream().filter(peer -> !agreed.containsKey(peer) && !given.gone().contains(peer))
                .toList();
        List<Integer> voters = run.raft.log().members().voters();
        long alike = 1 + voters.stream().filter(voter -> agreed.get(voter) == Answer.AGREED).count();
        if (!silent.isEmpty()) {
            decline("the nodes " + silent + " do not answer, but may be running. Repair the network, or stop them");
        } else if (run.raft.log().last().isFounding() && !given.unused()
                && alike <= voters.size() / 2) {
            // Its directory may have been copied afresh from the first set-up, long after the group began to serve.
            decline("this replica holds nothing that was written since the shard was founded");
        } else {
            decided = true;
        }
    }

    private void hear(int peer, Answer answer, long askedThen) {
        if (decided || askedThen < orderedAt) return;
        switch (answer) {
            case NOT_YET -> noticeEndsAt = Math.max(noticeEndsAt, askedThen + 2 * site.timing().solitude());
            case HAS_LEADER -> decline("node " + peer + " knows a leader");
            case HAS_MORE -> decline("node " + peer + " has more of its log, so give the order there");
            case HAS_ORDER -> decline("node " + peer + " has the same order, and a better claim");
            case AGREED, HAS_NOTHING -> agreed.put(peer, answer);
            case NOT_EXCUSED -> {
            }
        }
    }
}
