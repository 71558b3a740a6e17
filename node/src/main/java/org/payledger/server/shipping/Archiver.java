package org.payledger.server.shipping;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter;
import org.payledger.consensus.LogRoom;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveReport;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ArchiveStatus;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.ReplayBudget;
import org.payledger.server.archive.Restoration;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.DependantsSurvey;
import org.payledger.server.cluster.Gossip;
import org.payledger.server.cluster.MapRegister;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.objects.Location;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that a node does for the archive. It belongs to the cluster's loop, but any thread may ask for what it reports. */
public final class Archiver implements AutoCloseable {
    /** What other threads may see. */
    private record Shown(@Nullable ArchiveReport report, List<String> problems, long lagNanos) {}

    private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
    private static final long PROMISED_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** A node that leads nothing must be able to take over, so it checks this often that it reaches the archive. */
    private static final long PROBE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int ROUNDS_PER_CHUNK = 4;
    /** For the chunks that the node's shards are shipping. Each is held three times over. */
    private static final long CHUNK_MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final int MIN_CHUNK_BYTES = 256 << 10;

    private final Loop loop;
    private final Maps maps;
    private final Gossip clocks;
    private final Hosts hosts;
    private final Network network;
    private final NodeDirectory directory;
    private final Archiving archiving;
    private final MeterRegistry registry;
    private final Archivist archivist;
    private final MapRegister register;
    private final ArchiveCheck check;
    private final Copies copies;
    private final StateRepairs repairs;
    private final ArchiveUses uses;
    private final Peers peers;
    private final Arbitration arbitration;
    private final Map<Integer, Shipper> shippers = new TreeMap<>();
    /** They outlast a leadership, or none would ever be due while the lead changes often. */
    private final Map<ShardHost, LogCheck> logChecks = new LinkedHashMap<>();
    private final Map<Integer, Long> shipped = new ConcurrentHashMap<>();
    private final Evictions evictions;
    private final Chore rounds;
    private final Chore evicting;
    private final VolumeChecks volumeChecks;
    private final Chore checking;
    private @Nullable Destination destination;
    private @Nullable Overview overview;
    private boolean naming;
    private @Nullable String split;
    private boolean probing;
    private long probeNanos;
    private long reachedNanos;
    private @Nullable String unreachable;
    private volatile Shown shown = new Shown(null, List.of(), 0);

    /**
    * Make it before the replicas are opened.
    *
    * @param calls those of a gateway on the same loop
    */
    public Archiver(Loop loop, Maps maps, MapRegister register, Gossip clocks, Hosts hosts, Network network,
            NodeDirectory directory, LogRoom room, Archiving archiving,
            Calls calls, DependantsSurvey dependants, Volumes volumes, MeterRegistry registry) {
        this.clocks = clocks;
        this.register = register;
        this.loop = loop;
        this.maps = maps;
        this.hosts = hosts;
        this.network = network;
        this.directory = directory;
        this.archiving = archiving;
        this.registry = registry;
        archivist = new Archivist(network.self(), loop, directory.archiveUploads());
        check = new ArchiveCheck(loop, maps, volumes, new Silence(loop, archiving.chunkEvery()));
        var budget = new ReplayBudget(room, Restoration.AT_ONCE);
        copies = new Copies(loop, directory, budget, maps, hosts, check, dependants);
        repairs = new StateRepairs(loop, directory.repairs(), budget, maps, hosts, check);
        uses = new ArchiveUses(directory);
        peers = new Peers(loop, maps, hosts, network, volumes, uses);
        arbitration = new Arbitration(check, hosts, peers, new Waiver(directory), archiving.chunkEvery());
        evictions = new Evictions(loop, maps, register, hosts, network, calls, volumes, archiving,
                directory.data().resolve("volume.draft"));
        evicting = new Chore(loop, "archive old history", archiving.chunkEvery().dividedBy(ROUNDS_PER_CHUNK),
                () -> destination == null ? Chore.DONE : evictions.round(destination));
        volumeChecks = new VolumeChecks(loop, volumes, directory.data().resolve("piece.draft"));
        checking = new Chore(loop, "check old history", archiving.chunkEvery().dividedBy(ROUNDS_PER_CHUNK),
                () -> destination == null || destination.identity() == null
                        ? Chore.DONE
                        : volumeChecks.round(destination.settings, evictions.led()));
        hosts.keepLogsAfter(
                shard -> maps.current().archive() == null
                        ? Long.MAX_VALUE
                        : Math.min(shipped.getOrDefault(shard, 0L), repairs.logWantedAfter(shard)));
        hosts.offerLogsWith(peers::offer);
        peers.takeOffersIf(this::wants);
        network.serve(Service.ARCHIVE, (_, request, responder) -> {
            Notice notice = Notice.CODEC.decode(request);
            loop.enter(() -> responder.reply(Notice.Answer.CODEC.encode(hear(notice))));
        });
        Gauge.builder("payledger.archive.lag", () -> shown.lagNanos / 1e9).baseUnit("seconds")
                .description("How far the archive is behind, on the worst of the shards that this node leads")
                .register(registry);
        Gauge.builder("payledger.archive.problems", () -> shown.problems.size())
                .description("How many problems of the archive this node lists in the status").register(registry);
        rounds = Chore.of(loop, "ship the logs", archiving.chunkEvery().dividedBy(ROUNDS_PER_CHUNK), this::round);
    }

    /** Null if the cluster has no archive. */
    public @Nullable ArchiveReport report() {
        return shown.report;
    }

    /** Sentences for an operator. */
    public List<String> problems() {
        return shown.problems;
    }

    /** What the nodes' reports come to. It does not fail. */
    public CompletableFuture<ArchiveStatus.Survey> survey(List<NodeReport> reports) {
        return Chore.DONE.thenComposeAsync(_ -> destination() == null || overview == null
                ? CompletableFuture.completedFuture(ArchiveStatus.Survey.NONE)
                : overview.of(maps.current(), reports), loop);
    }

    /** The hashes of the API keys that the archive knows to be revoked. It fails while the archive cannot be read. */
    public CompletableFuture<List<String>> revokedKeys() {
        return Chore.DONE.thenComposeAsync(_ -> {
            Destination present = destination();
            return present == null
                    ? CompletableFuture.completedFuture(List.of())
                    : present.write(_ -> present.archive.revoked());
        }, loop);
    }

    /** See {@link Arbitration#takenOverAsOf}. */
    public CompletableFuture<OptionalLong> takenOverAsOf() {
        return Chore.DONE.thenComposeAsync(_ -> arbitration.takenOverAsOf(), loop);
    }

    public Arbiter arbiter() {
        return arbitration;
    }

    /**
     * Completes with the identity of the archive that an operator has named, which is begun if need be. It fails if this node
     * cannot write there, or another finds something else there.
     */
    CompletableFuture<Long> tryOut(ArchiveSettings settings) {
        return Chore.DONE.thenComposeAsync(_ -> {
            Destination tried = open(settings);
            return tried.begin().whenComplete((_, _) -> release(tried));
        }, loop).thenComposeAsync(identity -> peers
                .whoSees(maps.current().present().stream().map(Member::id).toList(), settings.location(), identity)
                .thenApply(nodes -> {
                    String reason = splitAmong(nodes);
                    if (reason == null) return identity;
                    throw new Unavailable(reason, false);
                }), loop);
    }

    /**
     * Fails if this node cannot write there, and completes with whether it is the archive's storage. The others show that they see it
     * when they read each volume back.
     */
    CompletableFuture<Boolean> tryOutSpare(String location, String archive) {
        return Chore.DONE.thenComposeAsync(_ -> evictions.spares.tryOut(location, archive), loop);
    }

    private @Nullable String splitAmong(Map<Boolean, List<Integer>> seeing) {
        List<Integer> others = seeing.getOrDefault(false, List.of());
        return others.isEmpty()
                ? null
                : "the nodes " + others + " do not see what node " + network.self()
                        + " writes there. Mount the same one on every node";
    }

    /** Starts nothing more. What has begun may still be written. */
    @Override
    public void close() {
        rounds.close();
        evicting.close();
        checking.close();
    }

    private void round() {
        Destination current = destination();
        copies.look();
        repairs.look();
        evictions.look();
        if (current == null) {
            shown = new Shown(null, historyProblems(""), 0);
            return;
        }
        arbitration.round(current);
        shippers.values()
                .removeIf(shipper -> !shipper.host.leads() || !shipper.host.equals(hosts.get(shipper.host.number())));
        logChecks.keySet().retainAll(hosts.all());
        for (ShardHost host : hosts.all()) {
            if (host.leads()) {
                shippers.computeIfAbsent(host.number(),
                        _ -> new Shipper(host, loop, maps, current, archiving.chunkEvery(),
                                new Checkpointing(host, loop, network, current, archiving.checkpointEvery()), peers,
                                logChecks.computeIfAbsent(host, _ -> new LogCheck(host, loop, maps, current, peers,
                                        directory.data().resolve("chunk-" + host.number() + ".draft"))),
                                arbitration, this::show));
            }
        }
        long share = Math.max(MIN_CHUNK_BYTES, CHUNK_MEMORY_BYTES / Math.max(1, shippers.size()));
        shippers.values().forEach(shipper -> shipper.round((int) Math.min(archiving.chunkBytes(), share)));
        probe(current);
        if (hosts.get(0) != null) name(current);
        show();
    }

    /** Puts the identity of the archive that most of shard 0's nodes see into the map, after which no node uses or begins another. */
    private void name(Destination current) {
        ArchiveSettings nameless = current.settings;
        Long identity = current.identity();
        if (naming || identity == null || nameless.identity() != null
                || maps.current().clusterVersion() < Gateway.VERSION_7)
            return;
        naming = true;
        List<Integer> jury = maps.current().holdersOf(0);
        peers.whoSees(jury, nameless.location(), identity).thenCompose(nodes -> {
            split = splitAmong(nodes);
            if (2 * nodes.getOrDefault(true, List.of()).size() <= jury.size()) return Chore.DONE;
            return register.change(map -> nameless.equals(map.archive()) && map.clusterVersion() >= Gateway.VERSION_7
                    ? map.withArchive(nameless.withIdentity(identity))
                    : map).thenRun(() -> {});
        }).whenCompleteAsync((_, _) -> naming = false, loop);
    }

    /** Follows the map. */
    private @Nullable Destination destination() {
        ClusterMap map = maps.current();
        ArchiveSettings settings = map.archive();
        Destination old = destination;
        if (old == null && settings == null) return null;
        if (old == null) {
            archivist.clearUp();
            if (settings != null && settings.former() != null)
                Farewell.again(check, hosts, check.at(settings.former()), settings.former()).leave();
        } else if (settings != null && old.settings.isKeptBy(settings)) {
            // Until the map had an identity, a leader may have shipped to an archive of its own.
            if (!Objects.equals(old.settings.identity(), settings.identity())) shipped.clear();
            old.settings = settings;
            return old;
        } else {
            release(old);
            new Farewell(check, hosts, old.settings, check.at(old.settings.location()),
                    new ClusterArchive.Move(map.version(), settings)).leave();
        }
        Destination next = settings == null ? null : open(settings);
        LOG.info("The archive is {}", next == null ? "off" : next.location);
        destination = next;
        overview = next == null ? null : new Overview(loop, next);
        shippers.clear();
        logChecks.clear();
        shipped.clear();
        probing = false;
        unreachable = null;
        probeNanos = loop.nanoTime();
        reachedNanos = probeNanos;
        return next;
    }

    private Destination open(ArchiveSettings settings) {
        Location location = settings.from(directory.root());
        return new Destination(settings, location, new MeteredStore(archiving.stores().apply(location), registry), maps,
                loop, clocks, uses);
    }

    private void release(Destination old) {
        loop.offload(Loop.Workers.BACKGROUND, () -> {
            old.archive.store().close();
            return true;
        });
    }

    private void probe(Destination current) {
        if (probing || loop.nanoTime() - probeNanos < 0) return;
        if (unreachable == null) reachedNanos = loop.nanoTime();
        probing = true;
        current.write(_ -> {
            current.noteFormer();
            current.fenceAgain();
            current.tryStore();
            return true;
        }).whenComplete((_, failure) -> {
            if (!current.equals(destination)) return;
            probing = false;
            unreachable = failure == null ? null : Destination.reasonOf(failure);
            if (failure == null) probeNanos = loop.nanoTime() + PROBE_NANOS;
            show();
        });
    }

    private Notice.Answer hear(Notice notice) {
        Destination current = destination();
        ShardHost host = hosts.get(notice.shard());
        if (current == null || host == null || !current.settings.location().equals(notice.location()))
            return Notice.Answer.UNABLE;
        shipped.put(notice.shard(), notice.shipped());
        if (current.settings.identity() == null && Boolean.TRUE.equals(notice.hasChunk())) {
            loop.offload(Loop.Workers.URGENT, () -> {
                uses.noteUpload(notice.shard());
                return true;
            });
        }
        return notice.wanted() == null ? Notice.Answer.UNABLE : archivist.answer(host, current, notice.wanted());
    }

    /** A node that has no shipper has only just begun to lead, or has stopped, and the offer is made again. */
    private boolean wants(Peers.Offer offer) {
        ShardHost host = hosts.get(offer.shard());
        Shipper shipper = shippers.get(offer.shard());
        return maps.current().archive() != null && host != null
                && host.replica().appliedLog().history().equals(offer.history())
                && (shipper == null || shipper.mayAwait(offer.lastIndex(), PROMISED_NANOS));
    }

    private List<String> historyProblems(String location) {
        return Stream.concat(
                evictions.beside(location, destination == null ? null : destination.identity()).stream()
                        .map(other -> "Some history is only in " + other
                                + ". Keep that until it has been copied to the cluster's archive"),
                Stream.of(evictions.problem(), evictions.spares.problem(), volumeChecks.problem())
                        .flatMap(Optional::stream))
                .toList();
    }

    private void show() {
        Destination current = destination;
        if (current == null) return;
        List<String> problems = new ArrayList<>(historyProblems(current.settings.location()));
        if (split != null && current.settings.identity() == null) problems.add("The archive needs care: " + split);
        repairs.problems().forEach(problems::add);
        List<Shipper> behind = shippers.values().stream().filter(shipper -> shipper.lagNanos() > PROMISED_NANOS)
                .toList();
        long lagNanos = shippers.values().stream().mapToLong(Shipper::lagNanos).max().orElse(0);
        if (!behind.isEmpty()) {
            problems.add("The archive is " + TimeUnit.NANOSECONDS.toSeconds(lagNanos) + " s behind on the shards "
                    + behind.stream().map(shipper -> shipper.host.number()).toList() + ": "
                    + behind.getFirst().reason());
        } else if ((probing || unreachable != null) && loop.nanoTime() - reachedNanos > PROMISED_NANOS) {
            problems.add("It cannot reach the archive: "
                    + Objects.requireNonNullElse(unreachable, current.location + " does not answer"));
        }
        shippers.values().stream().filter(shipper -> shipper.problem() != null).limit(1)
                .forEach(shipper -> problems
                        .add("The archive of shard " + shipper.host.number() + " needs care: "
                                + shipper.problem()));
        shown = new Shown(new ArchiveReport(current.settings.location(), current.identity(),
                shippers.values().stream().map(Shipper::coverage).filter(Objects::nonNull).toList(),
                evictions.evictedMicros(), evictions.beside(current.settings.location(), current.identity()),
                current.settings.spare(), evictions.withoutSpare(current.settings.spare())), problems,
                lagNanos);
    }
}
