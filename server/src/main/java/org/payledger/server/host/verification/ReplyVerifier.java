package org.payledger.server.host.verification;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.host.verification.Poll.Verdict;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader's answers confirmed by its followers before they are given, so that a wrong row of its own reaches nobody.
 * It asks a bare majority at first, and the rest if that is slow or does not settle it. It belongs to the replica's loop.
 */
public final class ReplyVerifier {
    /** What stands in for a second source. */
    public interface Fallback {
        /** Says, at once or a little later, whether an answer that no other origin has confirmed may be given. */
        void vouch(Consumer<Boolean> then);

        /** Whether it has been vouching for the latest answers. */
        default boolean standsAlone() {
            return false;
        }

        default void confirmedByAnother() {}

        default void besideAnotherRelease() {}
    }

    private static final Logger LOG = LoggerFactory.getLogger(ReplyVerifier.class);
    /** The least that the first followers have before the rest are asked. */
    private static final long HEAD_START_NANOS = MILLISECONDS.toNanos(25);
    /** A follower that takes longer is not waited for, unless there is no majority without it. */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);
    /** For this long, a follower that was of no help is asked last. */
    private static final long SHUNNED_NANOS = MILLISECONDS.toNanos(1_000);
    private static final long REMEMBERED_NANOS = MINUTES.toNanos(10);

    /** What is known of a follower from earlier polls. */
    private static final class Follower {
        private int origin;
        private long shunnedUntil;
        private boolean slow;

        Follower(int node, long now) {
            origin = node;
            shunnedUntil = now;
        }
    }

    private record Disagreement(boolean outvoted, long atNanos) {}

    private final int shard;
    private final Loop loop;
    private final Replica<?> replica;
    private final CrossCheck crossCheck;
    private final Fallback proof;
    private final int self;
    private final Map<Integer, Follower> followers = new HashMap<>();
    private final Set<Asking> open = new LinkedHashSet<>();
    /** About the entries that have yet to be applied here, in order. */
    private final ArrayDeque<Asking> ofEntries = new ArrayDeque<>();
    private volatile @Nullable Disagreement disagreement;
    /** Followers of the leader's origin that did not object when another replica had another answer. They no longer stand in for that one. */
    private final Set<Integer> discredited = ConcurrentHashMap.newKeySet();
    /** How long a follower has lately taken over the leader. */
    private long usualNanos;
    private boolean watching;

    public ReplyVerifier(int shard, int self, Loop loop, Replica<?> replica, CrossCheck crossCheck, Fallback proof) {
        this.proof = proof;
        this.shard = shard;
        this.self = self;
        this.loop = loop;
        this.replica = replica;
        this.crossCheck = crossCheck;
    }

    /** Whether its answers need another replica's word. Those of a shard with one replica do not, even while it is moved. */
    public boolean hasFollowers() {
        return replica.status().members().size() > 1 && crossCheck.replicas() > 1;
    }

    /**
     * Asks for the answers to some frames after an entry. Call it while no later entry is logged, so that the question reaches the
     * followers before they may apply one.
     */
    public Asking ask(long index, List<byte[]> frames) {
        return new Asking(Opinion.Question.of(ClusterVersions.THIS_RELEASE.newest(), index, frames));
    }

    /** Asks about an entry that has just been logged, so that the question travels with it. */
    public void logged(long index) {
        while (!ofEntries.isEmpty() && ofEntries.getLast().question.index() >= index)
            ofEntries.removeLast();
        ofEntries.add(ask(index, List.of()));
    }

    /** The poll about an entry that has just been applied. It begins anew if a follower tired of waiting for the commit. */
    public Asking about(long index) {
        while (!ofEntries.isEmpty() && ofEntries.getFirst().question.index() <= index) {
            Asking early = ofEntries.removeFirst();
            if (early.question.index() != index || !early.isOfUse()) continue;
            // A spare has overtaken the follower that was asked, which may be stalled.
            if (!early.prompt.equals(promptest(early.voters))) early.askUpTo(early.order.size());
            return early;
        }
        return ask(index, List.of());
    }

    /** Whether a majority has lately had another answer than this replica. Any thread may ask. */
    public boolean wasOutvoted() {
        Disagreement last = recentDisagreement();
        return last != null && last.outvoted;
    }

    /** A sentence for an operator, or null. Any thread may ask. */
    public @Nullable String problem() {
        Disagreement last = recentDisagreement();
        return last == null ? null : describe(last.outvoted) + ". Run payledger verify";
    }

    /** Forgets the state that the replica has left, and gives none of its answers. */
    public void restart() {
        List.copyOf(open).forEach(asking -> asking.end(Verdict.UNHEARD));
        ofEntries.clear();
        disagreement = null;
        discredited.clear();
    }

    private static String describe(boolean outvoted) {
        return "it has refused a request because " + (outvoted ? "a majority" : "another replica")
                + " has another answer to it";
    }

    private @Nullable Disagreement recentDisagreement() {
        Disagreement last = disagreement;
        return last != null && (!discredited.isEmpty() || loop.nanoTime() - last.atNanos < REMEMBERED_NANOS)
                ? last
                : null;
    }

    private void disagree(boolean outvoted) {
        Disagreement last = recentDisagreement();
        if (last != null && (last.outvoted || !outvoted)) return;
        LOG.error("The replica of shard {} may have a wrong row: {}", shard, describe(outvoted));
        disagreement = new Disagreement(outvoted, loop.nanoTime());
    }

    private Follower follower(int node) {
        return followers.computeIfAbsent(node, _ -> new Follower(node, loop.nanoTime()));
    }

    private boolean isTwin(int node) {
        return follower(node).origin == replica.origin().node();
    }

    /** The followers that get entries at once, in no order. */
    private Set<Integer> promptest(List<Integer> voters) {
        List<Integer> prompt = replica.promptFollowers();
        return Set.copyOf(prompt.subList(0, Math.min(prompt.size(), voters.size() / 2)));
    }

    /** The other voters, with those first that will probably settle a poll soonest. */
    private List<Integer> ranked(List<Integer> voters) {
        long now = loop.nanoTime();
        List<Integer> prompt = replica.promptFollowers();
        List<Integer> others = new ArrayList<>(voters);
        others.removeIf(node -> node == self);
        others.sort(Comparator.comparing((Integer node) -> follower(node).shunnedUntil - now > 0)
                .thenComparing(this::isTwin).thenComparingInt(prompt::indexOf));
        return others;
    }

    /** On busy nodes all followers are slow, and asking more of them would only add to their work. */
    private long headStartNanos() {
        return Math.clamp(4 * usualNanos, HEAD_START_NANOS, PATIENCE_NANOS);
    }

    private void watch() {
        List.copyOf(open).forEach(Asking::age);
        watching = !open.isEmpty();
        if (watching) loop.schedule(HEAD_START_NANOS / 2, this::watch);
    }

    /** One poll, from its first question to its verdict. */
    public final class Asking {
        private final Opinion.Question question;
        private final List<Integer> voters;
        private final List<Integer> order;
        private final Set<Integer> prompt;
        private final Poll poll;
        private Poll.@Nullable Vote own;
        private Consumer<Verdict> then = _ -> {};
        /** When each of the followers in {@link #order} was asked. */
        private final long[] askedAt;
        private long answeredAt;
        private int asked;
        private int heard;

        private Asking(Opinion.Question question) {
            this.question = question;
            ReplicaStatus status = replica.status();
            voters = status.members();
            order = ranked(voters);
            prompt = question.isOfEntry() ? promptest(voters) : Set.of();
            poll = new Poll(voters.size(), status.joint(), crossCheck.replicas(), order);
            askedAt = new long[order.size()];
            askUpTo(voters.size() / 2);
        }

        /** Takes the leader's own answer. The verdict comes once, by the time that the calls time out. */
        public void compare(Opinion answer, Consumer<Verdict> whenDecided) {
            own = new Poll.Vote(replica.origin().node(), answer);
            poll.votes().forEach(this::compareDigest);
            then = whenDecided;
            answeredAt = loop.nanoTime();
            open.add(this);
            if (!watching) loop.schedule(HEAD_START_NANOS / 2, ReplyVerifier.this::watch);
            watching = true;
            decide();
        }

        private void askUpTo(int count) {
            while (asked < Math.min(count, order.size())) {
                askedAt[asked] = loop.nanoTime();
                int node = order.get(asked++);
                crossCheck.consult(node, question).whenComplete((vote, _) -> hear(node,
                        vote != null ? vote : new Poll.Vote(follower(node).origin, Opinion.NONE)));
                replica.hasten(node);
            }
        }

        private void hear(int node, Poll.Vote vote) {
            Follower follower = follower(node);
            follower.origin = vote.origin();
            if (vote.opinion().kind() != Opinion.Kind.GIVEN) shun(follower);
            else if (own == null || waitedFor(node) < PATIENCE_NANOS) follower.slow = false;
            compareDigest(vote);
            if (!discredited.isEmpty())
                discredited.removeIf(other -> !isTwin(other) || !order.contains(other));
            poll.add(node, discredited.contains(node) ? new Poll.Vote(vote.origin(), Opinion.NONE) : vote);
            heard++;
            decide();
        }

        private void compareDigest(Poll.Vote vote) {
            if (own != null && question.isOfEntry() && vote.opinion().kind() == Opinion.Kind.GIVEN)
                crossCheck.compare(vote.opinion().time(), vote.opinion().digest());
        }

        private boolean isOfUse() {
            for (Poll.Vote vote : poll.votes()) {
                if (vote.opinion().kind() == Opinion.Kind.NONE) return false;
            }
            return voters.equals(replica.status().members());
        }

        private void age() {
            if (loop.nanoTime() - answeredAt < headStartNanos() || !open.contains(this)) return;
            for (int node : order.subList(0, asked)) {
                if (poll.hasHeard(node) || waitedFor(node) < headStartNanos()) continue;
                shun(follower(node));
                follower(node).slow |= waitedFor(node) >= PATIENCE_NANOS;
            }
            askUpTo(order.size());
            decide();
        }

        private long waitedFor(int node) {
            return Math.min(loop.nanoTime() - answeredAt, loop.nanoTime() - askedAt[order.indexOf(node)]);
        }

        private void shun(Follower follower) {
            follower.shunnedUntil = loop.nanoTime() + SHUNNED_NANOS;
        }

        private void decide() {
            if (!open.contains(this)) return;
            Verdict verdict = poll.judge(Objects.requireNonNull(own), proof.standsAlone(),
                    node -> order.indexOf(node) >= asked || !follower(node).slow);
            if (verdict != null) end(verdict);
            else if (heard == asked && asked < order.size()) {
                askUpTo(order.size());
                // Those that are known to be slow are no longer awaited, now that they have been asked.
                decide();
            }
        }

        private void end(Verdict verdict) {
            if (!open.remove(this)) return;
            boolean borneOut = verdict == Verdict.CONFIRMED || verdict == Verdict.ALONE || verdict == Verdict.MIXED;
            // Only the first followers' times count, or the wait for one that is silent would feed itself.
            if (borneOut && poll.hasHeard(order.isEmpty() ? self : order.getFirst()))
                usualNanos += (Math.min(loop.nanoTime() - answeredAt, PATIENCE_NANOS) - usualNanos) / 16;
            // A dispute over digests has its own remedy.
            if ((verdict == Verdict.OUTVOTED || verdict == Verdict.CONTRADICTED) && !crossCheck.inDispute())
                disagree(verdict == Verdict.OUTVOTED);
            if (verdict == Verdict.CONTRADICTED)
                order.stream().filter(node -> isTwin(node) && !poll.hasContradicted(node, Objects.requireNonNull(own)))
                        .forEach(discredited::add);
            if (verdict == Verdict.CONFIRMED && !order.isEmpty() && hasFollowers()) proof.confirmedByAnother();
            if (verdict == Verdict.MIXED) proof.besideAnotherRelease();
            if (verdict == Verdict.ALONE)
                proof.vouch(sound -> then.accept(sound ? Verdict.CONFIRMED : Verdict.CONTRADICTED));
            else
                then.accept(verdict == Verdict.MIXED ? Verdict.CONFIRMED : verdict);
        }
    }
}
