package org.payledger.tools.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.payledger.server.archive.AllAtOnce;
import org.payledger.server.archive.ImportedStates;
import org.payledger.server.archive.SharedFiles;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;

/**
 * Puts the latest checkpoint into the archive, on a thread of its own, so that the nodes can copy ahead. It skips those that it has no
 * time for, and deletes the earlier ones. Nothing but the length of the cut-over depends on it.
 */
final class Uploader implements AutoCloseable {
    private static final int RETRY_SECONDS = 5;

    private final WorkDirectory work;
    private final ImportedStates imported;
    private final int shards;
    private final long importId;
    private final Consumer<String> warn;
    private final Semaphore news = new Semaphore(1);
    private final ExecutorService thread = Executors
            .newSingleThreadExecutor(Thread.ofPlatform().daemon().name("import-upload").factory());
    private volatile int committed;
    private volatile int uploaded;
    private volatile boolean isClosed;

    Uploader(WorkDirectory work, NewCluster cluster, Commit commit, Consumer<String> warn) {
        this.work = work;
        this.warn = warn;
        imported = cluster.imported();
        shards = cluster.map().genesis().shards();
        importId = commit.importId();
        committed = commit.lastFile();
        thread.execute(this::run);
    }

    /** Copies each shard's state from a directory, all at once, and returns the names of their manifests. */
    static List<String> copy(Path states, int shards, IntFunction<SharedFiles> target) throws IOException {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            return AllAtOnce.run(IntStream.range(0, shards).boxed().toList(), threads,
                    shard -> target.apply(shard).addAll(states.resolve(WorkDirectory.rowsOf(shard))));
        }
    }

    /** Uploads again whichever of the settled states' files are bad in the archive, unless their shard has started. */
    static void repair(WorkDirectory work, ImportedStates imported, ImportedStates.States states) throws IOException {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            AllAtOnce.run(IntStream.range(0, states.manifests().size()).boxed().toList(), threads, shard -> {
                Path state = work.settled().resolve(WorkDirectory.rowsOf(shard));
                String manifest = states.manifests().get(shard);
                if (Files.exists(state.resolve(manifest)) && !imported.hasRun(shard))
                    imported.filesOf(shard).repair(state, manifest, work.readBack(shard));
                return true;
            });
        }
    }

    void committed(int file) {
        committed = file;
        news.release();
    }

    int uploaded() {
        return uploaded;
    }

    /** Waits for an upload that is under way. Nothing is deleted from the archive afterwards. */
    @Override
    public void close() {
        isClosed = true;
        news.release();
        thread.close();
    }

    private void run() {
        String complaint = "";
        while (!isClosed) {
            try {
                if (news.tryAcquire(RETRY_SECONDS, TimeUnit.SECONDS)) news.drainPermits();
                if (!isClosed && committed != uploaded) upload(committed);
                complaint = "";
            } catch (IOException | RuntimeException e) {
                if (!complaint.equals(CommandFailure.describe(e)))
                    warn.accept("The nodes cannot copy ahead, since an upload to the archive failed: "
                            + CommandFailure.describe(e));
                complaint = CommandFailure.describe(e);
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private void upload(int file) throws IOException {
        List<Integer> earlier = work.checkpoints().stream().filter(each -> each < file).toList();
        try {
            imported.requireBegun();
            // Another import into the same cluster may have finished, and a file of the journal can have the same name in both.
            if (imported.finished().isPresent()) throw new IOException("another import into this cluster has finished");
            imported.noteLatest(
                    new ImportedStates.States(importId, file, copy(work.checkpoint(file), shards, imported::filesOf),
                            0),
                    work.scratch());
            if (imported.finished().isEmpty()) deleteReplaced(uploaded, file);
            uploaded = file;
        } finally {
            for (int each : earlier) {
                if (each != uploaded) Disk.deleteTree(work.checkpoint(each));
            }
        }
    }

    /** The cluster prunes whatever a crash or a failure leaves. */
    private void deleteReplaced(int earlier, int later) throws IOException {
        for (int shard = 0; earlier > 0 && shard < shards; shard++) {
            SharedFiles files = imported.filesOf(shard);
            Path kept = work.checkpoint(later).resolve(WorkDirectory.rowsOf(shard));
            for (Path file : Disk.list(work.checkpoint(earlier).resolve(WorkDirectory.rowsOf(shard)))) {
                if (Files.notExists(kept.resolve(file.getFileName())))
                    files.store().delete(files.folder() + file.getFileName());
            }
        }
    }
}
