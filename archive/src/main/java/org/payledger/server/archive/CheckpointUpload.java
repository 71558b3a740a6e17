package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.payledger.server.objects.BadObject;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;

/** Puts a state into the archive: the files that it lacks, and then the checkpoint that names them. */
public final class CheckpointUpload {
    /** A file that checkpoints go on sharing is read back once in so many of them, which is a week. */
    private static final int READ_BACK_EVERY = 168;

    private CheckpointUpload() {}

    /**
     * Throws {@link DamagedStore} only if one of the state's own files is damaged.
     *
     * @param described the checkpoint, but for its files
     * @param state a directory that the store has exported, in which this also works
     */
    public static void run(ShardArchive archive, Stretch stretch, Checkpoint.Name name, Checkpoint described,
            Path state)
            throws IOException {
        var shared = new SharedFiles(archive.store(), archive.files());
        Path manifest = Disk.list(state).stream().filter(file -> CheckpointFiles.isManifest(file.toString())).findAny()
                .orElseThrow();
        var files = new CheckpointFiles(manifest);
        Map<String, Long> held = shared.sizes();
        long hour = TimeUnit.MICROSECONDS.toHours(name.timeMicros());
        Predicate<String> isImported = importedFilesOf(archive, stretch);
        List<Checkpoint.File> listed = new ArrayList<>();
        for (String file : files.names()) {
            listed.add(new Checkpoint.File(file, files.bytesOf(file)));
            boolean isDue = Math.floorMod(file.hashCode() + hour, READ_BACK_EVERY) == 0 || isImported.test(file);
            if (held.getOrDefault(file, -1L) == files.bytesOf(file)
                    && (!isDue || shared.isSound(files, file, state.resolve("read-back"))))
                continue;
            files.verify(file, state.resolve(file));
            shared.add(state.resolve(file));
        }
        shared.add(manifest);
        String manifestName = manifest.getFileName().toString();
        listed.add(new Checkpoint.File(manifestName, Files.size(manifest)));
        archive.add(stretch, name,
                new Checkpoint(described.mark(), described.forcings(), described.node(), manifestName, listed,
                        described.volumes()));
    }

    /** The files that an import may have uploaded days ago, and that no checkpoint of the cluster has read back since. */
    private static Predicate<String> importedFilesOf(ShardArchive archive, Stretch stretch) throws IOException {
        if (!new ImportedStates(archive.cluster()).mayHaveFinished()) return _ -> false;
        List<Checkpoint.Name> earlier = archive.checkpoints(stretch);
        try {
            Set<String> known = earlier.isEmpty()
                    ? Set.of()
                    : archive.checkpoint(stretch, earlier.getLast()).files().stream().map(Checkpoint.File::name)
                            .collect(Collectors.toSet());
            return file -> !known.contains(file);
        } catch (BadObject _) {
            return _ -> true;
        }
    }
}
