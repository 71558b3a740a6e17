package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.payledger.codec.Fixed;
import org.payledger.server.objects.BadObject;
import org.payledger.storage.lsm.CheckpointFiles;

/**
 * How an import hands its shards to the nodes. Their files lie among those of the cluster's own checkpoints, so the first of those
 * need not upload them again. A note of the latest lets the nodes copy ahead. Only the final note lets them start, and it is written
 * once.
 */
public record ImportedStates(ClusterArchive archive) {
    private static final Sealed<States> FORMAT = new Sealed<>(0x504c494d, States.class);
    private static final String LATEST = "import/latest";
    private static final String FINAL = "import/final";

    /**
     * @param importId random, and new when an import begins anew
     * @param file the last of the export that they hold
     * @param manifests by shard
     */
    public record States(@Fixed long importId, int file, List<String> manifests) {
        public States {
            if (!manifests.stream()
                    .allMatch(name -> CheckpointFiles.isManifest(name) && name.matches("[a-z0-9][a-z0-9.-]*")))
                throw new IllegalArgumentException("impossible manifest name");
        }
    }

    public SharedFiles filesOf(int shard) {
        return new SharedFiles(archive.store(), archive.shard(shard).files());
    }

    /** The files that it names may have been deleted already. */
    public Optional<States> latest() throws IOException {
        return read(LATEST);
    }

    public Optional<States> finished() throws IOException {
        return read(FINAL);
    }

    /** @param scratch a file that it may write and delete */
    public void noteLatest(States states, Path scratch) throws IOException {
        try {
            archive.store().upload(archive.folder() + LATEST, Files.write(scratch, FORMAT.seal(states)));
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    /** Makes states the final ones, unless some are already, and returns those that are. */
    public States finish(States states) throws IOException {
        archive.store().create(archive.folder() + FINAL, FORMAT.seal(states));
        return FORMAT.read(archive.store(), archive.folder() + FINAL);
    }

    /** Whether the archive shows that a shard has served, so that every one of its founders has taken its state. */
    public boolean hasRun(int shard) throws IOException {
        return !archive.shard(shard).stretches().isEmpty();
    }

    private Optional<States> read(String name) throws IOException {
        try {
            return Optional.of(FORMAT.read(archive.store(), archive.folder() + name));
        } catch (BadObject e) {
            if (e.isMissing()) return Optional.empty();
            throw e;
        }
    }
}
