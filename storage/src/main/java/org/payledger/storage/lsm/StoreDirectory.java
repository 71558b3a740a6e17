package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.IndexMemory;
import org.payledger.storage.lsm.run.Outline;
import org.payledger.storage.lsm.run.Readers;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunFile;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Segment;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.payledger.storage.lsm.work.Workers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's files. A run's file stays while the run is in use or the manifest lists it; whatever a crash leaves besides
 * is deleted at the next start. Thread-safe, given one commit at a time.
 */
final class StoreDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);
    private static final String MANIFEST = "manifest";

    final IndexMemory memory;
    final SummaryFiles summaries;
    final Readers readers;
    private final Path home;
    private final LsmStorage storage;
    private final Map<String, Run> open = new HashMap<>();
    private final Set<String> listed = new HashSet<>();
    private boolean closed;

    StoreDirectory(Path home, LsmStorage storage, Workers workers) {
        readers = new Readers(workers::once);
        this.home = home;
        this.storage = storage;
        memory = storage.indexes;
        summaries = new SummaryFiles(home, storage);
    }

    /** Reads the manifest, or writes the first one. */
    synchronized Manifest recover() throws IOException {
        Disk.createDirectories(home);
        // A killed process may have left a manifest that a power loss would still undo, after its runs are deleted.
        Disk.sync(home);
        List<Path> runFiles = Disk.list(home).stream().filter(file -> file.toString().endsWith(RunInfo.SUFFIX))
                .toList();
        if (runFiles.isEmpty() && Files.notExists(home.resolve(MANIFEST))) Manifest.EMPTY.write(home.resolve(MANIFEST));
        Manifest manifest = Manifest.read(home.resolve(MANIFEST));
        listed.addAll(manifest.files());
        for (Path file : runFiles)
            deleteIfUnwanted(file.getFileName().toString());
        for (Path file : Disk.list(home)) {
            String name = file.getFileName().toString();
            if (name.contains(Outline.SUFFIX) && !listed.contains(name.replace(Outline.SUFFIX, ""))) Files.delete(file);
            // The checkpoint that the store opens at has each stub that is still needed.
            if (name.endsWith(Stub.SUFFIX)) Files.delete(file);
        }
        return manifest;
    }

    /** Opens a manifest's runs, which are paged until they are loaded, first linking in those that this directory lacks. The caller releases them. */
    List<Run> openAll(Manifest manifest, Path source) throws IOException {
        CheckedFiles checked = CheckedFiles.in(source);
        List<Run> runs = new ArrayList<>();
        try {
            for (RunInfo info : manifest.runs()) {
                Path file = source.resolve(info.file());
                if (source.equals(home)) runs.add(open(info));
                else if (Stub.standsFor(file)) runs.add(fetch(info, file));
                else
                    runs.add(adopt(info, file, checked.checksumOf(source, info.file()).isPresent()));
            }
            return runs;
        } catch (IOException | RuntimeException e) {
            runs.forEach(Run::release);
            throw e;
        }
    }

    private synchronized Run open(RunInfo info) throws IOException {
        Run run = open.get(info.file());
        if (run != null) {
            run.retain();
        } else {
            Path path = pathOf(info);
            run = Run.open(new RunFile(path, !Segment.isSealed(info.file()), this::requireOpen), info,
                    Outline.saved(path, info), memory.pages, this::discard);
            open.put(info.file(), run);
            Shape shape = Shape.named(info.tree());
            memory.claim(run.filterRegion, shape.needOfFilters(), info.newestMicros());
            memory.claim(run.indexRegion, shape.needOfIndexes(), info.newestMicros());
        }
        return run;
    }

    /**
     * Takes a run of which a checkpoint lists only the stub, and leaves a link beside that. A merge may delete this directory's copy
     * before there is a later checkpoint, and the next start must not need the source again.
     */
    private Run fetch(RunInfo info, Path source) throws IOException {
        if (isSound(source, info)) return adopt(info, source, true);
        Path copy = newRunFile("arriving");
        try {
            if (isSound(pathOf(info), info)) Files.createLink(copy, pathOf(info));
            else
                Stub.fetch(source, info, storage.remote, copy);
            Disk.sync(copy);
            Files.deleteIfExists(source);
            Files.createLink(source, copy);
            Disk.sync(Objects.requireNonNull(source.getParent()));
            return adopt(info, source, true);
        } finally {
            Files.deleteIfExists(copy);
        }
    }

    private static boolean isSound(Path file, RunInfo info) throws IOException {
        if (Files.notExists(file)) return false;
        try {
            Run.verify(file, info);
            return true;
        } catch (DamagedStore | UncheckedIOException e) {
            LOG.warn("{} will be fetched again: {}", file, e.getMessage());
            return false;
        }
    }

    /** A namesake that is another copy is replaced, since damage to it may be the reason for the restore. */
    private synchronized Run adopt(RunInfo info, Path source, boolean isChecked) throws IOException {
        Path own = home.resolve(info.file());
        if (Files.exists(own) && Files.exists(source) && Files.isSameFile(own, source)) return open(info);
        if (!isChecked) Run.verify(source, info);
        Disk.sync(source);
        Files.move(Files.createLink(newRunFile("link"), source), own, StandardCopyOption.ATOMIC_MOVE);
        Run run = open(info);
        run.file.closeIdle();
        return run;
    }

    /** Opens a run that has just been written to a file. The caller releases it. */
    synchronized Run openNew(RunInfo info, Path written) throws IOException {
        // Only a segment changes its name. After a restore, an earlier copy of it may still be in use.
        if (!written.equals(pathOf(info))) Files.move(written, pathOf(info), StandardCopyOption.ATOMIC_MOVE);
        return open(info);
    }

    Path newRunFile(String kind) {
        return home.resolve(kind.toLowerCase(Locale.ROOT) + "-" + storage.newName() + RunInfo.SUFFIX);
    }

    /** Makes a checkpoint directory of runs that are in use. */
    void publish(Manifest manifest, List<SummaryFile> shared, Path target, boolean isProved, boolean isUnvouched)
            throws IOException {
        Disk.createDirectories(target);
        for (RunInfo run : manifest.runs())
            Files.createLink(target.resolve(run.file()), home.resolve(run.file()));
        SummaryFiles.publish(shared, target);
        Disk.sync(target);
        manifest.write(target.resolve((isUnvouched ? Manifest.UNVOUCHED_PREFIX : "") + storage.newName()
                + (isProved ? manifest.provedSuffix() : Manifest.SUFFIX)));
    }

    /** Has the store open at a checkpoint whose runs are in use. */
    void adopt(Manifest manifest, Path checkpoint) throws IOException {
        summaries.adopt(checkpoint);
        commit(manifest);
    }

    /** Makes a manifest of runs that are in use the one at which the store opens. */
    void commit(Manifest manifest) throws IOException {
        Set<String> files = manifest.files();
        // Until the write is known to be durable, a crash may leave either manifest.
        synchronized (this) {
            listed.addAll(files);
        }
        Disk.sync(home);
        manifest.write(home.resolve(MANIFEST));
        synchronized (this) {
            List<String> before = List.copyOf(listed);
            listed.retainAll(files);
            for (String file : before)
                deleteIfUnwanted(file);
        }
    }

    private synchronized void discard(Run run) {
        // A restore may have taken the run up again since its last user left.
        if (!run.unused() || !open.remove(run.info.file(), run)) return;
        memory.remove(run.filterRegion);
        memory.remove(run.indexRegion);
        try {
            run.close();
            deleteIfUnwanted(run.info.file());
        } catch (IOException e) {
            LOG.warn("Could not remove {} from {}; the next start will: {}", run.info.file(), home, e.toString());
        }
    }

    private void deleteIfUnwanted(String file) throws IOException {
        if (closed || listed.contains(file) || open.containsKey(file)) return;
        Files.deleteIfExists(home.resolve(file));
        Files.deleteIfExists(Outline.beside(home.resolve(file)));
    }

    /** The runs that the manifest on disk lists, and those in use. */
    Set<RunInfo> neededRuns() throws IOException {
        Set<RunInfo> runs = new LinkedHashSet<>();
        try {
            runs.addAll(Manifest.read(home.resolve(MANIFEST)).runs());
        } catch (DamagedStore e) {
            requireOpen();
            throw e;
        }
        synchronized (this) {
            open.values().forEach(run -> runs.add(run.info));
        }
        return runs;
    }

    /** Whether the run's file must still be here. */
    synchronized boolean needs(RunInfo run) {
        requireOpen();
        return listed.contains(run.file()) || open.containsKey(run.file());
    }

    Path pathOf(RunInfo run) {
        return home.resolve(run.file());
    }

    /** What a closed store's directory lacks says nothing, since it may have been emptied. */
    private synchronized void requireOpen() {
        if (closed) throw new CancellationException("the store in " + home + " has been closed");
    }

    /** Stops deleting, since the directory may get a new owner while views of this store are still open. */
    synchronized void close() {
        closed = true;
        summaries.close();
    }

    @Override
    public String toString() {
        return home.toString();
    }
}
