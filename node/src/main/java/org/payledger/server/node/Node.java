package org.payledger.server.node;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.model.SlotMap;
import org.payledger.net.Network;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loops;
import org.payledger.server.audit.RowProof;
import org.payledger.server.auth.Rescue;
import org.payledger.server.cluster.Absentees;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.DependantsSurvey;
import org.payledger.server.cluster.DiskRoom;
import org.payledger.server.cluster.Drains;
import org.payledger.server.cluster.Era;
import org.payledger.server.cluster.Finalization;
import org.payledger.server.cluster.FullStop;
import org.payledger.server.cluster.Gossip;
import org.payledger.server.cluster.HindranceMeter;
import org.payledger.server.cluster.Inquests;
import org.payledger.server.cluster.KeptClockError;
import org.payledger.server.cluster.LeadingRegion;
import org.payledger.server.cluster.MapRecovery;
import org.payledger.server.cluster.MapRegister;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.MedianClock;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReconciler;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.RollCall;
import org.payledger.server.cluster.api.LeaderRoutes;
import org.payledger.server.cluster.slots.SlotSpreader;
import org.payledger.server.cluster.slots.StraySlots;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.time.KeptSightings;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.routing.Routing;
import org.payledger.server.shipping.Archiver;
import org.payledger.server.shipping.Archiving;
import org.payledger.server.shipping.Volumes;
import org.payledger.storage.Storage;

/**
 * A node of the ledger: its replicas, its routing and its part in the cluster. It has no thread, clock, socket or
 * disk but those that it is given, so the server and the simulation run the same one. Make it on its first loop. After
 * that any thread may call it.
 */
public final class Node {
    public static final String VERSION = requireNonNullElse(Node.class.getPackage().getImplementationVersion(),
            "development");

    /**
     * What a node runs on.
     *
     * @param chart the view of {@code maps} by which the network routes
     * @param compilingMillis how long the JVM's compilers have worked so far
     * @param probeNanos does a small, fixed piece of work, and says how long that took
     * @param charges is called on the first loop
     */
    public record Environment(Loops loops, Network network, NodeDirectory directory, Maps maps, MapChart chart,
            ConsensusOptions consensus, Storage storage, Duration rebuildAfter, MeterRegistry registry,
            LongSupplier compilingMillis, LongSupplier probeNanos, HindranceMeter.Core core, ChargeAdapter charges,
            Archiving archiving, KeptSightings sightings, KeptClockError clockError) {
        /** Reads files, so call it on no loop. */
        public Environment(Loops loops, Network network, NodeDirectory directory, Maps maps, MapChart chart,
                ConsensusOptions consensus, Storage storage, Duration rebuildAfter, MeterRegistry registry,
                LongSupplier compilingMillis, LongSupplier probeNanos, HindranceMeter.Core core, ChargeAdapter charges,
                Archiving archiving) {
            this(loops, network, directory, maps, chart, consensus, storage, rebuildAfter, registry, compilingMillis,
                    probeNanos, core, charges, archiving,
                    new KeptSightings(directory.stopwatches(), consensus.bootId()),
                    new KeptClockError(directory.clockError(), loops.first()));
        }
    }

    private final Maps maps;
    private final Loop loop;
    private final MedianClock clock;
    private final Hosts hosts;
    private final Archiver archiver;
    private final Volumes volumes;
    private final Routing routing;
    private final BackgroundGateway background;
    private final ClusterContext cluster;
    private final NodeReconciler reconciler;
    private final RollCall rollCall;
    private final DiskRoom diskRoom;
    private final Inquests inquests;
    private final DependantsSurvey dependants;
    private final MapRecovery recovery;
    private final MapRegister ownRegister;
    private final Chore movingSlots;
    private final Maintenance maintenance;
    private volatile boolean listening;
    private volatile boolean stopping;
    private volatile long ledEra;

    /** Opens the node's replicas. Its peers hear from it once it has {@linkplain #join joined} them. */
    public Node(Environment environment) {
        Network network = environment.network();
        Loops loops = environment.loops();
        maps = environment.maps();
        loop = loops.first();
        volumes = new Volumes(environment.archiving(), environment.directory().root(),
                maps::current, environment.registry());
        clock = new MedianClock(network.self(), loop::wallMicros, loop::nanoTime, loop::slewNanos);
        clock.keepErrorIn(environment.clockError());
        var firstTime = new FirstTime(() -> background().call(gateway -> gateway.tick(0)), loop::nanoTime);
        var digests = new DigestExchange(network, maps.current().replicas());
        hosts = new Hosts(environment.directory(),
                Consensus.start(environment.consensus(), network, loops,
                        new MapRoster(network.self(), maps, environment.directory(), this::cluster,
                                this::savedMapVersion,
                                this::archiver, this::dependants)),
                environment.storage(), new NodeClock(clock, maps, firstTime),
                maps::clusterVersion, loops, digests, RowProof::new,
                environment.sightings(),
                environment.registry());
        digests.serve(hosts);
        maps.belongTo(network.self());
        maps.overruleAfter(() -> eraAsSoleVoter(network.self()));
        routing = new Routing(network, loops, shard -> shard == 0 && maps.areSlotsInDoubt() ? null : served(shard),
                shard -> shard == 0 && maps.isRegisterOverruled() ? null : served(shard), environment.chart());
        background = new BackgroundGateway(gatewayOn(loop), loop);
        routing.serveSweeps(background);
        cluster = new ClusterContext(network.self(), loop, maps, new MapRegister(background, loop, maps),
                new Gossip(network, loop, maps, clock, environment.compilingMillis(), environment.probeNanos()),
                environment.rebuildAfter());
        diskRoom = new DiskRoom(cluster, environment.consensus(),
                () -> hosts.all().stream().mapToLong(host -> host.usage().diskBytes()).sum());
        cluster.gossip().carry(hosts);
        cluster.gossip().startsWhen(() -> listening && hosts.all().stream().noneMatch(ShardHost::isLoading));
        cluster.gossip().measure(environment.core(),
                () -> hosts.all().stream().mapToLong(host -> host.replica().writeNanos()).max().orElse(0));
        dependants = new DependantsSurvey(cluster, network, hosts);
        archiver = new Archiver(loop, maps, cluster.register(), cluster.gossip(), hosts, network,
                environment.directory(), environment.consensus().logRoom(), environment.archiving(),
                background.gateway().calls, dependants, volumes, environment.registry());
        inquests = new Inquests(cluster, network, hosts);
        reconciler = new NodeReconciler(cluster, environment.directory(), hosts, inquests);
        rollCall = new RollCall(cluster, this::firstShard);
        var own = new BackgroundGateway(
                gateway(loop, routing.localPortOn(loop, loops, hosts::get), maps.current()::slots),
                loop);
        ownRegister = new MapRegister(own, loop, maps);
        recovery = new MapRecovery(cluster, ownRegister, this::leadsFirstShard,
                () -> own.call(gateway -> gateway.forcedQuorums(0))
                        .thenCompose(forced -> loop.offload(Loop.Workers.BACKGROUND,
                                () -> Rescue.read(environment.directory()::rescue, forced)))
                        .thenCompose(rescue -> rescue.map(left -> own.call(left::handOver))
                                .orElse(CompletableFuture.completedFuture(true))));
        movingSlots = new Chore(loop, "move slots", Duration.ofMillis(200),
                new SlotSpreader(cluster, background, this::leadsFirstShard, rollCall)::run);
        // The target of a shard's first move needs its janitor, and must be asked when a forced quorum is mended.
        maintenance = new Maintenance(loop, hosts,
                gateway(loop, routing.portOn(loop), () -> maps.current().slotsAmongFounded()),
                clock, maps, environment.charges(), this::tellTimeIfIdle);
    }

    /** Starts to gossip, and to tell those who ask how this node is. */
    public void join(Census census) {
        loop.enter(() -> {
            cluster.gossip().start(this::fitToLead, hosts::copies, census, cluster.register());
            inquests.serve(dependants);
            new Chore(loop, "tell every node of the new shards", Duration.ofMillis(100),
                    () -> stopping ? Chore.DONE : rollCall.run(census));
            var absentees = new Absentees(cluster, this::leadsFirstShard);
            new Chore(loop, "watch the nodes that hold no replica", absentees.period(),
                    () -> stopping ? Chore.DONE : absentees.run());
            var drains = new Drains(cluster, this::leadsFirstShard, () -> background.gateway().tick(0));
            new Chore(loop, "remove the drained nodes", Drains.PERIOD,
                    () -> stopping ? Chore.DONE : drains.run(census));
            var leadingRegion = new LeadingRegion(cluster, () -> hosts.all().stream().anyMatch(ShardHost::leads));
            new Chore(loop, "record the leading region", LeadingRegion.PERIOD,
                    () -> stopping ? Chore.DONE : leadingRegion.run(census));
            var strays = new StraySlots(cluster, hosts, background);
            new Chore(loop, "move slots to where the map has them", Duration.ofMillis(200),
                    () -> stopping ? Chore.DONE : strays.run());
            new Chore(loop, "recover the cluster map", Duration.ofMillis(100),
                    () -> stopping ? Chore.DONE : recovery.run(census));
            new Chore(loop, "finalize the upgrade", Duration.ofMillis(100),
                    () -> stopping ? Chore.DONE : finalizeIfDue());
        });
    }

    /** Says that the node now takes callers. Only then is a new node given replicas. */
    public void listens() {
        listening = true;
        reconciler.listens();
    }

    /** Adds what this node knows of the cluster to what its process says of itself. */
    public NodeReport complete(NodeReport report) {
        return report.withCluster(
                Stream.of(reconciler.problems(), rollCall.problems(), recovery.problems(),
                        diskRoom.problems(), FullStop.problems(maps), archiver.problems())
                        .flatMap(List::stream)
                        .toList(),
                reconciler.vouchedVersion(), rollCall.knownVersion(), archiver.report(),
                cluster.gossip().describeHindrance());
    }

    /** A new gateway, which only that loop may use. */
    public Gateway gatewayOn(Loop owner) {
        return gateway(owner, routing.portOn(owner), () -> maps.current().slots());
    }

    private Gateway gateway(Loop owner, ShardPort port, Supplier<SlotMap> slots) {
        var gateway = new Gateway(port, maps.current().rules(), slots, this::switchedOn);
        gateway.calls.readHistoryFrom(volumes.portOn(owner));
        return gateway;
    }

    public BackgroundGateway background() {
        return background;
    }

    public ClusterContext cluster() {
        return cluster;
    }

    public Hosts hosts() {
        return hosts;
    }

    public Archiver archiver() {
        return archiver;
    }

    private DependantsSurvey dependants() {
        return dependants;
    }

    public Volumes volumes() {
        return volumes;
    }

    public MedianClock clock() {
        return clock;
    }

    /** True on one node at a time, apart from short overlaps, so it picks the node for work that the cluster needs once. */
    public boolean leadsFirstShard() {
        ShardHost first = hosts.get(0);
        return first != null && first.leads();
    }

    /** Brings shard 0's time to a shard that has no slots yet, and so no janitor to move its own. A failure is ignored. */
    public void tellTimeIfIdle(int shard) {
        if (shard >= maps.current().slotsAfterMove().shards())
            background.call(gateway -> gateway.tick(0).thenCompose(_ -> gateway.tick(shard)));
    }

    /** Whether callers should be sent here. */
    public boolean isHealthy() {
        // A leader has a majority, even if a forced quorum has left it no other node to hear from.
        boolean inTouch = cluster.gossip().isInTouch() || hosts.all().stream().anyMatch(ShardHost::leads);
        return !stopping && !maps.unsupported().isDone() && !maps.isForgotten() && !maps.awaitsVersion() && inTouch
                && reconciler.canServe()
                && maps.current().member(cluster.self()).state() != Member.State.REMOVED;
    }

    /** See {@link LeaderRoutes#isFar}. */
    public boolean isFar() {
        return LeaderRoutes.isFar(cluster, hosts);
    }

    public boolean isCaughtUp() {
        return reconciler.isCaughtUp();
    }

    public List<NodeReport.Replica> replicas() {
        return hosts.all().stream().map(host -> {
            ReplicaStatus status = host.replica().status();
            return new NodeReport.Replica(host.number(), status.phase(), status.appliedIndex(),
                    host.usage().diskBytes(), host.fitness().problem(), status.members(), status.forcedQuorums(),
                    status.deactivated(), cluster.gossip().unheardAmong(status.members()), host.hasWantedLog());
        }).toList();
    }

    /** The first step of a gentle stop: fails the health check, and hands over the shards that this node leads. */
    public CompletableFuture<Void> resign() {
        stopping = true;
        movingSlots.close();
        return onLoop(reconciler::resign);
    }

    /** The second step, which shortens the next start. */
    public CompletableFuture<Void> checkpoint() {
        maintenance.close();
        archiver.close();
        return onLoop(maintenance::checkpoint);
    }

    /** Closes the replicas and their stores. */
    public CompletableFuture<Void> close() {
        return onLoop(hosts::close);
    }

    private CompletableFuture<?> finalizeIfDue() {
        return maps.awaitsVersion() && leadsFirstShard()
                ? FullStop.end(maps, ownRegister)
                : Finalization.catchUp(cluster);
    }

    private @Nullable ShardHost served(int shard) {
        return maps.awaitsVersion() ? null : hosts.get(shard);
    }

    private CompletableFuture<Void> onLoop(Supplier<CompletableFuture<Void>> step) {
        return Chore.DONE.thenComposeAsync(_ -> step.get(), loop);
    }

    private long savedMapVersion() {
        return reconciler.savedVersion();
    }

    private @Nullable ReplicaStatus firstShard() {
        ShardHost first = hosts.get(0);
        return first == null ? null : first.replica().status();
    }

    private long eraAsSoleVoter(int self) {
        ShardHost first = hosts.get(0);
        if (first == null) return Era.FIRST;
        ReplicaStatus status = first.replica().status();
        if (status.forcedQuorums() == 0 || !status.members().equals(List.of(self))) return Era.FIRST;
        long era = Era.ofForceRequest(status.forcedQuorums(), first.replica().forcedAtMicros());
        if (status.leader() == self) ledEra = era;
        // A survivor that has been given up reads its rival's register like any other node.
        return status.leader() == self || (ledEra == era && maps.current().era() <= era) ? era : Era.FIRST;
    }

    private int switchedOn() {
        return maps.isFinalized() ? Gateway.ALL_SWITCHED_ON : maps.clusterVersion();
    }

    private List<Integer> fitToLead() {
        return hosts.all().stream()
                .filter(host -> !stopping && host.fitness().isReadyToLead())
                .map(ShardHost::number).toList();
    }
}
