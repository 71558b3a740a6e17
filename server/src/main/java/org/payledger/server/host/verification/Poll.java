package org.payledger.server.host.verification;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The followers' opinions of one of a leader's answers, and the rule by which they decide whether it is given. */
public final class Poll {
    public enum Verdict {
        CONFIRMED,
        /** Nobody says otherwise, and no majority of origins is to be had. The leader's {@link Proof} decides. */
        ALONE,
        /** The same, but a follower of another origin runs another release. It still compares digests, so nothing waits. */
        MIXED,
        /** A majority has another answer. */
        OUTVOTED,
        /** A follower has another answer, and no majority is to be had. */
        CONTRADICTED,
        /** A follower had applied later entries and has another answer, or left out one of several frames. Asking again may settle it. */
        OVERTAKEN,
        /** Too few followers have said anything. */
        UNHEARD
    }

    /** An opinion, and the origin of the replica that holds it. */
    record Vote(int origin, Opinion opinion) {}

    private final int voters;
    private final List<Integer> joint;
    private final int replicas;
    private final List<Integer> followers;
    private final Map<Integer, Vote> votes = new HashMap<>();

    /**
     * @param joint the two voters that share one vote, or none
     * @param replicas how many voters the shard is meant to have
     */
    Poll(int voters, List<Integer> joint, int replicas, List<Integer> followers) {
        this.voters = voters;
        this.joint = joint;
        this.replicas = replicas;
        this.followers = followers;
    }

    void add(int follower, Vote vote) {
        votes.put(follower, vote);
    }

    Collection<Vote> votes() {
        return votes.values();
    }

    boolean hasContradicted(int follower, Vote own) {
        Vote vote = votes.get(follower);
        return vote != null && vote.opinion.kind() == Opinion.Kind.GIVEN && !vote.opinion.bearsOut(own.opinion)
                && vote.opinion.isComparableWith(own.opinion);
    }

    boolean hasHeard(int follower) {
        return votes.containsKey(follower);
    }

    /**
     * An answer needs a majority of distinct origins. Where none can be had, it is enough that a majority runs, and that
     * no replica which can be heard says otherwise. The shard then has one source of truth, as if it had one replica.
     *
     * <p>
     * While a voter is replaced, an answer needs as many origins as before and after. The extra voter is usually the leader's
     * copy, so it would raise the majority without being able to help reach it.
     *
     * @param standsAlone whether the leader already answers as the sole source. Until then it waits for every follower, however slow
     * @param awaited whether a follower that has not been heard may well be soon
     * @return null while it is open
     */
    @Nullable
    Verdict judge(Vote own, boolean standsAlone, IntPredicate awaited) {
        Majority with = new Majority(Math.min(voters, replicas));
        if (with.add(own.origin)) return Verdict.CONFIRMED;
        List<Vote> against = new ArrayList<>();
        int running = 1;
        boolean overtaken = false;
        boolean onlyCopies = true;
        boolean mixed = false;
        for (Vote vote : votes.values()) {
            if (vote.opinion.kind() == Opinion.Kind.NONE) continue;
            running++;
            onlyCopies &= vote.origin == own.origin;
            mixed |= vote.opinion.kind() == Opinion.Kind.ABSTAINS;
            if (vote.opinion.kind() != Opinion.Kind.GIVEN) continue;
            if (vote.opinion.bearsOut(own.opinion)) with.add(vote.origin);
            else if (vote.opinion.isComparableWith(own.opinion)) against.add(vote);
            else
                overtaken = true;
        }
        if (with.isReached()) return Verdict.CONFIRMED;
        if (against.stream().anyMatch(one -> hasMajority(one, against))) return Verdict.OUTVOTED;
        if (followers.stream().anyMatch(follower -> !hasHeard(follower) && awaited.test(follower))) return null;
        if (overtaken) return Verdict.OVERTAKEN;
        if (!against.isEmpty()) return Verdict.CONTRADICTED;
        boolean mostRun = isMost(running);
        if (mostRun && mixed && !onlyCopies) return Verdict.MIXED;
        if (mostRun && standsAlone) return Verdict.ALONE;
        if (votes.size() < followers.size()) return null;
        return mostRun ? Verdict.ALONE : Verdict.UNHEARD;
    }

    /** In a joint they must be most of the voters without either of its two, as for a commit. */
    private boolean isMost(int running) {
        if (joint.isEmpty()) return 2 * running > voters;
        int others = joint.stream().anyMatch(this::runs) ? running - 1 : running;
        return 2 * others > voters - 1;
    }

    private boolean runs(int voter) {
        Vote vote = votes.get(voter);
        return vote == null ? !followers.contains(voter) : vote.opinion.kind() != Opinion.Kind.NONE;
    }

    private boolean hasMajority(Vote one, List<Vote> all) {
        Majority alike = new Majority(voters);
        return all.stream().anyMatch(other -> other.opinion.bearsOut(one.opinion) && alike.add(other.origin));
    }
}
