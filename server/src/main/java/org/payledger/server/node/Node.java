package org.payledger.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.net.Mesh;
import org.payledger.net.NettyLoop;
import org.payledger.net.NettyLoops;
import org.payledger.net.NettySockets;
import org.payledger.runtime.Loop;
import org.payledger.server.api.ApiServer;
import org.payledger.server.api.TimeRoutes;
import org.payledger.server.api.Traffic;
import org.payledger.server.audit.Auditor;
import org.payledger.server.backup.CutRoutes;
import org.payledger.server.backup.Cuts;
import org.payledger.server.cluster.Caretaker;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClockAlarms;
import org.payledger.server.cluster.ClusterApi;
import org.payledger.server.cluster.FirstShardTrouble;
import org.payledger.server.cluster.Gossip;
import org.payledger.server.cluster.MapRegister;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.MedianClock;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.SlotSpreader;
import org.payledger.server.cluster.Steward;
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
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.routing.Routing;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. There is one to a process, which should exit if the node fails to start. */
public final class Node implements AutoCloseable {
    public static final String VERSION = requireNonNullElse(Node.class.getPackage().getImplementationVersion(),
            "development");
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final long FIND_LEADER_MILLIS = 1_000;
    private static final long CATCH_UP_MILLIS = 10_000;
    private static final long HAND_OVER_MILLIS = 1_500;
    private static final long CLOSE_MILLIS = 30_000;
    private static final long LAST_CHECKPOINT_MILLIS = 10_000;

    /** What has been started, the latest first, which is the order in which it stops. */
    private final Deque<AutoCloseable> started = new ArrayDeque<>();
    private final NodeConfig config;
    private final Maps maps;
    private final MedianClock clock;
    private final ClockAlarms clockAlarms;
    private final Hosts hosts;
    private final Routing routing;
    private final Gossip gossip;
    private final Caretaker caretaker;
    private final Auditor auditor;
    private final Processors processors;
    private volatile @Nullable ApiServer api;
    private volatile boolean stopping;

    /** Starts the node, and returns once it listens. It is ready when its replicas have caught up. */
    public Node(NodeDirectory directory) throws IOException {
        config = directory.readConfig();
        Tuning tuning = config.tuningOrDefault();
        started.push(PidFile.claim(directory));
        Disk.createDirectories(directory.data());
        NativeLibraries.load(directory.data());
        maps = Maps.load(directory);
        var certificates = Certificates.load(directory, config);
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new DiskSpaceMetrics(directory.data().toFile()).bindTo(registry);

        var loops = keep(new NettyLoops(tuning.httpLoops(), Duration.ofNanos(400_000)));
        var peers = new PeerDirectory(() -> maps.current().members(),
                requireNonNullElse(config.peerOverrides(), Map.of()));
        var sockets = new NettySockets(config.node(), config.peerSecret().getBytes(UTF_8), certificates.peers(), peers,
                loops);
        var chart = new MapChart(maps);
        var network = new Mesh(config.node(), sockets.process(), loops.loops(), sockets, () -> chart.layout().grid());
        sockets.listen(config.peerListen().resolve(), network);
        clock = new MedianClock(config.node(), Node::wallMicros, System::nanoTime);
        var consensus = Consensus.start(new ConsensusOptions(directory.consensus(), directory.witness(config),
                tuning.electionTimeout(), tuning.checkpointLogBytes(), tuning.thrifty(), ThisMachine.bootId(),
                ThisMachine.startedAtNanos()), network, loops.loops());
        hosts = new Hosts(directory, consensus, Storage.create(tuning.storeMemoryBytes()),
                (shard, voters) -> clock.microsFor(maps.current(), shard, voters),
                loops.loops(), registry);
        started.push(() -> await(hosts.close(), CLOSE_MILLIS));
        Loop first = loops.loops().first();
        routing = new Routing(network, loops.loops(), hosts::get, chart);
        var background = new BackgroundGateway(gatewayOn(first), first);
        routing.serveSweeps(background);
        gossip = new Gossip(network, maps, clock);
        clockAlarms = new ClockAlarms(clock::jumpMicros,
                () -> hosts.all().stream().mapToLong(ShardHost::lagMicros).max().orElse(0));
        clockAlarms.addTo(registry);
        var cluster = new Steward.Context(config.node(), maps, new MapRegister(background, maps), gossip,
                tuning.rebuildAfter());
        caretaker = keep(new Caretaker(cluster, directory, hosts));
        keep(new Chore("move slots", Duration.ofMillis(200),
                new SlotSpreader(cluster, background, this::leadsFirstShard)::run));
        var upkeep = keep(new Upkeep(hosts, background));
        started.push(() -> await(upkeep.checkpoint(), LAST_CHECKPOINT_MILLIS));

        auditor = keep(new Auditor(new AuditSite(maps, hosts, background), network, registry));

        var census = new Census(network, this::report);
        var routes = new Routes();
        new ClusterApi(cluster, census, background).addTo(routes);
        TimeRoutes.addTo(routes, clock::dateMicros);
        auditor.addTo(routes);
        var cuts = new Cuts(directory.cuts());
        keep(new Chore("delete finished backups' links", Duration.ofSeconds(1), cuts::sweep));
        new CutRoutes(cuts, hosts::get).addTo(routes);
        Console.addTo(routes);
        InstantSource clusterTime = () -> Instant.EPOCH.plus(gossip.clockMicros(), ChronoUnit.MICROS);
        processors = keep(new Processors(config,
                new Healer.Host(background, this::leadsFirstShard, clusterTime, registry), routes));
        keep(new ExceptionCounts(hosts, background, registry));
        var listener = new HttpServer.Listener(config.httpListen().resolve(), loops.group(),
                loops.group(),
                NioServerSocketChannel.class, certificates.clients(), Limits.DEFAULT);
        var balancers = Balancers.of(registry);
        gossip.start(NettyLoop.of(loops.group().next()).eventLoop(), this::fitToLead, census);
        awaitCatchingUp();
        api = keep(ApiServer
                .start(new ApiServer.Options(listener, loop -> gatewayOn(NettyLoop.of(loop)),
                        () -> balancers.checked(isHealthy()), registry,
                        clusterTime, config.apiKeyHash(),
                        config.webhookSecrets(),
                        directory.apiKeys(), new FirstShardTrouble(maps, census)), routes));
        started.push(() -> {
            Duration chosen = tuning.stopDelay();
            if (chosen != null) Thread.sleep(chosen);
            while (chosen == null && balancers.mayStillSend())
                Thread.sleep(100);
        });
        started.push(() -> await(caretaker.resign(), HAND_OVER_MILLIS));
        LOG.info("Node {} of payledger {} listens on {}", config.node(), VERSION, config.httpListen());
    }

    /** Hands leadership over, answers the requests that have arrived, and stops. */
    @Override
    public void close() {
        stopping = true;
        while (!started.isEmpty()) {
            try {
                started.pop().close();
            } catch (Exception e) {
                LOG.warn("Could not stop cleanly", e);
            }
        }
        LOG.info("Node {} has stopped", config.node());
    }

    /**
     * Lets the replicas catch up before clients compete with them. Until then a client is refused at once and tries
     * another node. A replica that finds no leader is not waited for, since the other shards may be serving.
     */
    private void awaitCatchingUp() {
        for (long start = System.nanoTime();; LockSupport.parkNanos(MILLISECONDS.toNanos(20))) {
            long waitedMillis = NANOSECONDS.toMillis(System.nanoTime() - start);
            boolean behind = hosts.all().stream().map(host -> host.replica().status())
                    .anyMatch(status -> !status.caughtUp()
                            && (status.leader() != ReplicaStatus.NO_LEADER || waitedMillis < FIND_LEADER_MILLIS));
            if (!behind || waitedMillis > CATCH_UP_MILLIS) return;
        }
    }

    /** True on one node at a time, apart from short overlaps, so it picks the node for work that the cluster needs once. */
    private boolean leadsFirstShard() {
        ShardHost first = hosts.get(0);
        return first != null && first.leads();
    }

    private boolean isHealthy() {
        // A leader has a majority, even if a forced quorum has left it no other node to hear from.
        boolean inTouch = gossip.isInTouch() || hosts.all().stream().anyMatch(ShardHost::leads);
        return api != null && !stopping && inTouch && caretaker.canServe()
                && maps.current().member(config.node()).state() != Member.State.REMOVED;
    }

    private List<Integer> fitToLead() {
        return hosts.all().stream().filter(host -> !stopping && host.replica().status().caughtUp())
                .map(ShardHost::number).toList();
    }

    private NodeReport report() {
        List<NodeReport.Replica> replicas = hosts.all().stream().map(host -> {
            ReplicaStatus status = host.replica().status();
            return new NodeReport.Replica(host.number(), status.phase(), status.appliedIndex(),
                    host.usage().diskBytes(), status.problem());
        }).toList();
        ApiServer listening = api;
        var traffic = listening == null ? new Traffic.Recent(0, 0, 0) : listening.traffic();
        return new NodeReport(config.node(), VERSION, isHealthy() && caretaker.isCaughtUp(), clock.dateMicros(),
                Math.round(traffic.paymentsPerSecond()),
                Math.round(traffic.p50Millis() * 1000), Math.round(traffic.p99Millis() * 1000), replicas,
                auditor.status(),
                Stream.concat(processors.problems().stream(), clockAlarms.problems().stream()).toList());
    }

    private Gateway gatewayOn(Loop loop) {
        return new Gateway(routing.portOn(loop), maps.current().rules(), () -> maps.current().slots());
    }

    private <T extends AutoCloseable> T keep(T part) {
        started.push(part);
        return part;
    }

    /** Waits for work that only makes a stop gentler, so its failure does not matter. */
    private static void await(CompletableFuture<?> work, long millis) {
        work.orTimeout(millis, MILLISECONDS).handle((_, failure) -> failure == null).join();
    }

    private static long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
