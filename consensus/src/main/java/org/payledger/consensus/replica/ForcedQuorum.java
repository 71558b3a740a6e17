package org.payledger.consensus.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Examination;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.log.DiskFreshnessMarker;
import org.payledger.consensus.replica.Request.Answer;
import org.payledger.consensus.replica.Request.Purpose;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's request that this replica go on alone. It obeys only if no node objects, and each that may hold the group has
 * agreed twice, or is named in the force request as gone and is heard by nobody. A peer's first agreement gives up its own proposal.
 * Its second makes it unsure, so that it counts for no majority without this replica. So two sides both serve only if a
 * force request names a running node, or its map lacks one.
 */
final class ForcedQuorum {
    /** What has been heard of one force request. */
    private static final class Notice {
        final ForceRequest forceRequest;
        /** When its proposal begins, which is later than the force request if the replica stands back. */
        final long since;
        final Map<Integer, Answer> agreed = new TreeMap<>();
        final Set<Integer> bound = new TreeSet<>();
        /** The nodes that have shown since the force request that they run, whatever it says of them. */
        final Set<Integer> running = new TreeSet<>();
        final Set<Integer> awaited = new TreeSet<>();
        /** Whether the peers are known to be all the nodes that may hold the group. */
        boolean peersConfirmed;
        boolean confirming;
        /** Whether the node knows of all the nodes that the force request's map has. */
        boolean informed;
        long endsAt;
        long askAt;
        int undecided = Raft.NOBODY;
        @Nullable
        ForceRequestCheck check;
        /** What the check last waited for. */
        @Nullable
        String obstacle;

        Notice(ForceRequest forceRequest, long since, long endsAt) {
            this.forceRequest = forceRequest;
            this.since = since;
            this.endsAt = endsAt;
            askAt = since;
        }

        boolean isBeingChecked() {
            return check != null && check.isBusy();
        }

        boolean isGone(int node) {
            return forceRequest.gone().contains(node) && !running.contains(node);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(ForcedQuorum.class);
    /** In election timeouts: how long the group is given to elect a leader, and how long peers are then given to bind. */
    private static final int ELECTION_TIMEOUTS = 15;
    private static final int BINDING_TIMEOUTS = 10;
    /** In election timeouts: how long a replica that has agreed takes no force request of its own, unless it is released. */
    private static final int AGREEMENT_TIMEOUTS = 50;
    private static final long LIFE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final Site site;
    private final ReplicaClock clock;
    private @Nullable Notice notice;
    private @Nullable String refusal;
    /** The refusal that the force request's giver has yet to be told. */
    private @Nullable String news;
    private boolean decided;
    private boolean pledged;
    /** Until when it stands by its agreement to each peer's force request. */
    private final Map<Integer, Long> boundUntil = new TreeMap<>();
    /** Where the log ended when this copy was found wanting beside a peer that has one too. */
    private @Nullable Position wanting;

    ForcedQuorum(Site site, ReplicaClock clock) {
        this.site = site;
        this.clock = clock;
    }

    /** Whether the next opening of the files has to carry the force request out. */
    boolean isDecided() {
        return decided;
    }

    /** Why the last force request was declined, until the group has a leader again. */
    @Nullable
    String refusal() {
        return refusal;
    }

    /** The refusal, if the force request's giver has yet to hear it. */
    @Nullable
    String takeNews() {
        String taken = news;
        news = null;
        return taken;
    }

    /** Takes a force request that was given at some time within the last {@code ageMicros}. */
    void requestForce(ForceRequest given, Position last, long ageMicros, long now) {
        boolean isRepeat = decided || (notice != null && notice.forceRequest.equals(given));
        news = isRepeat ? refusal : null;
        if (isRepeat) return;
        done();
        refusal = null;
        // Its proposal would only hold that peer back again, so it leaves the peer time to be free, and to take a force request.
        long since = last.equals(wanting) ? now + timeouts(AGREEMENT_TIMEOUTS + ELECTION_TIMEOUTS) : now;
        notice = new Notice(given, since,
                since + Math.max(ForceRequest.WATCH.toNanos(), timeouts(ELECTION_TIMEOUTS + BINDING_TIMEOUTS)));
        if (boundUntil.values().stream().anyMatch(until -> now < until))
            decline("a peer has the same force request, and a better proposal");
        if (ageMicros > DiskFreshnessMarker.MAX_AGE_MICROS) decline("it may have been given before a pause");
        if (notice != null && given.map() != null) learn(notice, given.map());
    }

    /** Tells the giver of a force request that the replica was in no state to weigh it. */
    void miss() {
        if (!decided) news = ForceRequest.VOID;
    }

    /** Forgets the force request. It bound only the state in which the replica found it. */
    void decline(String why) {
        if (notice != null) {
            LOG.error("Group {} declines to force a quorum: {}", site.group(), why);
            refuse(ForceRequest.DECLINED + why);
            notice.agreed.keySet().forEach(this::release);
        }
        done();
    }

    /** Hears that a peer's force request has been declined. */
    void releasedBy(int peer) {
        boundUntil.remove(peer);
    }

    private void release(int node) {
        site.ask(node, new Request.Release());
    }

    /** @param hadForceRequests whether the files have been examined for a force request that they never obeyed */
    void reopened(boolean hadForceRequests) {
        done();
        pledged = hadForceRequests;
    }

    /** Whether another group may have been forced on the strength of this copy, so that no other will do for this one. */
    boolean isPledged() {
        return pledged || (notice != null && notice.check != null && notice.check.mayBeCountedOn());
    }

    private void done() {
        pledged = isPledged();
        if (notice != null && notice.check != null) notice.check.close();
        notice = null;
        decided = false;
    }

    /** Goes on with the force request while the replica runs. Once it has decided to obey, it returns what to do with the files. */
    Opening.Plan.@Nullable Force tend(Run<?> run, long now) {
        if (run.raft.leader() != Raft.NOBODY) {
            refusal = null;
            pledged = false;
        }
        Notice open = notice;
        if (open == null) return null;
        List<Integer> jury = ForceProposals.jury(site, run);
        if (now - open.since > site.timing().solitude())
            jury.stream().filter(run.raft::hears).forEach(open.running::add);
        if (now - open.since > LIFE_NANOS && !open.isBeingChecked()) {
            decline(open.obstacle != null
                    ? open.obstacle
                    : "node " + open.undecided
                            + " has not yet opened its files, or knows of nodes that this one does not");
        } else if (run.raft.leader() != Raft.NOBODY) {
            decline("node " + run.raft.leader() + " leads it");
        } else if (run.raft.log().last().index() == 0 && !open.forceRequest.unused()) {
            decline("this replica holds nothing, so give the force request on another or restore a backup");
        } else if (lacksOwnForcing(run) && !open.forceRequest.unused()) {
            decline("this copy lacks an earlier forced quorum, since it was still being rebuilt after that. Forcing it could"
                    + " pay twice, so force a later copy, or restore a backup");
        } else if (open.forceRequest.map() != null && !open.informed) {
            if (now >= open.endsAt)
                decline("it has not been able to save the cluster map that came with the force request");
        } else if (now >= open.endsAt || jury.isEmpty() || isSettledEarly(open, run, now)) {
            if (!isAgreed(open, run)) return null;
            // The check may wait for minutes, and a node that returns meanwhile need send this replica nothing.
            if (now >= open.askAt) ask(open, run, now);
            return obeyOnceChecked(open, run, now);
        } else if (now >= open.askAt) {
            if (!open.peersConfirmed && !open.confirming) confirmPeers(open);
            ask(open, run, now);
        }
        return null;
    }

    /**
     * Answers a peer's proposal.
     *
     * @param run null if this replica has no files
     * @param leftovers whether it keeps the files that it had before it began to be rebuilt
     */
    Verdict judge(int peer, Request.ForceProposal proposal, @Nullable Run<?> run, boolean leftovers) {
        if (decided) return Verdict.of(site, Answer.HAS_FORCE_REQUEST);
        boolean overruled = run != null && proposal.lineage().overrules(run.lineage);
        // A sole voter's inquiry goes on to its lookout, which says what is wrong.
        if (run != null && proposal.purpose() != Purpose.INQUIRE
                && (proposal.lineage().disputes(run.lineage) || run.lineage.disputes(proposal.lineage())
                        || (overruled && run.holdsUnfencedHistory()))) {
            if (run.raft.leader() != Raft.NOBODY) return Verdict.of(site, Answer.HAS_LEADER);
            if (run.raft.log().last().index() > 0) {
                return Verdict.objecting(site,
                        "holds the shard from another forced quorum. Stop whichever nodes the latest"
                                + " force request took for gone, and give the force request on one of the others");
            }
        }
        if (run != null && !overruled) {
            Position own = run.raft.log().last();
            if (run.raft.leader() != Raft.NOBODY) return Verdict.of(site, Answer.HAS_LEADER);
            // Hearsay holds up no force request, since nobody may hold that lineage any more.
            boolean counts = own.index() > 0 || proposal.purpose() == Purpose.INQUIRE;
            if ((counts && run.lineage.overrules(proposal.lineage())) || proposal.last().isBehind(own)) {
                return Verdict.of(site, Answer.HAS_MORE);
            }
            if (proposal.purpose() != Purpose.INQUIRE && notice != null && notice.since <= clock.advance()
                    && !own.isBehind(proposal.last()) && site.self() < peer) {
                return Verdict.of(site, Answer.HAS_FORCE_REQUEST);
            }
        }
        if (leftovers && !overruled && (run == null || run.raft.trust() == Trust.DAMAGED)) {
            return ForceProposals.unreadable(site, "it was being rebuilt");
        }
        if (proposal.purpose() != Purpose.INQUIRE) {
            decline("node " + peer + " has the same force request, and a better proposal");
            boundUntil.put(peer, clock.advance() + timeouts(AGREEMENT_TIMEOUTS));
        }
        if (proposal.purpose() == Purpose.BIND) {
            site.freshnessMarker().revoke();
            if (run != null) run.handle(run.raft::doubt);
        }
        return Verdict.of(site, run == null || run.raft.log().last().index() == 0 ? Answer.HAS_NOTHING : Answer.AGREED);
    }

    private void refuse(String why) {
        if (!why.equals(refusal)) news = why;
        refusal = why;
    }

    /** Nobody is bound for a force request that is going to be declined anyway, since that costs the group their votes. */
    private void ask(Notice open, Run<?> run, long now) {
        open.askAt = now + site.timing().timeout() / 2;
        boolean binding = (open.forceRequest.isWatched() || now - open.since >= timeouts(ELECTION_TIMEOUTS))
                && open.agreed.keySet().containsAll(needed(open, run)) && !isBare(open, run) && !mayMissNodes(open);
        var terms = new Request.Terms(binding ? Purpose.BIND : Purpose.ANNOUNCE,
                ForceProposals.peers(site, run).stream().filter(open::isGone).toList());
        // A node that was stopped just before the force request counts as heard for this long.
        boolean isEarly = now - open.since <= site.timing().solitude();
        for (int node : ForceProposals.audience(site, run)) {
            boolean settled = binding ? open.bound.contains(node) : open.agreed.containsKey(node);
            if (settled || !open.awaited.add(node)) continue;
            ForceProposals.put(site, run, node, terms).whenComplete((verdict, _) -> {
                open.awaited.remove(node);
                if (verdict == null || (isEarly && ForceProposals.stillHears(verdict))) return;
                if (notice == open && !decided) hear(open, node, verdict, binding);
                else if (notice == null && verdict.agrees() && verdict.supports(site.roster().newestVersion()))
                    release(node);
            });
        }
    }

    /** A node that was taken for gone must still have had the time to be heard. */
    private boolean isSettledEarly(Notice open, Run<?> run, long now) {
        return open.forceRequest.isWatched() && now - open.since > site.timing().solitude()
                && open.bound.containsAll(needed(open, run));
    }

    private void learn(Notice open, String map) {
        site.roster().learn(map).whenCompleteAsync((_, failure) -> {
            if (notice != open) return;
            open.informed = failure == null;
            if (open.informed) extend(open);
            else
                decline("the cluster map that came with the force request does not fit this node's");
        }, site.loop());
    }

    private static boolean mayMissNodes(Notice open) {
        return !open.informed && !open.peersConfirmed;
    }

    private void confirmPeers(Notice open) {
        open.confirming = true;
        site.roster().confirmPeers().whenCompleteAsync((_, failure) -> {
            open.confirming = false;
            open.peersConfirmed = failure == null;
            if (open.peersConfirmed) extend(open);
        }, site.loop());
    }

    /** Leaves time for the peers to be bound. */
    private void extend(Notice open) {
        open.endsAt = Math.max(open.endsAt, clock.advance() + timeouts(BINDING_TIMEOUTS));
    }

    /** The nodes that have to agree. Only one that is known to have no part in the group may stay silent. */
    private List<Integer> needed(Notice open, Run<?> run) {
        List<Integer> mayHold = open.peersConfirmed && !site.roster().isUnfinalized()
                ? ForceProposals.peers(site, run)
                : ForceProposals.jury(site, run);
        return ForceProposals.audience(site, run).stream()
                .filter(node -> open.running.contains(node) || (mayHold.contains(node) && !open.isGone(node))).toList();
    }

    private void hear(Notice open, int node, Verdict verdict, boolean binding) {
        open.running.add(node);
        String objection = verdict.objection();
        if (objection == null && !verdict.supports(site.roster().newestVersion()))
            objection = "runs an older release, and the force request finalizes the upgrade. Upgrade that node, or stop it";
        if (objection != null) {
            decline("node " + node + " " + objection);
            return;
        }
        if (verdict.agrees()) open.agreed.put(node, verdict.answer());
        else
            open.undecided = node;
        if (verdict.agrees() && binding) open.bound.add(node);
        else
            extend(open);
    }

    private Opening.Plan.@Nullable Force obeyOnceChecked(Notice open, Run<?> run, long now) {
        ForceRequestCheck check = open.check;
        if (check == null || !check.end.equals(run.raft.log().last())) {
            if (check != null) check.close();
            check = new ForceRequestCheck(site, run, open.forceRequest, clock.wallMicros());
            open.check = check;
            // Its sure vote would spare an election from reading the fence, and from asking the groups that count on it.
            site.freshnessMarker().revoke();
            run.handle(run.raft::doubt);
        }
        switch (check.poll(now)) {
            case null -> {
            }
            case Examination.Decline(String reason, boolean blamesCopy) -> {
                wanting = blamesCopy && open.agreed.containsValue(Answer.AGREED) ? check.end : null;
                decline(reason);
            }
            case Examination.Wait _ when run.isStalled() ->
                decline("it cannot apply its own log, since its files are damaged. Give the force request on another node. Or, if"
                        + " there is an archive, stop this node, move only data/consensus/group-" + site.group()
                        + " and data/stores/shard-" + site.group()
                        + " aside, start it and give the force request again");
            case Examination.Wait(String reason) -> {
                open.obstacle = reason;
                refuse(ForceRequest.WAITS + reason);
            }
            case Examination.Obey obey -> {
                decided = true;
                refusal = null;
                return check.obey(obey);
            }
        }
        return null;
    }

    /** It declines the force request if not. */
    private boolean isAgreed(Notice open, Run<?> run) {
        if (mayMissNodes(open)) {
            decline("shard 0 cannot say whether nodes were added without this one's knowledge, so give the force request with --map");
            return false;
        }
        List<Integer> needed = needed(open, run);
        List<Integer> silent = needed.stream().filter(node -> !open.agreed.containsKey(node)).toList();
        if (silent.isEmpty() && isBare(open, run)) {
            decline("this replica holds nothing that was written since the shard was founded");
            return false;
        }
        if (silent.isEmpty()) silent = needed.stream().filter(node -> !open.bound.contains(node)).toList();
        if (silent.isEmpty()) return true;
        decline("the nodes " + silent + " do not answer, but may be running and hold the shard. Repair the"
                + " network, stop them, or name those that are down for good with --gone");
        return false;
    }

    /**
     * Whether its log ends before the entries that began its lineage: the survivor as the only member, and then the state
     * machine's record. It would take a deposed leader's last entries for ones that the group had committed.
     */
    boolean lacksOwnForcing(Run<?> run) {
        long since = run.raft.log().last().index() - run.lineage.fromIndex();
        boolean isSurvivor = run.raft.log().members().voters().equals(List.of(site.self()));
        return run.lineage.forcedQuorums() > 0 && since < (isSurvivor ? 1 : 2);
    }

    /** Whether its directory may have been copied afresh from the first set-up, long after the group began to serve. */
    private static boolean isBare(Notice open, Run<?> run) {
        List<Integer> voters = run.raft.log().members().voters();
        long alike = 1 + voters.stream().filter(voter -> open.agreed.get(voter) == Answer.AGREED).count();
        return run.raft.log().last().isFounding() && !open.forceRequest.unused() && alike <= voters.size() / 2;
    }

    private long timeouts(int count) {
        return count * site.timing().timeout();
    }
}
