package org.payledger.consensus.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.consensus.core.Invariant;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.files.UnreadableFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk's side of copying a peer's checkpoint. A file need not be sent if this node has an equal one: in its own
 * checkpoint, in an interrupted copy, or in what it kept of a damaged replica. Every file is read back and checked once, and a
 * note of that outlasts a restart. The methods that throw block. One runs at a time, but writing may overlap with checking.
 */
public final class Download {
    /** Whose checkpoint is being copied, and in which lineage a leader offered it. */
    public record Source(int node, Lineage lineage, Position checkpoint) {}

    /** So much of a file has been written and synced. */
    private record Arriving(StoredFile file, long bytes) {}

    private static final Logger LOG = LoggerFactory.getLogger(Download.class);
    private static final String ARRIVING = "arriving";
    private static final String SOURCE = "source";
    private static final String INTERRUPTED = "copy-";
    private static final SealedFile SOURCE_FILE = new SealedFile(0x504c4453, 1);
    private static final Codec<Source> CODEC = Codec.of(Source.class);

    private final Checkpoints checkpoints;
    private final Path leftovers;
    private final Path staged;
    private final Path root;
    private final Set<StoredFile> accepted = new HashSet<>();
    private CheckedFiles checked = new CheckedFiles();
    /** It is not noted on disk, since after a failed fsync the page cache may show what the disk lacks. */
    private @Nullable Arriving arriving;

    /** Prepares to copy into some checkpoints, given a directory of unwanted ones whose files may be reused. */
    public Download(Checkpoints checkpoints, Path leftovers) {
        this.checkpoints = checkpoints;
        this.leftovers = leftovers;
        staged = checkpoints.directory().resolve("incoming");
        root = staged.resolve(Checkpoints.FILES);
    }

    /** Where an interrupted copy was coming from. */
    public Optional<Source> interrupted() throws IOException {
        if (Files.notExists(staged.resolve(SOURCE))) return Optional.empty();
        try {
            return Optional.of(CODEC.decode(SOURCE_FILE.read(staged.resolve(SOURCE))));
        } catch (DamagedStore | UnknownFormat | UnreadableFile _) {
            return Optional.empty();
        }
    }

    /**
     * Links the files that are here already, and returns the numbers of the others.
     *
     * @param from null to have every file checked again
     */
    public List<Integer> begin(Manifest manifest, Manifest own, @Nullable Source from, long nonce) throws IOException {
        Disk.createDirectories(checkpoints.directory());
        Path partial = Files.createDirectories(leftovers.resolve(INTERRUPTED + Long.toHexString(nonce)))
                .resolve("partial");
        CheckedFiles checkedBefore = from == null ? new CheckedFiles() : CheckedFiles.in(root);
        checked = new CheckedFiles();
        accepted.clear();
        if (Files.exists(staged)) Files.move(staged, partial);
        Files.createDirectories(root);
        if (arriving != null && manifest.files().contains(arriving.file) && Files.exists(partial.resolve(ARRIVING)))
            Files.move(partial.resolve(ARRIVING), staged.resolve(ARRIVING));
        else
            arriving = null;
        List<Path> nearby = new ArrayList<>(List.of(checkpoints.filesOf(own)));
        for (Path left : Disk.list(leftovers))
            nearby.addAll(new Checkpoints(left).allFiles());
        List<Integer> missing = new ArrayList<>();
        for (int i = 0; i < manifest.files().size(); i++) {
            StoredFile file = manifest.files().get(i);
            Path target = root.resolve(file.name());
            Files.createDirectories(Objects.requireNonNull(target.getParent()));
            boolean known = file.hasSizeIn(partial.resolve(Checkpoints.FILES)) && checkedBefore
                    .checksumOf(partial.resolve(Checkpoints.FILES), file.name())
                    .equals(OptionalLong.of(file.checksum()));
            Path holder = known ? partial.resolve(Checkpoints.FILES) : find(file, nearby);
            if (holder == null) {
                missing.add(i);
            } else {
                Files.createLink(target, holder.resolve(file.name()));
                if (known) note(file);
            }
        }
        checked.saveIn(root);
        if (from != null) SOURCE_FILE.write(staged.resolve(SOURCE), CODEC.encode(from));
        Disk.sync(checkpoints.directory());

        // Interrupted copies would only take up room now. A damaged replica's files stay, since the peers' may turn out
        // to be damaged too.
        for (Path left : Disk.list(leftovers)) {
            if (left.getFileName().toString().startsWith(INTERRUPTED)) Disk.deleteTree(left);
        }
        return missing;
    }

    /** How much of a missing file an earlier attempt has written. */
    public long bytesOf(StoredFile file) {
        return arriving != null && arriving.file.equals(file) ? arriving.bytes : 0;
    }

    /** Adds to the file that is arriving. Syncing as it goes keeps it from stalling the logs that share the disk. */
    public void write(StoredFile file, long offset, List<byte[]> chunks) throws IOException {
        Invariant.check(offset == 0 || offset == bytesOf(file), "a file arrives in order", offset, bytesOf(file));
        arriving = null;
        if (offset == 0) Files.deleteIfExists(staged.resolve(ARRIVING));
        long at = offset;
        try (FileChannel out = FileChannel.open(staged.resolve(ARRIVING), StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
            for (byte[] chunk : chunks) {
                for (ByteBuffer bytes = ByteBuffer.wrap(chunk); bytes.hasRemaining();)
                    at += out.write(bytes, at);
            }
            out.force(true);
        }
        arriving = new Arriving(file, at);
    }

    /** Names the file that has arrived, which it never is if an fsync failed. */
    public void finish(StoredFile file) throws IOException {
        arriving = null;
        Files.move(staged.resolve(ARRIVING), root.resolve(file.name()));
    }

    /** Reads back a file that has arrived. */
    public boolean isWhole(StoredFile file) throws IOException {
        return file.isSoundIn(root);
    }

    /** Notes that some files have passed every check. */
    public void accept(List<StoredFile> files) throws IOException {
        for (StoredFile file : files)
            note(file);
        checked.saveIn(root);
    }

    public int acceptedFiles() {
        return accepted.size();
    }

    public boolean isAccepted(StoredFile file) {
        return accepted.contains(file);
    }

    /** Where the files that have arrived are. */
    public Path files() {
        return root;
    }

    /** Makes the copy the latest checkpoint. */
    public void commit(Manifest manifest) throws IOException {
        Invariant.check(accepted.containsAll(manifest.files()), "every copied file has been checked", accepted.size(),
                manifest.files().size());
        Files.deleteIfExists(staged.resolve(SOURCE));
        Files.deleteIfExists(staged.resolve(ARRIVING));
        checkpoints.commit(staged, manifest);
    }

    /** Deletes what has arrived. */
    public void abandon() throws IOException {
        Disk.deleteTree(staged);
    }

    /** Deletes whatever was kept for a copy. Call it only once the replica has loaded its state and caught up. */
    public void discard() throws IOException {
        abandon();
        Disk.deleteTree(leftovers);
    }

    private void note(StoredFile file) throws IOException {
        accepted.add(file);
        checked.add(root, file.name(), file.checksum());
    }

    private static @Nullable Path find(StoredFile file, List<Path> nearby) throws IOException {
        for (Path other : nearby) {
            try {
                if (file.isSoundIn(other)) return other;
            } catch (UnreadableFile e) {
                LOG.info("Copying {} afresh: {}", file.name(), e.getMessage());
            }
        }
        return null;
    }
}
