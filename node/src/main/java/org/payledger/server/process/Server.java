package org.payledger.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.LogRoom;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.net.Mesh;
import org.payledger.net.NettyLoop;
import org.payledger.net.NettyLoops;
import org.payledger.net.NettySockets;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loops;
import org.payledger.server.api.ApiServer;
import org.payledger.server.api.ResendingRoutes;
import org.payledger.server.api.TimeRoutes;
import org.payledger.server.api.Traffic;
import org.payledger.server.audit.Auditor;
import org.payledger.server.auth.DoubtedTime;
import org.payledger.server.backup.CutRoutes;
import org.payledger.server.backup.Cuts;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClockAlarms;
import org.payledger.server.cluster.FullStop;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.api.ClusterApi;
import org.payledger.server.cluster.api.JoinRoutes;
import org.payledger.server.cluster.api.LeaderRoutes;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.config.Tuning;
import org.payledger.server.console.Console;
import org.payledger.server.healing.Healer;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.http.HttpServer;
import org.payledger.server.http.Limits;
import org.payledger.server.http.Routes;
import org.payledger.server.node.MapChart;
import org.payledger.server.node.Node;
import org.payledger.server.shipping.ArchiveRoutes;
import org.payledger.server.shipping.Archiving;
import org.payledger.server.stripe.StripeCharges;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node, with its API. */
public final class Server implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final long FIND_LEADER_MILLIS = 1_000;
    /** A new disk counts for no majority until it is filled, so it must not be reported ready for want of a quick answer. */
    private static final long NEW_DISK_FIND_LEADER_MILLIS = 10_000;
    private static final long CATCH_UP_MILLIS = 20_000;
    private static final long HAND_OVER_MILLIS = 1_500;
    private static final long CLOSE_MILLIS = 30_000;
    private static final long LAST_CHECKPOINT_MILLIS = 10_000;

    /** What has been started, the latest first, which is the order in which it stops. */
    private final Deque<AutoCloseable> started;
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    private final NodeDirectory directory;
    private final NodeConfig config;
    private final Tuning tuning;
    private final NettyLoops loops;
    private final Node node;
    private final ClockAlarms clockAlarms;
    private final Credentials credentials;
    private final Auditor auditor;
    private final Processors processors;
    private volatile @Nullable ApiServer api;

    /** Starts the node, and returns once it listens. It is ready when its replicas have caught up. */
    public static Server start(NodeDirectory directory, WarmUp warmUp) throws IOException {
        Deque<AutoCloseable> started = new ArrayDeque<>();
        try {
            return new Server(directory, warmUp, started);
        } catch (IOException | RuntimeException e) {
            closeAll(started);
            throw e;
        }
    }

    private Server(NodeDirectory directory, WarmUp warmUp, Deque<AutoCloseable> started) throws IOException {
        this.started = started;
        this.directory = directory;
        config = directory.readConfig();
        tuning = config.tuningOrDefault();
        started.push(PidFile.claim(directory));
        boolean isNew = directory.isNew();
        Maps maps = Maps.load(directory);
        Disk.createDirectories(directory.data());
        directory.requireOneFileSystem();
        var overrides = new PeerOverrides(directory.lastOverrides(),
                requireNonNullElse(config.peerOverrides(), Map.of()));
        if (overrides.haveDroppedAny()) maps.reroute();
        NativeLibraries.load(directory.data());
        FirstStates.fetch(directory, config.node(), maps.current());
        directory.adoptEarlierFreshnessMarker(config);
        credentials = new Credentials(directory, config, maps::current);
        CertificateExpiry.addTo(registry, InstantSource.system(), this::expiry);
        ClusterSize.addTo(registry, maps);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new DiskSpaceMetrics(directory.data().toFile()).bindTo(registry);

        loops = keep(new NettyLoops(tuning.loopCount(), tuning.perPacket()));
        Loop first = loops.loops().first();
        var sockets = new NettySockets(maps.current().cluster(), config.node(), config.peerSecret().getBytes(UTF_8),
                null,
                new PeerDirectory(() -> maps.current().members(), overrides.addresses()),
                loops);
        credentials.giveTo(sockets);
        var charges = new StripeCharges(first);
        Node.Environment environment = connect(maps, sockets, charges);
        if (maps.unsupported().isDone()) throw new IOException(maps.unsupported().join());
        node = CompletableFuture.supplyAsync(() -> new Node(environment), first).join();
        started.push(() -> await(node.close(), CLOSE_MILLIS));
        started.push(() -> await(node.checkpoint(), LAST_CHECKPOINT_MILLIS));
        Hosts hosts = node.hosts();

        clockAlarms = new ClockAlarms(node.clock()::jumpMicros,
                () -> hosts.all().stream().mapToLong(ShardHost::lagMicros).max().orElse(0));
        clockAlarms.addTo(registry);
        auditor = keep(new Auditor(new AuditSite(maps, hosts, node.background(), node.volumes()), environment.network(),
                registry));
        keep(new ExceptionCounts(first, hosts, node.background().gateway(), registry));
        var clockCheck = new ClockCheck(node.background().gateway(), TimeDaemon::read,
                shard -> hosts.all().stream().filter(host -> host.number() == shard).mapToLong(ShardHost::lagMicros)
                        .sum());
        keep(new Chore(first, "ask the time daemon", Duration.ofSeconds(1), () -> {
            node.clock().hearDaemon(TimeDaemon.read().map(TimeDaemon.Reading::errorMicros).orElse(null));
            return Chore.DONE;
        }));
        keep(new Chore(first, "check the clocks", Duration.ofSeconds(1),
                () -> clockCheck.round(hosts.all().stream().filter(ShardHost::leads).map(ShardHost::number).toList())));
        keep(new Chore(first, "give way if the certificate has expired", Duration.ofSeconds(1), () -> {
            hosts.all().forEach(host -> host.fitness().shun(!expiry().problems(Instant.now()).isEmpty()));
            return Chore.DONE;
        }));
        var census = new Census(environment.network(), this::report);
        Routes routes = operatorsRoutes(first, census);
        var clusterTime = new DoubtedTime(node.cluster().gossip()::clockMicros, node.cluster().gossip()::doubtedMicros,
                node.cluster().gossip()::credibleClocks);
        processors = keep(new Processors(config,
                new Healer.Host(node.background(), node::leadsFirstShard, clusterTime, registry), routes, charges));
        node.join(census);
        awaitAdmission(maps);
        awaitCatchingUp(isNew ? NEW_DISK_FIND_LEADER_MILLIS : FIND_LEADER_MILLIS);
        if (unsupported().isDone()) throw new IOException(unsupported().join());
        overrides.save();
        // A lone node is for development, where a quick start matters more.
        warmUp.run(Neighbourhood.worthWarmingUp(isNew && maps.current().members().size() > 1,
                () -> Neighbourhood.survey(Neighbourhood.of(config.node(), maps.current()), census)));

        var listener = new HttpServer.Listener(config.httpListen().resolve(), loops.forCallers(),
                config.tls() == null ? null : () -> requireNonNull(credentials.certificates().clients()),
                Limits.DEFAULT);
        var balancers = Balancers.of(registry);
        var stalls = keep(new Stalls(first, node.cluster().gossip(), this::releaseCallers));
        api = keep(ApiServer.start(new ApiServer.Options(listener, loop -> node.gatewayOn(NettyLoop.of(loop)),
                checker -> balancers.checked(checker, isHealthy() && !stalls.turnCallersAway()), node::isFar, registry,
                clusterTime,
                config.apiKeyHash(), config.webhookSecrets(), directory.apiKeys(),
                new KeySite(node.cluster(), census, node.archiver(), directory, credentials::config)),
                routes));
        keep(new KeyTally(first, environment.network(), maps, api.usage()));
        keep(followCredentials(first, sockets, api));
        node.listens();
        started.push(() -> awaitBalancers(balancers));
        started.push(() -> await(node.resign(), HAND_OVER_MILLIS));
        LOG.info("Node {} of payledger {} listens on {}", config.node(), Node.VERSION, config.httpListen());
    }

    /** Completes, with a sentence for the operator, if the cluster is at a version that this node must not serve. */
    public CompletableFuture<String> unsupported() {
        return node.cluster().maps().unsupported();
    }

    /** Completes once each loop has had a turn. It never does if one is stuck. */
    public CompletableFuture<?> turns() {
        return CompletableFuture
                .allOf(loops.loops().all().stream().map(loop -> CompletableFuture.runAsync(() -> {}, loop))
                        .toArray(CompletableFuture<?>[]::new));
    }

    /** Hands leadership over, answers the requests that have arrived, and stops. */
    @Override
    public void close() {
        closeAll(started);
        LOG.info("Node {} has stopped", config.node());
    }

    private static void closeAll(Deque<AutoCloseable> started) {
        while (!started.isEmpty()) {
            try {
                started.pop().close();
            } catch (Exception e) {
                LOG.warn("Could not stop cleanly", e);
            }
        }
    }

    /** Listens for peers, and gathers all else that the node needs of this machine. */
    private Node.Environment connect(Maps maps, NettySockets sockets, StripeCharges charges) throws IOException {
        var chart = new MapChart(maps);
        var network = new Mesh(config.node(), sockets.process(), loops.loops(), sockets, () -> chart.layout().grid(),
                tuning.perPacket());
        network.workWithEarlierReleasesWhile(maps::servesBeside);
        sockets.listen(config.peerListen().resolve(), network);
        if (maps.awaitsVersion()) {
            FullStop.askPeers(maps, sockets, network);
            keep(FullStop.keepAsking(maps, sockets, network, loops.loops().first()));
        }
        var consensus = new ConsensusOptions(directory.consensus(), directory.freshnessMarker(config),
                tuning.electionTimeout(),
                ConsensusOptions.DEACTIVATE_AFTER,
                tuning.checkpointLogBytes(), LogRoom.on(directory.data()), /* thrifty= */ true, ThisMachine.bootId(),
                ThisMachine.startedAtNanos());
        var machine = new ThisMachine();
        return new Node.Environment(loops.loops(), network, directory, maps, chart, consensus,
                Storage.create(tuning.storeMemoryBytes(), tuning.indexMemoryBytes(), new SecureRandom(),
                        FirstStates::download),
                tuning.rebuildAfter(), registry,
                ThisMachine.compilingMillis(), machine.probeNanos(), machine.core(),
                charges, Archiving.DEFAULT);
    }

    private Chore followCredentials(Loop loop, NettySockets sockets, ApiServer listening) {
        return new Chore(loop, "reread the secrets", Duration.ofSeconds(1),
                () -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                    credentials.reread(changed -> {
                        credentials.giveTo(sockets);
                        listening.useWebhookSecrets(changed.webhookSecrets());
                        processors.useSecretsOf(changed);
                    });
                    sockets.closeOneOutdatedPeer().ifPresent(
                            peer -> LOG.info("Connects to node {} anew, since it had proved a former secret", peer));
                    return credentials;
                }));
    }

    private CertificateExpiry expiry() {
        return credentials.certificates().expiry();
    }

    private Routes operatorsRoutes(Loop loop, Census census) throws IOException {
        var routes = new Routes();
        var cluster = new ClusterApi(node.cluster(), census, node.background(), node.archiver()::survey);
        cluster.addTo(routes);
        ArchiveRoutes.addTo(routes, node.archiver(), cluster, node.cluster().maps(), node.background());
        new JoinRoutes(node.cluster(), directory, credentials::config, credentials::authority).addTo(routes);
        new LeaderRoutes(node.cluster(), node.hosts(), Loops.forCallers(tuning.loopCount())).addTo(routes);
        ResendingRoutes.addTo(routes);
        TimeRoutes.addTo(routes, node.cluster().gossip()::requireDateMicros);
        auditor.addTo(routes);
        keep(new Chore(loop, "list overruled transactions", Duration.ofSeconds(2),
                new OverruledTransactions(loop, directory, node.cluster().maps(), node.hosts(), node.volumes(),
                        node.background())::round));
        keep(new Chore(loop, "list what a takeover lacks", Duration.ofSeconds(2),
                new UnarchivedTransactions(loop, directory, node.cluster().maps(), node.hosts(), node.volumes(),
                        node.archiver())::round));
        var cuts = new Cuts(directory.cuts());
        keep(new Chore(loop, "delete finished backups' links", Duration.ofSeconds(1),
                () -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                    cuts.sweep();
                    return cuts;
                })));
        new CutRoutes(cuts, node.hosts()::get, node::tellTimeIfIdle, node.volumes()).addTo(routes);
        Console.addTo(routes);
        return routes;
    }

    private void awaitAdmission(Maps maps) {
        if (maps.isNewcomer(config.node())) LOG.info("This node waits for shard 0 to confirm that it belongs");
        while (maps.isNewcomer(config.node()) && !unsupported().isDone())
            LockSupport.parkNanos(MILLISECONDS.toNanos(20));
    }

    /**
     * Lets the replicas catch up before clients compete with them. Until then a client is refused at once and tries
     * another node. A replica that finds no leader is not waited for once it has replayed its own log, since the other
     * shards may be serving. A new copy is also compared first, since whoever sees a healthy node may stop another.
     */
    private void awaitCatchingUp(long findLeaderMillis) {
        long start = System.nanoTime();
        long workedNanos = start;
        for (long appliedBefore = 0;; LockSupport.parkNanos(MILLISECONDS.toNanos(20))) {
            long now = System.nanoTime();
            List<ReplicaStatus> behind = node.hosts().all().stream()
                    .filter(host -> !host.replica().status().caughtUp() || auditor.isUncompared(host.number()))
                    .map(host -> host.replica().status()).toList();
            long applied = behind.stream().mapToLong(ReplicaStatus::appliedIndex).sum();
            if (applied != appliedBefore || behind.stream()
                    .anyMatch(status -> status.isOpening() || status.leader() != ReplicaStatus.NO_LEADER)) {
                workedNanos = now;
            }
            appliedBefore = applied;
            if (behind.isEmpty() || NANOSECONDS.toMillis(now - workedNanos) > findLeaderMillis
                    || NANOSECONDS.toMillis(now - start) > CATCH_UP_MILLIS || unsupported().isDone()) {
                return;
            }
        }
    }

    private void awaitBalancers(Balancers balancers) throws InterruptedException {
        Duration chosen = tuning.stopDelay();
        if (chosen != null) Thread.sleep(chosen);
        while (chosen == null && balancers.mayStillSend())
            Thread.sleep(100);
    }

    private void releaseCallers() {
        ApiServer listening = api;
        if (listening != null) listening.releaseCallers();
    }

    private boolean isHealthy() {
        return api != null && node.isHealthy();
    }

    /** What the node tells its peers of itself. */
    public NodeReport report() {
        ApiServer listening = api;
        var traffic = listening == null ? new Traffic.Recent(0, 0, 0) : listening.traffic();
        var replicas = node.replicas().stream()
                .map(replica -> auditor.isUncompared(replica.shard()) ? replica.asUncomparedCopy() : replica).toList();
        return node
                .complete(new NodeReport(config.node(), Node.VERSION, isHealthy() && node.isCaughtUp(),
                        node.clock().dateMicros(),
                        Math.round(traffic.paymentsPerSecond()), Math.round(traffic.p50Millis() * 1000),
                        Math.round(traffic.p99Millis() * 1000), replicas, auditor.status(),
                        Stream.of(processors.problems(), clockAlarms.problems(), credentials.problems(),
                                expiry().problems(Instant.now()))
                                .flatMap(List::stream).toList()))
                .withRootRevocation(listening != null && listening.hasSavedRootRevocation())
                .withEventLists(processors.eventLists());
    }

    private <T extends AutoCloseable> T keep(T part) {
        started.push(part);
        return part;
    }

    /** Waits for work that only makes a stop gentler, so its failure does not matter. */
    private static void await(CompletableFuture<?> work, long millis) {
        work.orTimeout(millis, MILLISECONDS).handle((_, failure) -> failure == null).join();
    }
}
