package org.payledger.server.process;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.SetAside;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.api.Documents;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.log.Batch;
import org.payledger.server.http.Json;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists, beside the files of each overruled replica, the transactions that only its history has. It belongs to one loop. */
final class OverruledTransactions {
    private static final Logger LOG = LoggerFactory.getLogger(OverruledTransactions.class);
    private static final String LIST = "transactions.jsonl";
    private static final long MEMORY_BYTES = 16 << 20;

    private final Loop loop;
    private final NodeDirectory directory;
    private final Maps maps;
    private final Hosts hosts;

    /** Damaged files would fail again, so a replica is tried once by each process. */
    private final Set<Path> failed = new HashSet<>();

    OverruledTransactions(Loop loop, NodeDirectory directory, Maps maps, Hosts hosts) {
        this.loop = loop;
        this.directory = directory;
        this.maps = maps;
        this.hosts = hosts;
    }

    /** Writes the lists that are due, one at a time. */
    CompletableFuture<?> round() {
        CompletableFuture<?> all = Chore.DONE;
        for (ShardHost host : hosts.all()) {
            if (host.replica().status().forcedQuorums() == 0 || !host.replica().status().caughtUp()) continue;
            all = all.thenCompose(_ -> loop.offload(Loop.Workers.BACKGROUND, () -> unlisted(host.number())))
                    .thenCompose(due -> due.stream().filter(old -> !failed.contains(old.directory())).findFirst()
                            .map(old -> list(old, host)).orElse(Chore.DONE));
        }
        return all;
    }

    private List<SetAside> unlisted(int shard) throws IOException {
        return Consensus.setAside(directory.consensus(), shard).stream()
                .filter(old -> Files.notExists(old.directory().resolve(LIST))).toList();
    }

    private CompletableFuture<Void> list(SetAside old, ShardHost host) {
        failed.add(old.directory());
        return loop.offload(Loop.Workers.BACKGROUND, () -> rebuild(old, host.number()))
                .thenCompose(store -> host.locally((_, live) -> live.view())
                        .handleAsync((view, _) -> Optional.ofNullable(view), loop)
                        .thenCompose(view -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                            try (store) {
                                if (view.isPresent()) write(store, lastShared(store, view.get()), host.number(), old);
                            } finally {
                                Disk.deleteTree(work());
                            }
                            return true;
                        })))
                .thenRun(() -> failed.remove(old.directory()));
    }

    private DurableStore rebuild(SetAside old, int number) throws IOException {
        Disk.deleteTree(work());
        DurableStore store = Storage.create(MEMORY_BYTES).open(work().resolve("store"));
        try {
            Path checkpoint = old.checkpoint();
            if (checkpoint != null) store.restore(checkpoint);
            var shard = new Shard(number, maps.current().rules(), maps.current().genesis(), store);
            old.replay(entry -> {
                Batch batch = Batch.decode(entry);
                batch.beginOn(shard);
                batch.frames().forEach(frame -> shard.apply(frame.calls(), false, frame.id()));
                shard.end();
            });
            return store;
        } catch (IOException | RuntimeException e) {
            store.close();
            Disk.deleteTree(work());
            throw e;
        }
    }

    /** A record holds its time, so two histories never agree again once they have parted. */
    private static long lastShared(StoreReader old, StoreView live) {
        try (live) {
            long shared = Math.max(new Catalogue(old).floor(), new Catalogue(live).floor());
            for (long most = Math.min(old.lastPosition(), live.lastPosition()); shared < most;) {
                long middle = (shared + most + 1) / 2;
                if (Arrays.equals(old.read(middle), live.read(middle))) shared = middle;
                else
                    most = middle - 1;
            }
            return shared;
        }
    }

    private void write(StoreReader store, long after, int shard, SetAside old) throws IOException {
        var ids = new Ids(maps.current().rules());
        var journal = new HotReader(store);
        Path draft = work().resolve(LIST);
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft))) {
            for (long position = after + 1; position <= store.lastPosition(); position++) {
                var recorded = new Recorded(shard, position, ShortRecords.read(journal::read, position));
                if (recorded.cause() instanceof Cause.Seal) continue;
                out.write(Json.bytes(json -> Documents.transaction(json, ids, recorded)));
                out.write('\n');
            }
        }
        Disk.sync(draft);
        Path list = Files.move(draft, old.directory().resolve(LIST), StandardCopyOption.ATOMIC_MOVE);
        LOG.warn("The transactions of shard {} that a forced quorum has given up are listed in {}", shard, list);
    }

    private Path work() {
        return directory.data().resolve("overruled");
    }
}
