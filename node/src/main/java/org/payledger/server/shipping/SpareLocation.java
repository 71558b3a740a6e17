package org.payledger.server.shipping;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Volume;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.host.ShardHost;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.server.volumes.VolumeFiles.Name;

/**
 * Keeps a copy of every volume in a second location, so that old history outlasts the archive's. A new volume is there before its
 * rows leave the nodes, and those from before the location was set follow. No catalogue names the copies, since a volume's name
 * fixes its contents. It belongs to the cluster's loop.
 */
final class SpareLocation {
    private static final long LOOK_EVERY_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A failure may have read a whole volume, so it then rests this many times as long. */
    private static final int REST_FACTOR = 2;

    /** What is known of one shard's volumes in one location. */
    private static final class Stock {
        final String location;
        final Set<Name> sound = new HashSet<>();
        long lookNanos;
        long retryNanos;
        /** Which of the missing volumes is next, so that one that cannot be copied holds no other back. */
        int turn;
        @Nullable
        String failure;

        Stock(String location, long nowNanos) {
            this.location = location;
            lookNanos = nowNanos;
            retryNanos = nowNanos;
        }
    }

    private final Loop loop;
    private final Volumes volumes;
    private final ReadBacks readBacks;

    private final Map<Integer, Stock> stocks = new TreeMap<>();

    SpareLocation(Loop loop, Volumes volumes, ReadBacks readBacks) {
        this.loop = loop;
        this.volumes = volumes;
        this.readBacks = readBacks;

    }

    /** See {@link Volumes#tryOut}. */
    CompletableFuture<Boolean> tryOut(String location, String archive) {
        long nonce = loop.random().nextLong();
        return loop.offload(Loop.Workers.BACKGROUND, () -> volumes.tryOut(location, archive, nonce));
    }

    /** Forgets all but some shards, whose leader this node still is, and all that it knew of another location. */
    void retain(List<Integer> led, @Nullable String location) {
        stocks.keySet().retainAll(led);
        stocks.values().removeIf(stock -> !stock.location.equals(location));
    }

    /** Copies a volume there, and has another replica read it back. It does nothing if there is no location. */
    CompletableFuture<?> keep(ShardHost host, Volume volume, @Nullable String location, Path scratch) {
        if (location == null) return Chore.DONE;
        return loop.offload(Loop.Workers.BACKGROUND, () -> {
            List<BadObject> faults = volumes.at(location, volume.shard()).copy(Name.of(volume),
                    volumes.at(volume.location(), volume.shard()), scratch);
            if (!faults.isEmpty()) throw faults.getFirst();
            return volume.at(location);
        }).thenCompose(copy -> readBacks.confirmCopy(host, copy))
                .thenRun(() -> stockOf(volume.shard(), location).sound.add(Name.of(volume)));
    }

    /** Looks at what is there if that is due, or else copies one volume that is missing. It does not fail. */
    CompletableFuture<?> tend(ShardHost host, List<Volume> all, @Nullable String location, Path scratch) {
        if (location == null || all.isEmpty()) return Chore.DONE;
        Stock stock = stockOf(host.number(), location);
        long began = loop.nanoTime();
        boolean looks = began - stock.lookNanos >= 0;
        List<Volume> missing = all.stream().filter(volume -> !stock.sound.contains(Name.of(volume))).toList();
        if (began - stock.retryNanos < 0 || (!looks && missing.isEmpty())) return Chore.DONE;
        CompletableFuture<?> work = looks
                ? look(stock, all)
                : keep(host, missing.get(stock.turn % missing.size()), location, scratch);
        return work.handle((_, failure) -> {
            stock.failure = failure == null ? null : Destination.reasonOf(failure);
            if (failure == null) return true;
            stock.turn++;
            stock.retryNanos = loop.nanoTime() + RETRY_NANOS + REST_FACTOR * (loop.nanoTime() - began);
            return false;
        });
    }

    /** How many of some shards' volumes are not known to be there. */
    int missingOf(Map<Integer, List<Volume>> catalogues, String location) {
        return (int) catalogues.values().stream().flatMap(List::stream).filter(volume -> {
            Stock stock = stocks.get(volume.shard());
            return stock == null || !stock.location.equals(location) || !stock.sound.contains(Name.of(volume));
        }).count();
    }

    /** A sentence for an operator. */
    Optional<String> problem() {
        return stocks.entrySet().stream().filter(each -> each.getValue().failure != null)
                .map(each -> "The old history of shard " + each.getKey() + " cannot be kept in the spare location: "
                        + each.getValue().failure)
                .findFirst();
    }

    private CompletableFuture<?> look(Stock stock, List<Volume> all) {
        long hour = TimeUnit.MICROSECONDS.toHours(loop.wallMicros()) + all.getFirst().shard();
        Volume due = hour % 24 == 0 ? all.get(Math.floorMod(hour / 24, all.size())) : null;
        return loop.offload(Loop.Workers.BACKGROUND, () -> soundAmong(all, stock.location, due))
                .whenComplete((found, _) -> {
                    stock.sound.clear();
                    if (found == null) return;
                    stock.sound.addAll(found);
                    stock.lookNanos = loop.nanoTime() + LOOK_EVERY_NANOS;
                });
    }

    /** Compares every object's size, and reads one volume whole if it is due. */
    private Set<Name> soundAmong(List<Volume> all, String location, @Nullable Volume due) throws IOException {
        VolumeFiles files = volumes.at(location, all.getFirst().shard());
        Map<String, Long> sizes = files.sizes();
        Set<Name> sound = new HashSet<>();
        for (Volume volume : all) {
            if (files.faultsOf(Name.of(volume), sizes, _ -> volume.equals(due)).isEmpty()) sound.add(Name.of(volume));
        }
        return sound;
    }

    private Stock stockOf(int shard, String location) {
        Stock stock = stocks.get(shard);
        if (stock == null || !stock.location.equals(location)) {
            stock = new Stock(location, loop.nanoTime());
            stocks.put(shard, stock);
        }
        return stock;
    }
}
