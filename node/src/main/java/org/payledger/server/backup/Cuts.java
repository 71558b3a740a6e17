package org.payledger.server.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.server.archive.Restoration;
import org.payledger.server.audit.StateHash;
import org.payledger.server.host.ShardHost;
import org.payledger.server.http.Problem;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointReader;

/** The cuts that this node holds or waits for. They are hard links, and do not survive a restart. Thread-safe. */
public final class Cuts {
    /** A cut keeps files that the store has finished with, so one whose backup has died must go. */
    private static final Duration ABANDONED = Duration.ofMinutes(5);
    /** A backup has a cut of every replica on the node, all at one time. */
    private static final int MAX_BACKUPS = 32;

    private static final class Cut {
        final long timeMicros;
        volatile long usedNanos = System.nanoTime();
        volatile boolean released;
        volatile List<Volume> volumes = List.of();
        volatile @Nullable CompletableFuture<Void> export;
        volatile int origin;
        volatile @Nullable CompletableFuture<String> hash;

        Cut(long timeMicros) {
            this.timeMicros = timeMicros;
        }
    }

    private final Path root;
    private final Executor hashers;
    /** A hash takes a core and a reader's memory. Only a caller starts one, so none waits for those of a backup that has died. */
    private final Semaphore hashing = new Semaphore(Restoration.AT_ONCE);
    private final Map<String, Cut> cuts = new ConcurrentHashMap<>();

    /** The directory must be on the stores' file system. */
    public Cuts(Path root) throws IOException {
        this(root, task -> Thread.ofPlatform().name("backup-hash").daemon().start(task));
    }

    public Cuts(Path root, Executor hashers) throws IOException {
        this.root = root;
        this.hashers = hashers;
        Disk.deleteTree(root);
    }

    public static String idOf(int shard, long timeMicros) {
        return shard + "-" + timeMicros;
    }

    /** Asks for a cut, or asks again. Completes with whether it is ready. */
    public CompletableFuture<Boolean> request(ShardHost host, long timeMicros) {
        String id = idOf(host.number(), timeMicros);
        if (!cuts.containsKey(id) && cuts.values().stream().mapToLong(cut -> cut.timeMicros)
                .filter(other -> other != timeMicros).distinct().count() >= MAX_BACKUPS)
            throw Problem.overloaded("too many backups are under way");
        return host.locally((shard, store) -> {
            Cut cut = cuts.computeIfAbsent(id, _ -> new Cut(timeMicros));
            cut.usedNanos = System.nanoTime();
            // Each request arms the shard again, since a restore replaces it.
            if (cut.export != null || shard.cutAt(timeMicros,
                    () -> cuts.computeIfPresent(id, (_, wanted) -> {
                        wanted.volumes = new Catalogue(store).volumes();
                        wanted.origin = host.replica().origin().node();
                        wanted.export = store.export(root.resolve(id));
                        return wanted;
                    }))) {
                return cut;
            }
            cuts.remove(id);
            throw new Problem(409, "cut_missed", "shard " + host.number() + " has passed that time");
        }).thenApply(Cuts::isReady);
    }

    /** The directory of a cut that is ready. */
    public Path directoryOf(String id) {
        ready(id);
        return root.resolve(id);
    }

    /** The volumes that a cut which is ready lists. */
    public List<Volume> volumesOf(String id) {
        return ready(id).volumes;
    }

    /** Begins to hash a cut once it is ready and its turn has come, or says what has come of that. */
    public synchronized CutRoutes.CutHash hashOf(String id, LedgerRules rules) {
        Cut cut = cuts.get(id);
        if (cut == null) throw Problem.unavailable("the cut has gone");
        cut.usedNanos = System.nanoTime();
        if (!isReady(cut)) return new CutRoutes.CutHash(false, "", 0);
        CompletableFuture<String> hash = cut.hash;
        if (hash == null) {
            if (!hashing.tryAcquire()) return new CutRoutes.CutHash(true, "", cut.origin);
            hash = CompletableFuture.supplyAsync(() -> hash(id, cut, rules), hashers);
            cut.hash = hash;
        }
        if (hash.isCompletedExceptionally())
            throw Problem.unavailable("the cut cannot be read: " + hash.exceptionNow().getMessage());
        return new CutRoutes.CutHash(true, hash.getNow(""), cut.origin);
    }

    private String hash(String id, Cut cut, LedgerRules rules) {
        try (var files = new CheckpointReader(root.resolve(id))) {
            return StateHash.of(files, rules, () -> {
                if (!cut.equals(cuts.get(id))) throw new CancellationException("the cut has gone");
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            hashing.release();
        }
    }

    private Cut ready(String id) {
        Cut cut = cuts.get(id);
        if (cut == null || !isReady(cut))
            throw new Problem(404, "not_found", "no cut " + Problem.quote(id) + " is ready");
        cut.usedNanos = System.nanoTime();
        return cut;
    }

    void release(String id) {
        Cut cut = cuts.get(id);
        if (cut != null) cut.released = true;
    }

    /** Deletes the cuts that were released or abandoned. One thread at a time calls it. */
    public void sweep() throws IOException {
        for (Map.Entry<String, Cut> entry : Map.copyOf(cuts).entrySet()) {
            Cut cut = entry.getValue();
            if (!cut.released && System.nanoTime() - cut.usedNanos < ABANDONED.toNanos()) continue;
            cuts.remove(entry.getKey());
            CompletableFuture<Void> export = cut.export;
            if (export != null) export.exceptionally(_ -> null).join();
            Disk.deleteTree(root.resolve(entry.getKey()));
        }
    }

    private static boolean isReady(Cut cut) {
        CompletableFuture<Void> export = cut.export;
        if (export != null && export.isCompletedExceptionally()) {
            throw Problem.unavailable("the cut failed: " + export.exceptionNow().getMessage());
        }
        return export != null && export.isDone();
    }
}
