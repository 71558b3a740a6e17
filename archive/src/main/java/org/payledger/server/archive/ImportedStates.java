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
 * need not upload them again. A note of the latest lets the nodes copy ahead. The last such note is an offer, which each node answers with
 * receipts. Only the final note lets them start, and it is written once.
 */
public record ImportedStates(ClusterArchive archive) {
    private static final Sealed<States> FORMAT = new Sealed<>(0x504c494d, States.class);
    private static final Sealed<Receipt> RECEIPT = new Sealed<>(0x504c4952, Receipt.class);
    private static final String RECEIPTS = "import/node-";
    private static final String LATEST = "import/latest";
    private static final String FINAL = "import/final";

    /**
     * @param importId random, and new when an import begins anew
     * @param file the last of the export that they hold
     * @param manifests by shard
     * @param offer random if they are to become the final ones once every node has them, and otherwise zero
     */
    public record States(@Fixed long importId, int file, List<String> manifests, @Fixed long offer) {
        public States {
            if (!manifests.stream()
                    .allMatch(name -> CheckpointFiles.isManifest(name) && name.matches("[a-z0-9][a-z0-9.-]*")))
                throw new IllegalArgumentException("impossible manifest name");
        }

        public boolean isOffer() {
            return offer != 0;
        }
    }

    /**
     * What a node says of an offer, again and again for as long as that stands.
     *
     * @param clockMicros the node's, which also shows that it runs
     * @param hasStates whether it has copied and checked all their files
     * @param failures how often it has failed to
     * @param complaint about the last failure
     */
    public record Receipt(@Fixed long offer, long clockMicros, boolean hasStates, int failures, String complaint) {}

    public SharedFiles filesOf(int shard) {
        return new SharedFiles(archive.store(), archive.shard(shard).files());
    }

    /** The files that it names may have been deleted already. */
    public Optional<States> latest() throws IOException {
        return read(FORMAT, LATEST);
    }

    public Optional<States> finished() throws IOException {
        return read(FORMAT, FINAL);
    }

    /** Whether there is a final note, even a damaged one. */
    boolean mayHaveFinished() throws IOException {
        try {
            return finished().isPresent();
        } catch (BadObject _) {
            return true;
        }
    }

    /** @param scratch a file that it may write and delete */
    public void noteLatest(States states, Path scratch) throws IOException {
        write(LATEST, FORMAT.seal(states), scratch);
    }

    /** @param scratch a file that it may write and delete */
    public void answer(int node, Receipt receipt, Path scratch) throws IOException {
        write(RECEIPTS + node, RECEIPT.seal(receipt), scratch);
    }

    /** A node's latest, which may be of an earlier offer. */
    public Optional<Receipt> receiptOf(int node) throws IOException {
        return read(RECEIPT, RECEIPTS + node);
    }

    /** Throws unless the archive is the one that the import began. One that is not mounted would otherwise be made anew. */
    public void requireBegun() throws IOException {
        try {
            archive.origin();
        } catch (BadObject e) {
            if (!e.isMissing()) throw e;
            throw new IOException(e.getMessage() + ", so the archive is not mounted or has been emptied", e);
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

    private void write(String name, byte[] bytes, Path scratch) throws IOException {
        try {
            archive.store().upload(archive.folder() + name, Files.write(scratch, bytes));
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    private <T> Optional<T> read(Sealed<T> format, String name) throws IOException {
        try {
            return Optional.of(format.read(archive.store(), archive.folder() + name));
        } catch (BadObject e) {
            if (e.isMissing()) return Optional.empty();
            throw e;
        }
    }
}
