package org.payledger.server.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.objects.Folder;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.objects.ObjectStore.Listed;
import org.payledger.storage.lsm.CheckpointFiles;

/**
 * Deletes what no restore of one shard can need any more. A thing is old only if both the store's dates and ledger time say so,
 * since either can jump. Checkpoints go first and files last, so whatever is left by a failure is whole.
 */
public final class Pruner {
    /** So a restore or an upload that is under way needs no lock. */
    static final Duration GRACE = Duration.ofDays(2);

    private final ShardArchive archive;
    private final ObjectStore store;
    private final Duration window;
    private final List<RestorePoint.Route> pinned = new ArrayList<>();
    private final Set<String> neededFiles = new HashSet<>();
    private long neededUpToMillis = Long.MIN_VALUE;
    private long nowMillis;
    private long nowMicros;
    private @Nullable String coldObject;

    private Pruner(ShardArchive archive, Duration window) {
        this.archive = archive;
        this.window = window;
        store = archive.store();
    }

    /**
     * It fails before it deletes anything that a damaged backup might need.
     *
     * @param latest has just been uploaded, and so tells the time
     * @return an object that it kept and found in a cold storage class
     */
    public static Optional<String> run(ShardArchive archive, int restoreDays, Stretch stretch, Checkpoint.Name latest)
            throws IOException {
        var pruner = new Pruner(archive, GRACE.plusDays(restoreDays));
        pruner.run(stretch, latest);
        return Optional.ofNullable(pruner.coldObject);
    }

    private void run(Stretch current, Checkpoint.Name latest) throws IOException {
        nowMicros = latest.timeMicros();
        nowMillis = dateOf(current, latest).orElse(0);
        readBackups();
        List<Extent> extents = archive.survey();
        if (extents.stream()
                .noneMatch(extent -> extent.stretch().equals(current) && extent.checkpoints().contains(latest)))
            throw new IOException(store.describe(archive.folderOf(current)) + " does not list its new checkpoint");
        for (Extent extent : extents) {
            // A replica that a forced quorum has overruled may still run, and must leave the later lineage alone.
            boolean overrules = Stretch.BY_RANK.compare(extent.stretch(), current) > 0;
            prune(extent, overrules || extent.stretch().equals(current));
        }
        List<Listed> files = store.list(archive.files());
        noteCold(archive.files(), files.stream().filter(file -> neededFiles.contains(file.name())));
        for (Listed file : files) {
            if (!neededFiles.contains(file.name()) && file.modifiedMillis() < nowMillis - GRACE.toMillis()
                    && file.modifiedMillis() > neededUpToMillis + GRACE.toMillis()
                    && CheckpointFiles.couldHave(DirectoryStore.withoutDraft(file.name())))
                store.delete(archive.files() + file.name());
        }
    }

    private void readBackups() throws IOException {
        List<Listed> top = store.list("");
        if (top.stream().noneMatch(each -> each.name().equals(archive.cluster().folder())))
            throw BadObject.missing(store, archive.cluster().folder());
        for (Listed each : top) {
            if (!RestorePoint.isBackup(each.name())) continue;
            RestorePoint.Replays replays = RestorePoint.read(store, each.name()).replays();
            if (replays != null && replays.cluster().equals(archive.cluster().cluster())
                    && archive.shard() < replays.shards().size())
                pinned.add(replays.shards().get(archive.shard()));
        }
    }

    private void prune(Extent extent, boolean goesOn) throws IOException {
        Stretch stretch = extent.stretch();
        String folder = archive.folderOf(stretch);
        List<RestorePoint.Route> pins = pinned.stream().filter(route -> route.stretch().equals(stretch)).toList();
        Set<String> pinnedNames = pins.stream().map(route -> route.checkpoint().text()).collect(Collectors.toSet());
        boolean hasEnded = !goesOn && isOver(extent);
        List<Checkpoint.Name> all = extent.checkpoints();
        int dropped = hasEnded ? all.size() : Math.max(0, countOld(folder, all) - 1);
        for (Checkpoint.Name name : all.subList(0, dropped)) {
            if (pinnedNames.contains(name.text()))
                store.create(folder + ShardArchive.KEPT + name.text(),
                        Checkpoint.FORMAT.seal(archive.checkpoint(stretch, name)));
            store.delete(folder + ShardArchive.CHECKPOINTS + name.text());
        }
        for (Listed kept : store.list(folder + ShardArchive.KEPT)) {
            if (!pinnedNames.contains(kept.name())) store.delete(folder + ShardArchive.KEPT + kept.name());
        }
        List<Checkpoint.Name> left = all.subList(dropped, all.size());
        long firstNeeded = hasEnded
                ? Chunk.BEYOND_ALL
                : left.stream().mapToLong(Checkpoint.Name::chunk).min().orElse(0);
        pruneLog(archive.log(stretch).folder(), firstNeeded, pins);
        for (Checkpoint.Name name : Stream.concat(left.stream(), pins.stream().map(RestorePoint.Route::checkpoint))
                .toList())
            noteFilesOf(stretch, name);
        noteCold(folder + ShardArchive.CHECKPOINTS, store.list(folder + ShardArchive.CHECKPOINTS).stream());
        // A bucket's rule moves the oldest objects first.
        if (left.size() > 1) {
            noteCold(folder + ShardArchive.LOG, archive.log(stretch).folder()
                    .list(Chunk.nameOf(firstNeeded - 1), Chunk.nameOf(left.get(1).chunk() + 1)).stream());
        }
        if (!hasEnded) return;
        for (String rest : List.of(ShardArchive.LOG, ShardArchive.CHECKPOINTS, ShardArchive.KEPT, ShardArchive.REACH,
                ""))
            new Folder(store, folder).deleteBoth(rest);
    }

    private void noteCold(String folder, Stream<Listed> kept) {
        kept.filter(Listed::isCold).findFirst().ifPresent(cold -> coldObject = store.describe(folder + cold.name()));
    }

    /** A damaged checkpoint may yet be put right, and might need any file that is older than itself. */
    private void noteFilesOf(Stretch stretch, Checkpoint.Name name) throws IOException {
        try {
            archive.checkpoint(stretch, name).files().forEach(file -> neededFiles.add(file.name()));
        } catch (BadObject e) {
            neededUpToMillis = Math.max(neededUpToMillis, dateOf(stretch, name).orElseThrow(() -> e));
        }
    }

    private OptionalLong dateOf(Stretch stretch, Checkpoint.Name name) throws IOException {
        return store.list(archive.folderOf(stretch) + ShardArchive.CHECKPOINTS).stream()
                .filter(each -> each.name().equals(name.text())).mapToLong(Listed::modifiedMillis).findAny();
    }

    /** Whether the whole stretch lies before the window. */
    private boolean isOver(Extent extent) throws IOException {
        Chunk.Head last = extent.last();
        String folder = archive.folderOf(extent.stretch());
        List<Listed> latest = last == null
                ? store.list(folder + ShardArchive.CHECKPOINTS)
                : archive.log(extent.stretch()).folder().listEither(Chunk.nameOf(last.first() - 1), "");
        return !latest.isEmpty() && latest.stream().allMatch(each -> isOld(each, extent.untilMicros()));
    }

    /** How many of the checkpoints, from the first on, lie before the window. */
    private int countOld(String folder, List<Checkpoint.Name> all) throws IOException {
        Map<String, Listed> listed = store.list(folder + ShardArchive.CHECKPOINTS).stream()
                .collect(Collectors.toMap(Listed::name, each -> each));
        return (int) all.stream().takeWhile(name -> {
            Listed object = listed.get(name.text());
            return object == null || isOld(object, name.timeMicros());
        }).count();
    }

    private void pruneLog(Folder log, long firstNeeded, List<RestorePoint.Route> pins) throws IOException {
        for (Listed chunk : log.listEither("", Chunk.nameOf(firstNeeded))) {
            String name = DirectoryStore.withoutDraft(chunk.name());
            // A young chunk precedes every checkpoint only if its own is missing. The next leader still has to go on from it.
            if (!Chunk.isName(name) || chunk.modifiedMillis() >= nowMillis - window.toMillis()) continue;
            long first = Long.parseLong(name);
            if (pins.stream().noneMatch(pin -> pin.checkpoint().chunk() <= first && first <= pin.lastChunk()))
                log.deleteBoth(chunk.name());
        }
    }

    private boolean isOld(Listed object, long timeMicros) {
        return object.modifiedMillis() < nowMillis - window.toMillis()
                && timeMicros < nowMicros - TimeUnit.MILLISECONDS.toMicros(window.toMillis());
    }
}
