package org.payledger.server.cluster;

import static org.payledger.server.cluster.Chore.DONE;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.payledger.server.cluster.Member.State;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches, on the leader of shard 0, the nodes that hold no replica, and so have no shard's leader to miss them. One that stays
 * silent is marked as dead, or removed if it is {@linkplain Succession#isExpendable expendable}. It belongs to the cluster's loop.
 */
public final class Absentees {
    private static final Logger LOG = LoggerFactory.getLogger(Absentees.class);
    /** The least that a node which has used a token is given to start. */
    public static final Duration TIME_TO_START = Duration.ofMinutes(10);
    private static final Duration LONGEST_PERIOD = Duration.ofSeconds(10);

    private record Silence(State state, long sinceNanos) {}

    private final ClusterContext node;
    private final BooleanSupplier leads;
    private final Map<Integer, Silence> silences = new TreeMap<>();

    public Absentees(ClusterContext node, BooleanSupplier leads) {
        this.node = node;
        this.leads = leads;
    }

    /** How often to {@link #run}. */
    public Duration period() {
        return Duration.ofNanos(Math.min(node.rebuildAfter().toNanos() / 4, LONGEST_PERIOD.toNanos()));
    }

    /** Asks the nodes once. */
    public CompletableFuture<?> run() {
        ClusterMap map = node.map();
        List<Integer> watched = !leads.getAsBoolean() || node.maps().isRegisterOverruled()
                ? List.of()
                : map.present().stream().filter(member -> isWatched(map, member)).map(Member::id).toList();
        return node.gossip().silentAmong(watched).thenComposeAsync(silent -> {
            long now = node.loop().nanoTime();
            silences.entrySet().removeIf(entry -> !silent.contains(entry.getKey())
                    || map.member(entry.getKey()).state() != entry.getValue().state);
            silent.forEach(id -> silences.putIfAbsent(id, new Silence(map.member(id).state(), now)));
            List<Member> overdue = silences.entrySet().stream()
                    .filter(entry -> now - entry.getValue().sinceNanos >= patienceNanos(entry.getValue().state))
                    .map(entry -> map.member(entry.getKey())).toList();
            return overdue.isEmpty() ? DONE : giveUp(overdue);
        }, node.loop());
    }

    private static boolean isWatched(ClusterMap map, Member member) {
        return member.state() == State.ACTIVE ? !map.involves(member.id()) : Succession.isExpendable(map, member);
    }

    private long patienceNanos(State state) {
        return Math.max(node.rebuildAfter().toNanos(), state == State.JOINING ? TIME_TO_START.toNanos() : 0);
    }

    private CompletableFuture<Void> giveUp(List<Member> overdue) {
        List<Integer> ids = overdue.stream().map(Member::id).toList();
        LOG.warn("The nodes {} hold no replica and stay silent, so they are given up", ids);
        ids.forEach(silences::remove);
        return node.register().change(latest -> {
            ClusterMap next = latest;
            for (Member seen : overdue) {
                Member member = next.member(seen.id());
                if (member.state() != seen.state() || !isWatched(next, member)) continue;
                next = member.state() == State.ACTIVE ? next.dead(member.id()) : next.with(member.with(State.REMOVED));
            }
            return next;
        }).thenCompose(_ -> DONE);
    }
}
