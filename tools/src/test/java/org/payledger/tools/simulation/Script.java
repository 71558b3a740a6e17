package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ForceRequest;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Views;

/** A calm cluster of three nodes and one shard, and the steps by which a test changes its shape. */
final class Script implements AutoCloseable {
    final Cluster cluster;
    final Callers callers;
    /** What the operator's commands would have recorded. */
    ClusterMap recorded;
    /** What the operator says of the archive with each force request, or null to name the one that was last recorded. */
    @Nullable
    ArchiveTerms terms;
    private final Diary diary;

    Script(long seed) {
        this(seed, Plan.calm());
    }

    Script(long seed, Plan plan) {
        var simulation = new Simulation(seed);
        diary = new Diary(simulation.scheduler(), _ -> {});
        cluster = new Cluster(simulation, plan, diary);
        callers = new Traffic(cluster).callers;
        recorded = cluster.map();
        cluster.ids().forEach(cluster::start);
        awaitWell();
    }

    NodeProcess node(int id) {
        return requireNonNull(cluster.up(id));
    }

    /** Changes the map through a node, again until that succeeds. */
    ClusterMap change(int via, UnaryOperator<ClusterMap> change) {
        for (int tries = 1;; tries++) {
            var changed = node(via).change(change);
            cluster.demand("the change", changed::isDone);
            if (changed.state() == Future.State.SUCCESS || tries == 10) {
                recorded = changed.join();
                return recorded;
            }
        }
    }

    /** Adds a node with the next number, and starts it. */
    void add(int via, int id, @Nullable Integer replaces) {
        ClusterMap map = change(via, old -> cluster.adding(old, id, replaces));
        cluster.setUp(map.member(id), map);
    }

    /** Adds the nodes 3, 4 and 5, which a second shard would go to. */
    void addACell() {
        for (int id = 3; id < 6; id++)
            add(0, id, null);
    }

    /** Ends with two settled shards, each on three nodes of its own. */
    void growToTwoCells() {
        addACell();
        awaitWell();
        change(0, map -> map.withShards(2));
        awaitWell();
    }

    /** Compares copies from now on, as a real node's auditor does. A shard whose log is trimmed cannot move whole without that. */
    void compareCopies() {
        new Audits(cluster, Duration.ofSeconds(1));
    }

    void start(int... ids) {
        Arrays.stream(ids).forEach(cluster::start);
    }

    void kill(int... ids) {
        Arrays.stream(ids).forEach(id -> cluster.machine(id).kill());
    }

    /** Forces shards on a node, counting every stopped node as gone. The force request's map tells the node nothing new. */
    void force(int id, int... shards) {
        requestForce(id, shards);
        Arrays.stream(shards).forEach(shard -> assertObeyed(id, shard));
    }

    /** The same, with the map that was last recorded. */
    void forceWithMap(int id, int... shards) {
        requestForceWithMap(id, shards);
        Arrays.stream(shards).forEach(shard -> assertObeyed(id, shard));
    }

    /** Like {@link #force}, but it does not wait for what comes of the force request. */
    void requestForce(int id, int... shards) {
        runFor(8);
        Arrays.stream(shards)
                .forEach(shard -> cluster.requestForce(id, shard, stopped(), cluster.firstMapOf(id), terms()));
    }

    void requestForceWithMap(int id, int... shards) {
        runFor(8);
        Arrays.stream(shards).forEach(shard -> cluster.requestForce(id, shard, stopped(), recorded, terms()));
    }

    ArchiveTerms terms() {
        return terms == null ? Cluster.naming(recorded, null) : terms;
    }

    /** From now on, the operator names the recorded archive and says which history served last. */
    void prefer(ArchiveTerms.@Nullable Preference preference) {
        terms = Cluster.naming(recorded, preference);
    }

    void assertDeclined(int id, int shard, String why) {
        runFor(15);
        assertThat(cluster.leadersOf(shard)).doesNotContain(id);
        assertThat(problem(id, shard)).contains(ForceRequest.DECLINED, why);
    }

    String problem(int id, int shard) {
        return String.valueOf(cluster.status(id, shard).orElseThrow().problem());
    }

    /** Has a leader log a request after it has been cut off, and then stops it. */
    void logAlone(int leader, Operation request) {
        cluster.ids().stream().filter(id -> id != leader).forEach(id -> cluster.simulation.network().cut(leader, id));
        callers.once(leader, request);
        runFor(4);
        kill(leader);
        cluster.simulation.network().heal();
    }

    long balance(String account) {
        return callers.await(new Operation.ReadAccount(account, null)).as(Views.Account.class).balance();
    }

    private List<Integer> stopped() {
        return cluster.ids().stream().filter(other -> cluster.up(other) == null).toList();
    }

    void assertObeyed(int id, int shard) {
        assertThat(cluster.await(() -> cluster.leadersOf(shard).contains(id), Duration.ofSeconds(15)))
                .as("the force request is obeyed: %s", cluster).isTrue();
    }

    /** An id whose slot passes a test. */
    static String accountIn(String prefix, IntPredicate slot) {
        return IntStream.iterate(0, number -> number + 1).mapToObj(number -> prefix + number)
                .filter(id -> slot.test(SlotMap.slotOf(id))).findFirst().orElseThrow();
    }

    void runFor(int seconds) {
        cluster.scheduler.runFor(Duration.ofSeconds(seconds));
    }

    void awaitWell() {
        cluster.demand("a cluster that is well", cluster::isWell);
        recorded = cluster.map();
    }

    @Override
    public void close() {
        diary.close();
    }
}
