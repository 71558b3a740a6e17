package org.payledger.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.SetAside;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Shard;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.log.Batch;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.shipping.Volumes;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists, beside the files of each overruled replica, the transactions that only its history has. It belongs to one loop. */
final class OverruledTransactions {
    private static final Logger LOG = LoggerFactory.getLogger(OverruledTransactions.class);
    private static final String LIST = "transactions.jsonl";
    private static final long MEMORY_BYTES = 16 << 20;
    private static final long RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Loop loop;
    private final NodeDirectory directory;
    private final Maps maps;
    private final Hosts hosts;
    private final Volumes volumes;
    private final BackgroundGateway gateway;

    /** Damaged files would fail again, so a replica is tried once by each process. */
    private final Set<Path> failed = new HashSet<>();

    OverruledTransactions(Loop loop, NodeDirectory directory, Maps maps, Hosts hosts, Volumes volumes,
            BackgroundGateway gateway) {
        this.gateway = gateway;
        this.loop = loop;
        this.directory = directory;
        this.maps = maps;
        this.hosts = hosts;
        this.volumes = volumes;
    }

    /** Writes the lists that are due, one at a time. */
    CompletableFuture<?> round() {
        CompletableFuture<?> all = Chore.DONE;
        for (int shard = 0; shard < maps.current().placements().size(); shard++) {
            int number = shard;
            ShardHost host = hosts.get(number);
            if (host != null && (host.replica().status().forcedQuorums() == 0 || !host.replica().status().caughtUp()))
                continue;
            all = all.thenCompose(_ -> loop.offload(Loop.Workers.BACKGROUND, () -> unlisted(number)))
                    .thenCompose(due -> due.stream().filter(old -> !failed.contains(old.directory())).findFirst()
                            .map(old -> list(old, number)).orElse(Chore.DONE));
        }
        return all;
    }

    private List<SetAside> unlisted(int shard) throws IOException {
        return Consensus.setAside(directory.consensus(), shard).stream()
                .filter(old -> Files.notExists(old.directory().resolve(LIST))).toList();
    }

    /** It first makes sure that the shard answers, since the rebuilding is long. */
    private CompletableFuture<Void> list(SetAside old, int shard) {
        return holds(shard, Long.MAX_VALUE, 0).thenCompose(_ -> {
            failed.add(old.directory());
            return loop.offload(Loop.Workers.BACKGROUND, () -> rebuild(old, shard));
        }).thenCompose(store -> {
            var list = new TransactionList(store, shard, new Ids(maps.current().rules()), volumes);
            Path file = old.directory().resolve(LIST);
            return loop.offload(Loop.Workers.BACKGROUND, list::floor)
                    .thenCompose(floor -> lastShared(list, floor, store.lastPosition()))
                    .thenCompose(shared -> loop.offload(Loop.Workers.BACKGROUND, () -> list.write(shared, file)))
                    .handle((_, failure) -> {
                        if (failure == null) {
                            LOG.warn("The transactions of shard {} that a forced quorum has given up are listed in {}",
                                    shard, file);
                            failed.remove(old.directory());
                        } else {
                            LOG.warn("Could not yet write {}: {}", file, failure.getMessage());
                            loop.schedule(RETRY_NANOS, () -> failed.remove(old.directory()));
                        }
                        return store;
                    });
        }).thenCompose(store -> loop.offload(Loop.Workers.BACKGROUND, () -> {
            store.close();
            Disk.deleteTree(work());
            return true;
        })).thenRun(() -> {});
    }

    private DurableStore rebuild(SetAside old, int number) throws IOException {
        Disk.deleteTree(work());
        DurableStore store = Storage.create(MEMORY_BYTES, Long.MAX_VALUE, new SecureRandom(), FirstStates::download)
                .open(work().resolve("store"));
        try {
            Path checkpoint = old.checkpoint();
            if (checkpoint != null) store.restore(checkpoint);
            var shard = new Shard(number, maps.current().rules(), maps.current().genesis(), store);
            old.replay(entry -> Batch.decode(entry).replayOn(shard));
            return store;
        } catch (IOException | RuntimeException e) {
            store.close();
            Disk.deleteTree(work());
            throw e;
        }
    }

    /** A record holds its time, so two histories never agree again once they have parted. */
    private CompletableFuture<Long> lastShared(TransactionList old, long shared, long most) {
        if (shared >= most) return CompletableFuture.completedFuture(shared);
        long middle = (shared + most + 1) / 2;
        return loop.offload(Loop.Workers.BACKGROUND, () -> old.lastBetween(shared, middle))
                .thenCompose(last -> last.map(found -> holds(old.shard(), found.position(), found.time()))
                        .orElse(CompletableFuture.completedFuture(true)))
                .thenCompose(held -> held ? lastShared(old, middle, most) : lastShared(old, shared, middle - 1));
    }

    /** It asks the shard's leader, since a node that has been replaced gets no new copy. */
    private CompletableFuture<Boolean> holds(int shard, long position, long time) {
        return gateway.call(through -> through.calls.read(shard, new Query.Records(position, time, 1)))
                .whenCompleteAsync((_, _) -> {}, loop).thenApply(reply -> reply instanceof Reply.Transactions);
    }

    private Path work() {
        return directory.data().resolve("overruled");
    }
}
