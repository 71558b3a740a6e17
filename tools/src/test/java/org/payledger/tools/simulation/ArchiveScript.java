package org.payledger.tools.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.payledger.server.archive.ArchiveStatus;
import org.payledger.server.archive.Restoration;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.shipping.ArchiveChanges;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views;

/** A {@link Script} whose cluster has an archive, and one account whose balance counts the deposits. */
final class ArchiveScript implements AutoCloseable {
    final Script script;
    final Cluster cluster;
    final Bucket bucket;
    final SimulatedStore store;
    private int deposits;

    ArchiveScript(Plan plan) {
        this(plan, ClusterMap.FORMAT);
    }

    ArchiveScript(Plan plan, int clusterVersion) {
        this(1, plan, clusterVersion);
    }

    ArchiveScript(long seed, Plan plan, int clusterVersion) {
        script = new Script(seed, plan);
        cluster = script.cluster;
        bucket = cluster.bucket;
        store = bucket.store;
        script.change(0, map -> map.atClusterVersion(clusterVersion).withArchive(Bucket.SETTINGS));
        script.callers.await(new OpenAccount("ann", "customer", "USD", 0, 0));
    }

    /** Adds one to the balance, and returns a ledger time at which that has happened. */
    long deposit() {
        script.callers.await(new Transfer("deposit-" + deposits++, "funding:USD", "ann", 1, "USD"));
        return micros(script.callers.await(new Operation.TakeSnapshot()).as(Views.Snapshot.class).asOf());
    }

    /** The same, and waits until the archive holds it. */
    long depositAndShip() {
        long time = deposit();
        cluster.demand("the archive", () -> bucket.planner(cluster.map()).map(RestorePlanner::spans)
                .filter(spans -> !spans.isEmpty() && spans.getLast().untilMicros() >= time).isPresent());
        return time;
    }

    /** As {@code cluster archive LOCATION} does. */
    void setArchive(int via, String location) {
        var change = new ArchiveChanges(location, null, null).prepare(script.node(via).node().archiver(),
                cluster.map(), script.node(via).node().background());
        cluster.demand("the trial of the archive", change::isDone);
        script.change(via, change.join());
    }

    /** Has every replica drop the log that nothing holds back. */
    void takeCheckpoints() {
        for (int checkpoints = 0; checkpoints < 4; checkpoints++) {
            script.runFor(4);
            cluster.running().forEach(node -> node.hosts().forEach(host -> host.replica().checkpoint()));
        }
    }

    RestorePlanner planner() {
        return bucket.planner(cluster.map()).orElseThrow();
    }

    /** As the last of the nodes that run sees it. */
    ArchiveStatus.Survey status() {
        List<NodeProcess> nodes = cluster.running();
        var asked = nodes.getLast().surveyArchive(nodes.stream().map(NodeProcess::report).toList());
        cluster.demand("the status", asked::isDone);
        return asked.join();
    }

    List<String> problems() {
        return cluster.running().stream().flatMap(node -> node.report().problems().stream()).toList();
    }

    /** Stops every node, lets days pass, and starts them again. If the nodes and the store differ, the later clocks are wrong. */
    void passDays(int forNodes, int forStore) {
        int real = Math.min(forNodes, forStore);
        cluster.ids().forEach(id -> {
            script.kill(id);
            cluster.machine(id).shiftClock(Duration.ofDays(forNodes - real));
        });
        if (real > 0) cluster.scheduler.runFor(Duration.ofDays(real));
        bucket.dateShift = bucket.dateShift.plusDays(forStore - real);
        cluster.ids().forEach(cluster::start);
        script.awaitWell();
        if (forNodes > real) DateConfirmation.giveByMistake(cluster);
        script.runFor(15);
    }

    /** Has a node bring its replica up to the archive, as {@code force-quorum} does, and returns what it says. */
    List<String> fetchCopy(int node, int shard) throws IOException {
        return ask(node, shard).news();
    }

    CopyRequest.Answer ask(int node, int shard) throws IOException {
        var request = new CopyRequest(NodeProcess.directoryOn(cluster.machine(node).disk()), shard);
        cluster.diary.rebuiltFromArchive.add(shard);
        request.make(script.recorded, script.terms());
        for (int second = 0; second < 60; second++) {
            script.runFor(1);
            Optional<CopyRequest.Answer> answer = request.outcome();
            if (answer.isPresent()) return answer.get();
        }
        throw new AssertionError("node " + node + " does not answer the request");
    }

    /** At the latest time that the archive holds. */
    long balanceAfterADeposit() throws IOException {
        depositAndShip();
        return balanceAt(planner().newest().point());
    }

    long balanceAt(long timeMicros) throws IOException {
        return balanceAt(planner().at(timeMicros).point());
    }

    /** The balance in a cluster that is restored to a point. */
    long balanceAt(RestorePoint point) {
        return balanceAt(point, _ -> {});
    }

    /** The same, once something has been done to that cluster. */
    long balanceAt(RestorePoint point, Consumer<Cluster> first) {
        return balanceAt(store, point, first);
    }

    /** The same for any archive with that account. */
    static long balanceAt(SimulatedStore store, RestorePoint point, Consumer<Cluster> first) {
        var simulation = new Simulation(2);
        var random = new SplittableRandom(3);
        try (var diary = new Diary(simulation.scheduler(), _ -> {})) {
            var restored = new Cluster(simulation, Plan.calm(), diary,
                    ClusterMap.empty(3, point.rules(), point.genesis(), point.slots()), (shard, directory) -> {
                        new Restoration("", point, List.of()).fetch(store, shard, ClusterMap.FORMAT,
                                Files.createDirectories(directory),
                                random,
                                new Restoration.Listener(_ -> {}, _ -> {}));
                        return directory;
                    });
            restored.ids().forEach(restored::start);
            first.accept(restored);
            return new Traffic(restored).callers.await(new ReadAccount("ann", null)).as(Views.Account.class).balance();
        }
    }

    static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }

    @Override
    public void close() {
        script.close();
    }
}
