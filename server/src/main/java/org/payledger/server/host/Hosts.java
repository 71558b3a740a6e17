package org.payledger.server.host;

import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.StateMachine;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loops;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.log.Survivor;
import org.payledger.server.host.log.WrongRows;
import org.payledger.server.host.time.EntryClock;
import org.payledger.server.host.time.KeptSightings;
import org.payledger.server.host.time.Sighting;
import org.payledger.server.host.time.Sightings;
import org.payledger.server.host.verification.CrossCheck;
import org.payledger.server.host.verification.DigestPeers;
import org.payledger.server.host.verification.Proof;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;

/** The replicas that are open on this node. Any thread may look; one at a time opens and deletes them. Nothing blocks. */
public final class Hosts implements Sightings {
    /** Begins the checks of one shard's {@link Proof}. */
    @FunctionalInterface
    public interface Prover {
        /** @param neighbours how many of the node's replicas may have such a check at once */
        Proof.Check begin(int node, int shard, LedgerRules rules, SlotMap slots, WrongRows found, int neighbours);
    }

    private static final String METRICS = "payledger.replica.";
    /** For the caches of all the replicas. */
    private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final NodeDirectory directory;
    private final Consensus consensus;
    private final Storage storage;
    private final EntryClock clock;
    private final IntSupplier clusterVersion;
    private final Loops loops;
    private final MeterRegistry registry;
    private final DigestPeers digests;
    private final Prover prover;
    private final KeptSightings kept;
    private final Map<Integer, ShardHost> open = new ConcurrentSkipListMap<>();
    private volatile IntConsumer sightingAsker = _ -> {};
    private volatile IntToLongFunction logWanted = _ -> Long.MAX_VALUE;
    private volatile LogOffers logOffers = (_, _) -> CompletableFuture.completedFuture(false);

    /** Takes over the consensus, and closes it in the end. */
    public Hosts(NodeDirectory directory, Consensus consensus, Storage storage, EntryClock clock,
            IntSupplier clusterVersion, Loops loops, DigestPeers digests, Prover prover, KeptSightings kept,
            MeterRegistry registry) {
        WorkMeters.addStorage(registry, storage);
        this.kept = kept;
        this.prover = prover;
        this.clusterVersion = clusterVersion;
        this.loops = loops;
        this.directory = directory;
        this.consensus = consensus;
        this.storage = storage;
        this.clock = clock;
        this.registry = registry;
        this.digests = digests;
    }

    public @Nullable ShardHost get(int shard) {
        return open.get(shard);
    }

    public Collection<ShardHost> all() {
        return open.values();
    }

    /** The shards whose replicas here are copies that have yet to be compared. */
    public List<Integer> copies() {
        return all().stream().filter(host -> host.replica().origin().isCopy()).map(ShardHost::number).toList();
    }

    /** Takes another node's report of its digests, and hands over this one's. Returns false if it has no such replica. */
    public boolean exchangeDigests(int node, byte[] report, Consumer<byte[]> answer) {
        CrossCheck.Report theirs = CrossCheck.Report.CODEC.decode(report);
        ShardHost host = open.get(theirs.shard());
        if (host != null) host.exchange(node, theirs, answer);
        return host != null;
    }

    @Override
    public List<Sighting> own() {
        return all().stream().flatMap(host -> Optional.ofNullable(host.sighting()).or(() -> recalled(host)).stream())
                .toList();
    }

    private Optional<Sighting> recalled(ShardHost host) {
        return kept.of(host.number(), loops.first().nanoTime() / 1000);
    }

    @Override
    public void heard(int node, List<Sighting> theirs, long roundTripNanos) {
        for (Sighting sighting : theirs) {
            ShardHost host = open.get(sighting.shard());
            if (host != null) host.heard(sighting, roundTripNanos);
        }
    }

    /** Saves the replicas' sightings for the next process, if they have changed. Call it on the first loop. */
    public CompletableFuture<?> keepSightings() {
        List<Sighting> present = own();
        long now = loops.first().nanoTime() / 1000;
        if (kept.agreeWith(present, now)) return CompletableFuture.completedFuture(false);
        return loops.first().offload(Loop.Workers.BACKGROUND, () -> {
            kept.keep(present, now);
            return true;
        });
    }

    @Override
    public long ledgerMicros() {
        return all().stream().mapToLong(ShardHost::reachedMicros).max().orElse(0);
    }

    @Override
    public void askWith(IntConsumer asker) {
        sightingAsker = asker;
    }

    /** Says for each shard {@linkplain StateMachine#logWantedAfter how much log is wanted}. Any loop may ask it. */
    public void keepLogsAfter(IntToLongFunction index) {
        logWanted = index;
    }

    /** Asks a shard's leader whether it still needs the log of a replica that has left the shard. */
    public interface LogOffers {
        CompletableFuture<Boolean> isWanted(ShardHost former, int leader);
    }

    public void offerLogsWith(LogOffers offers) {
        logOffers = offers;
    }

    public LogOffers logOffers() {
        return logOffers;
    }

    /** See {@link Consensus#found(int, List, boolean)}. */
    public CompletableFuture<Void> found(int shard, List<Integer> founders, boolean firstTime) {
        return consensus.found(shard, founders, firstTime);
    }

    /** Starts a replica from whatever is on disk. */
    public ShardHost open(int shard, LedgerRules rules, SlotMap genesis, Supplier<List<Integer>> holders,
            Survivor.Examiner examiner) {
        var state = new ShardState(storage, loops.ofShard(shard), directory.store(shard),
                store -> new Shard(shard, rules, genesis, store));
        var entries = DistributionSummary.builder(METRICS + "entry").baseUnit("bytes")
                .description("Log entries proposed here").tag("shard", "" + shard).register(registry);
        var host = new ShardHost(shard, loops.ofShard(shard), loops.areDivided(), state, clock, clusterVersion, entries,
                digests, examiner,
                (slots, found) -> prover.begin(digests.self(), shard, rules, slots, found, open.size()),
                machine -> consensus.create(shard, holders, machine));
        consensus.start(host.replica());
        gauge(host, "leading", "1 if this replica leads", it -> it.leads() ? 1 : 0);
        gauge(host, "caught.up", "1 if this replica leads or follows", it -> it.replica().status().caughtUp() ? 1 : 0);
        gauge(host, "proved", "1 if this replica needs no long check to serve alone", it -> it.isProved() ? 1 : 0);
        gauge(host, "applied.index", "The last log entry applied", it -> it.replica().status().appliedIndex());
        gauge(host, "waiting.bytes", "Frames that wait for the log or a quorum round", ShardHost::waitingBytes);
        gauge(host, "disk.bytes", "The store's files", it -> it.usage().diskBytes());
        gauge(host, "index.bytes", "Memory for the store's filters and indexes", it -> it.usage().indexBytes());
        gauge(host, "paged.bytes", "Filters and indexes that are left on disk", it -> it.usage().pagedBytes());
        gauge(host, "resident.bytes", "Memory for the tables that are held whole", it -> it.usage().residentBytes());
        gauge(host, "buffer.bytes", "Memory for the store's recent writes", it -> it.usage().bufferBytes());
        WorkMeters.addReplica(registry, METRICS, shard, host.replica());
        host.keepLogAfter(() -> logWanted.applyAsLong(shard));
        host.askWith(node -> sightingAsker.accept(node));
        recalled(host).ifPresent(host::recall);
        open.put(shard, host);
        shareCaches();
        return host;
    }

    /** It is emptied when the replica is rebuilt, and goes with the replica. */
    public Path storeDirectory(int shard) {
        return directory.store(shard);
    }

    /** Closes a replica if it is open, and deletes its files. */
    public CompletableFuture<Void> delete(int shard, Collection<Integer> holders) {
        ShardHost host = open.remove(shard);
        shareCaches();
        CompletableFuture<?> closed = host == null ? CompletableFuture.completedFuture(null) : host.close();
        registry.getMeters().stream()
                .filter(meter -> meter.getId().getName().startsWith(METRICS)
                        && ("" + shard).equals(meter.getId().getTag("shard")))
                .forEach(registry::remove);
        return closed.thenCompose(_ -> consensus.delete(shard, holders))
                .thenCompose(_ -> loops.ofShard(shard).offload(Loop.Workers.BACKGROUND, () -> {
                    Disk.deleteTree(directory.store(shard));
                    return null;
                }));
    }

    /** Closes every replica. The loops must run until it completes. */
    public CompletableFuture<Void> close() {
        return CompletableFuture
                .allOf(open.values().stream().map(ShardHost::close).toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> consensus.close());
    }

    private void shareCaches() {
        long each = CACHE_BYTES / Math.max(1, open.size());
        all().forEach(host -> host.limitCaches(each));
    }

    private void gauge(ShardHost host, String name, String description, ToDoubleFunction<ShardHost> value) {
        Gauge.builder(METRICS + name, host, value).description(description).tag("shard", "" + host.number())
                .register(registry);
    }
}
