package org.payledger.tools.importer;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Ids;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ImportedStates;
import org.payledger.server.archive.ImportedStates.States;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.SharedFiles;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.NamedOutputStream;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.importer.Export.Stamp;
import org.payledger.tools.importer.WorkDirectory.Answer;
import org.payledger.tools.importer.WorkDirectory.Answer.Outcome;
import org.payledger.tools.importer.WorkDirectory.Request;

/** The builder's main loop: applies and commits each file as it appears, and carries out what {@code finish} asks. */
final class Importer implements AutoCloseable {
    static final Duration POLL = Duration.ofMillis(200);

    /** A file that was found bad, and is not tried again until it changes, or the complaint lapses. */
    private record Rejected(int file, Commit.File as, String complaint, long untilMicros) {}

    private final NewCluster cluster;
    private final ClusterMap map;
    private final Ids ids;
    private final WorkDirectory work;
    private final Export export;
    private final ProgressReport report;
    private final LongSupplier clock;
    private Uploader uploader;
    private Commit commit;
    /** The final states that this process has seen every node copy. */
    private @Nullable States accepted;
    private @Nullable Rejected rejected;
    /** Null while the stores are closed. If present between files, it holds exactly what is committed. */
    private @Nullable LedgerBuilder builder;

    /** The caller has the work directory's lock. */
    Importer(NewCluster cluster, WorkDirectory work, Commit commit, ProgressReport report) throws IOException {
        this(cluster, work, commit, report, NewCluster::nowMicros);
    }

    /** @param clock dates the cut-over, in microseconds */
    Importer(NewCluster cluster, WorkDirectory work, Commit commit, ProgressReport report, LongSupplier clock)
            throws IOException {
        this.clock = clock;
        this.cluster = cluster;
        this.work = work;
        this.commit = commit;
        this.report = report;
        map = cluster.map();
        ids = new Ids(map.rules());
        work.publishIds(commit.lastFile());
        export = new Export(new Location(commit.from()).open());
        uploader = new Uploader(work, cluster, commit, report::say);
        if (commit.isDecided()) uploader.close();
    }

    /** Works until the import has finished, or the caller has what it waits for. Returns what to tell of a finish. */
    Optional<String> run(BooleanSupplier hasEnough) throws IOException, InterruptedException {
        while (!commit.isDecided()) {
            if (hasEnough.getAsBoolean()) return Optional.empty();
            Request request = work.request().orElse(null);
            try {
                if (!step(request)) Thread.sleep(POLL);
            } catch (IOException | RuntimeException e) {
                if (request != null && accepted == null) refuse(request, describe(e));
                throw e;
            }
        }
        String outcome = publish();
        Request request = work.request().orElse(null);
        if (request != null && request.rehearsal() == null && request.file() == commit.lastFile())
            work.answer(new Answer(request.id(), Outcome.DONE, outcome));
        else if (request != null)
            work.answer(new Answer(request.id(), Outcome.TOO_LATE,
                    "the import has finished already, with file " + commit.lastFile()));
        return Optional.of(outcome);
    }

    @Override
    public void close() {
        uploader.close();
        dropBuilder();
        export.store().close();
    }

    /** Returns whether there may be more to do at once. */
    private boolean step(@Nullable Request request) throws IOException, InterruptedException {
        if (request != null && request.cancels()) {
            refuse(request, "it is cancelled, by --cancel or by an earlier file's number than the last `finish` gave");
            return true;
        }
        try {
            NavigableMap<Integer, Stamp> listed = fromExport(export::list);
            int next = commit.lastFile() + 1;
            boolean isDue = request != null && request.file() < next;
            String obstacle = changedFile(listed);
            if (obstacle == null && !isDue) obstacle = standingRejection(listed);
            if (request != null && (isDue || obstacle != null)) {
                carryOut(request, listed, obstacle);
                return true;
            }
            if (obstacle != null) {
                report.waiting(obstacle + ". The import waits for a correction.");
            } else if (listed.containsKey(next)) {
                apply(next, listed);
                return true;
            } else {
                // It is opened while there is time, since that can take long.
                builder();
                if (uploader.uploaded() == commit.lastFile())
                    report.waiting("Committed " + ProgressReport.describe(commit.tally()) + ". Waiting for "
                            + export.describe(next) + ".");
            }
        } catch (ReadAhead.Unreadable e) {
            report.waiting("The export cannot be read, and will be tried again: " + CommandFailure.describe(e));
        }
        return false;
    }

    /** The complaint about a committed file that is no longer the same, if there is one. One that has been deleted does no harm. */
    private @Nullable String changedFile(NavigableMap<Integer, Stamp> listed) throws IOException {
        List<Commit.File> files = new ArrayList<>(commit.files());
        for (var each : listed.headMap(commit.lastFile(), true).entrySet()) {
            Commit.File same = ifUnchanged(each.getKey(), files.get(each.getKey() - 1), each.getValue());
            if (same == null)
                return export.describe(each.getKey())
                        + " has changed since it was committed: put it back, or begin anew with an empty --work";
            files.set(each.getKey() - 1, same);
        }
        if (!files.equals(commit.files())) save(commit.with(commit.from(), files));
        return null;
    }

    private @Nullable String standingRejection(NavigableMap<Integer, Stamp> listed) {
        if (rejected == null) return null;
        Stamp stamp = listed.get(rejected.file);
        Commit.File same = stamp == null || NewCluster.nowMicros() >= rejected.untilMicros
                ? null
                : ifUnchanged(rejected.file, rejected.as, stamp);
        rejected = same == null ? null : new Rejected(rejected.file, same, rejected.complaint, rejected.untilMicros);
        return rejected == null ? null : rejected.complaint;
    }

    private Commit.@Nullable File ifUnchanged(int file, Commit.File known, Stamp listed) {
        if (listed.equals(known.stamp())) return known;
        Stamp settled = listed.ifSettled();
        String fingerprint = fromExport(() -> export.fingerprintOf(file, listed.bytes()));
        return fingerprint.equals(known.fingerprint()) ? new Commit.File(fingerprint, settled) : null;
    }

    private void apply(int file, NavigableMap<Integer, Stamp> listed) throws IOException, InterruptedException {
        Stamp stamp = Objects.requireNonNull(listed.get(file));
        Stamp settled = stamp.ifSettled();
        long bytesLeft = listed.tailMap(file).values().stream().mapToLong(Stamp::bytes).sum();
        LedgerBuilder ledger = builder();
        Export.Reader reader = export.read(file, stamp.bytes());
        boolean isCommitted = false;
        try {
            boolean closesWithEnd = applyAll(reader, file, listed.lastKey(), bytesLeft);
            // The blocks of a file that was replaced meanwhile may be of two versions.
            if (!stamp.equals(fromExport(export::list).get(file))) return;
            long began = System.nanoTime();
            ledger.checkpoint(file);
            save(commit.adding(new Commit.File(fromExport(reader::fingerprint), settled), ledger.tally(),
                    closesWithEnd));
            isCommitted = true;
            report.worked(System.nanoTime() - began, 0, 0);
            work.publishIds(file);
            uploader.committed(file);
        } catch (BadLine bad) {
            String fingerprint = fromExport(reader::fingerprint);
            rejected = new Rejected(file, new Commit.File(fingerprint, settled),
                    export.describe(file) + ", line " + bad.line + ": " + bad.getMessage()
                            + ". Nothing of this file is committed",
                    bad.untilMicros);
        } finally {
            if (!isCommitted) dropBuilder();
        }
    }

    /** Returns whether the last line is an {@code end}. */
    private boolean applyAll(Export.Reader reader, int file, int lastListed, long bytesLeft)
            throws IOException, InterruptedException {
        LedgerBuilder ledger = builder();
        boolean closesWithEnd = false;
        long began = System.nanoTime();
        try (var blocks = new ReadAhead(reader, map.genesis(), ids);
                OutputStream newIds = new BufferedOutputStream(new NamedOutputStream(work.draftOfIds(file)))) {
            for (ReadAhead.Parsed block; (block = blocks.next().orElse(null)) != null; began = System.nanoTime()) {
                long before = ledger.tally().records();
                for (Batch batch : block.batches()) {
                    ledger.apply(batch, newIds);
                    closesWithEnd = batch.end != null;
                }
                bytesLeft -= block.bytes();
                report.worked(System.nanoTime() - began, block.bytes(), ledger.tally().records() - before);
                report.applying(file, lastListed, bytesLeft, ledger.tally());
            }
        }
        Disk.sync(work.draftOfIds(file));
        return closesWithEnd;
    }

    private void carryOut(Request request, NavigableMap<Integer, Stamp> listed, @Nullable String obstacle)
            throws IOException, InterruptedException {
        // NewCluster.hasFinished would fail while the archive is not mounted, which a rehearsal does not need.
        if (cluster.imported().finished().isPresent()) {
            work.answer(overtaken(request));
            return;
        }
        String objection = obstacle != null ? obstacle : objectionTo(request, listed);
        String rehearsal = request.rehearsal();
        if (objection != null) refuse(request, objection);
        else if (rehearsal != null) work.answer(rehearse(request, new Location(rehearsal)));
        else
            handOver(request);
    }

    /** Does all that can fail before it decides, so that a failure is still a refusal and the old system may reopen. */
    private void handOver(Request request) throws IOException, InterruptedException {
        uploader.close();
        try (FileChannel _ = cluster.lockApiKeys()) {
            work.cutOver(clock.getAsLong());
            States offered = uploadFinal();
            cluster.imported().noteLatest(offered, work.scratch());
            Optional<String> objection = new Founders(cluster, work, offered).await(request, report);
            if (objection.isPresent()) {
                refuse(request, objection.get());
                return;
            }
            accepted = offered;
            // From here on the final note may reach the archive, even after a failure, so no later run may refuse.
            save(commit.decided());
            cluster.imported().finish(offered);
        } catch (IOException e) {
            if (accepted != null) throw e;
            refuse(request, describe(e));
        } finally {
            if (accepted == null) {
                dropBuilder();
                uploader = new Uploader(work, cluster, commit, report::say);
            }
        }
    }

    /** The caller has the lock on the API keys. */
    private States uploadFinal() throws IOException {
        cluster.imported().requireBegun();
        builder().finish(cluster.apiKeys(), work.cutOverMicros(), work.settled());
        return new States(commit.importId(), commit.lastFile(),
                Uploader.copy(work.settled(), map.genesis().shards(), cluster.imported()::filesOf),
                new SecureRandom().nextLong() | 1);
    }

    private void refuse(Request request, String reason) throws IOException {
        work.answer(request.rehearsal() == null
                ? refusalToFinish(request, reason)
                : new Answer(request.id(), Outcome.REFUSED, reason));
    }

    /** A refusal lets the old system reopen, so the archive must show that no other import has finished. */
    private Answer refusalToFinish(Request request, String reason) {
        try {
            return cluster.hasFinished()
                    ? overtaken(request)
                    : new Answer(request.id(), Outcome.REFUSED, reason + ". The import has not finished");
        } catch (IOException e) {
            String cause = describe(e);
            return new Answer(request.id(), Outcome.UNKNOWN,
                    (cause.equals(reason) ? reason : reason + ". Also, " + cause)
                            + ". This import has not finished, but it cannot tell whether another has. Repair the archive,"
                            + " and run `finish` again. Reopen the old system only if no other import into this cluster was begun");
        }
    }

    private static Answer overtaken(Request request) {
        return new Answer(request.id(), Outcome.TOO_LATE, "another import into this cluster has finished");
    }

    private static String describe(Exception failure) {
        boolean isDamage = Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(DamagedStore.class::isInstance);
        return CommandFailure.describe(failure) + (isDamage ? ". Begin anew with an empty --work" : "");
    }

    private @Nullable String objectionTo(Request request, NavigableMap<Integer, Stamp> listed) throws IOException {
        int last = Math.max(commit.lastFile(), listed.isEmpty() ? 0 : listed.lastKey());
        if (request.rehearsal() == null && last > request.file())
            return "file " + request.file() + " is not the last, since there is " + export.describe(last);
        if (!commit.closesWithEnd())
            return "the last line of " + export.describe(commit.lastFile()) + " is not an 'end'";
        if (commit.tally().records() == 0) return "the export has no records";
        return builder().lackingChecks().orElse(null);
    }

    /** A place that cannot take the backup must not end the import. */
    private Answer rehearse(Request request, Location location) throws IOException {
        long time = settle();
        try (ObjectStore store = location.openAsGuest()) {
            List<RestorePoint.Cut> cuts = Uploader
                    .copy(work.settled(), map.genesis().shards(), _ -> SharedFiles.ofBackups(store)).stream()
                    .map(manifest -> RestorePoint.Cut.of(map.member(0).url(), manifest, List.of())).toList();
            String name = RestorePoint
                    .backupName("rehearsal-" + commit.lastFile() + "-" + Long.toHexString(request.id()));
            new RestorePoint(time, map.rules(), map.genesis(), map.genesis(), cuts, null,
                    new RestorePoint.Source(map.asCopy().cluster(), null, List.of()),
                    ArchiveSettings.Days.of(map.archive(), map.clusterVersion())).write(store, name);
            return new Answer(request.id(), Outcome.DONE,
                    "Rehearsed with file " + commit.lastFile() + " and " + ProgressReport.describe(commit.tally())
                            + ". Try the copy with `payledger restore --copy --from " + store.describe(name) + "`.");
        } catch (IOException e) {
            return new Answer(request.id(), Outcome.REFUSED,
                    "the rehearsal's backup could not be written: " + CommandFailure.describe(e));
        } finally {
            Disk.deleteTree(work.settled());
        }
    }

    private String publish() throws IOException, InterruptedException {
        ImportedStates imported = cluster.imported();
        try (FileChannel _ = cluster.lockApiKeys()) {
            States finished = imported.finished().orElse(null);
            if (finished == null) finished = imported.finish(uploadFinal());
            else if (accepted == null) Uploader.repair(work, imported, finished);
            if (finished.importId() != commit.importId())
                throw new CommandFailure(
                        "another import into this cluster has finished, with its file " + finished.file());
        }
        return "The import has finished with file " + commit.lastFile() + " and "
                + ProgressReport.describe(commit.tally())
                + ". The nodes now start, and the old system must stay closed. The new ids are in " + work.ids() + ".";
    }

    /** Writes the settled states, and goes back to what is committed. Returns their time. */
    private long settle() throws IOException {
        try {
            return builder().finish(cluster.apiKeys(), clock.getAsLong(), work.settled());
        } finally {
            dropBuilder();
        }
    }

    private LedgerBuilder builder() throws IOException {
        if (builder == null)
            builder = new LedgerBuilder(Shards.open(work, map, commit.lastFile()), ids, commit.tally());
        return builder;
    }

    private void dropBuilder() {
        if (builder != null) builder.close();
        builder = null;
    }

    private void save(Commit next) throws IOException {
        work.commit(next);
        commit = next;
    }

    private interface Reading<T> {
        T run() throws IOException;
    }

    private static <T> T fromExport(Reading<T> reading) {
        try {
            return reading.run();
        } catch (IOException e) {
            throw new ReadAhead.Unreadable(e);
        }
    }
}
