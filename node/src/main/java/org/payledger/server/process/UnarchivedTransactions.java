package org.payledger.server.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.payledger.ledger.model.Ids;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.shipping.Archiver;
import org.payledger.server.shipping.Volumes;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Once a restore has taken this cluster's place, lists the transactions that the restored one lacks. It belongs to one loop. */
final class UnarchivedTransactions {
    private static final Logger LOG = LoggerFactory.getLogger(UnarchivedTransactions.class);
    /** The file with the time after which the lists begin. */
    private static final String ARCHIVE_END = "archive-end";

    private final Loop loop;
    private final Path folder;
    private final Maps maps;
    private final Hosts hosts;
    private final Volumes volumes;
    private final Archiver archiver;
    /** Where each shard's journal ended when it was listed. It grows while a replica replays its log. */
    private final Map<Integer, Long> listed = new ConcurrentHashMap<>();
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
            CompletableFuture<Boolean> all = CompletableFuture.completedFuture(false);
            if (reach.isEmpty()) return all;
            for (ShardHost host : hosts.all()) {
                all = all.exceptionally(_ -> false).thenCompose(_ -> host.staleView()).thenComposeAsync(
                        view -> loop.offload(Loop.Workers.BACKGROUND,
                                () -> list(host.number(), view, reach.getAsLong())),
                        loop);
            }
            return all;
        }, loop);
    }

    private boolean list(int shard, StoreView view, long afterMicros) throws IOException {
        try (view) {
            dropListsOfOtherTakeovers(afterMicros);
            if (listed.getOrDefault(shard, 0L) == view.lastPosition()) return false;
            var list = new TransactionList(view, shard, new Ids(maps.current().rules()), volumes);
            long archived = list.lastUpTo(afterMicros);
            if (archived < view.lastPosition()) {
                Disk.createDirectories(folder);
                Disk.replace(folder.resolve(ARCHIVE_END), noteOf(afterMicros));
                LOG.warn("The transactions of shard {} that the restored cluster lacks are listed in {}", shard,
                        list.write(archived, folder.resolve("shard-" + shard + ".jsonl")));
            }
            listed.put(shard, view.lastPosition());
            return true;
        }
    }

    /** A takeover that was given up lacked transactions that a later one has, and an operator would enter those again. */
    private void dropListsOfOtherTakeovers(long afterMicros) throws IOException {
        if (afterMicros == listedAfterMicros) return;
        Path note = folder.resolve(ARCHIVE_END);
        if (Files.exists(note) && !Arrays.equals(Disk.read(note), noteOf(afterMicros))) {
            for (Path file : Disk.list(folder)) {
                if (file.getFileName().toString().matches("shard-\\d+\\.jsonl")) Files.delete(file);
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
