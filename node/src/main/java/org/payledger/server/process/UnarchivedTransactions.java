package org.payledger.server.process;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Overlay;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.log.Batch;
import org.payledger.server.shipping.Archiver;
import org.payledger.server.shipping.Volumes;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Once a restore has taken this cluster's place, lists the transactions that the restored one lacks. It belongs to one loop. */
final class UnarchivedTransactions {
    private record Extent(long lastPosition, int uncommittedEntries) {}

    private static final Logger LOG = LoggerFactory.getLogger(UnarchivedTransactions.class);
    /** The file with the time after which the lists begin. */
    private static final String ARCHIVE_END = "archive-end";

    private final Loop loop;
    private final Path folder;
    private final Maps maps;
    private final Hosts hosts;
    private final Volumes volumes;
    private final Archiver archiver;
    /** Where each shard ended when it was listed. That moves while a replica replays its log. */
    private final Map<Integer, Extent> listed = new ConcurrentHashMap<>();
    private final Set<Integer> failing = new HashSet<>();
    private volatile long listedAfterMicros = -1;

    UnarchivedTransactions(Loop loop, NodeDirectory directory, Maps maps, Hosts hosts, Volumes volumes,
            Archiver archiver) {
        this.loop = loop;
        this.maps = maps;
        this.hosts = hosts;
        this.volumes = volumes;
        this.archiver = archiver;
        folder = directory.data().resolve("taken-over");
    }

    CompletableFuture<?> round() {
        return archiver.takenOverAsOf().thenComposeAsync(reach -> {
            CompletableFuture<?> all = Chore.DONE;
            if (reach.isEmpty()) return Chore.DONE;
            for (ShardHost host : hosts.all())
                all = all.thenCompose(_ -> list(host, reach.getAsLong()));
            return all.thenRun(() -> {});
        }, loop);
    }

    /** It does not fail, since that would keep the other shards from being listed. */
    private CompletableFuture<?> list(ShardHost host, long afterMicros) {
        return host.stale().thenCompose(stale -> stale.uncommitted().thenComposeAsync(
                entries -> loop.offload(Loop.Workers.BACKGROUND,
                        () -> list(host.number(), stale.view(), entries, afterMicros)),
                loop).whenComplete((_, _) -> stale.view().close())).handleAsync((_, failure) -> {
                    if (failure == null) failing.remove(host.number());
                    else if (failing.add(host.number()))
                        LOG.error(
                                "Could not list the transactions of shard {} that the restored cluster lacks, and will"
                                        + " try again: {}",
                                host.number(), requireNonNullElse(failure.getCause(), failure).toString());
                    return true;
                }, loop);
    }

    /**
     * An entry may be answered before any disk records its commit, and no election commits it now. What such entries would do gets
     * a list of its own, or a deposed leader's could be the longest.
     */
    private boolean list(int shard, StoreView view, List<ByteBuffer> uncommitted, long afterMicros) throws IOException {
        dropListsOfOtherTakeovers(afterMicros);
        var extent = new Extent(view.lastPosition(), uncommitted.size());
        if (extent.equals(listed.get(shard))) return false;
        write(shard, view, 0, afterMicros, "shard-" + shard + ".jsonl");
        String name = "uncommitted-" + shard + ".jsonl";
        if (uncommitted.isEmpty()
                || !write(shard, replayed(shard, view, uncommitted), view.lastPosition(), afterMicros, name))
            Files.deleteIfExists(folder.resolve(name));
        listed.put(shard, extent);
        return true;
    }

    private StoreReader replayed(int number, StoreView view, List<ByteBuffer> entries) {
        var rows = new Overlay(view);
        var shard = new Shard(number, maps.current().rules(), maps.current().genesis(), rows);
        entries.forEach(entry -> Batch.decode(entry).replayOn(shard));
        return rows;
    }

    /** Lists the transactions that follow both a position and a time, and says whether there are any. */
    private boolean write(int shard, StoreReader store, long after, long afterMicros, String name) throws IOException {
        var list = new TransactionList(store, shard, new Ids(maps.current().rules()), volumes);
        long archived = Math.max(after, list.lastUpTo(afterMicros));
        if (archived >= store.lastPosition()) return false;
        Disk.createDirectories(folder);
        Disk.replace(folder.resolve(ARCHIVE_END), noteOf(afterMicros));
        LOG.warn("Transactions of shard {} that the restored cluster lacks are listed in {}", shard,
                list.write(archived, folder.resolve(name)));
        return true;
    }

    /** A takeover that was given up lacked transactions that a later one has, and an operator would enter those again. */
    private void dropListsOfOtherTakeovers(long afterMicros) throws IOException {
        if (afterMicros == listedAfterMicros) return;
        Path note = folder.resolve(ARCHIVE_END);
        if (Files.exists(note) && !Arrays.equals(Disk.read(note), noteOf(afterMicros))) {
            for (Path file : Disk.list(folder)) {
                if (file.getFileName().toString().matches("(shard|uncommitted)-\\d+\\.jsonl")) Files.delete(file);
            }
            Disk.sync(folder);
            Files.delete(note);
        }
        listed.clear();
        listedAfterMicros = afterMicros;
    }

    private static byte[] noteOf(long micros) {
        return (Instant.EPOCH.plus(micros, ChronoUnit.MICROS) + "\n").getBytes(StandardCharsets.UTF_8);
    }
}
