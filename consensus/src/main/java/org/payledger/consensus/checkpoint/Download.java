package org.payledger.consensus.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;

/**
 * Copies a peer's checkpoint. A file is not sent if this node has an equal one: in its own checkpoint, in an
 * interrupted copy, or in what an earlier incarnation left. Every file is read back and checked.
 */
public final class Download {
    /** A checkpoint on a peer. Futures fail with an unchecked exception when the peer does not answer. */
    public interface Source {
        CompletableFuture<Manifest> manifest();

        CompletableFuture<byte[]> read(int file, long offset, int length);

        /** Tells the peer that a file arrived with the wrong checksum, so that it checks its own copy. */
        void suspect(int file);
    }

    public static final int CHUNK_BYTES = 512 << 10;
    private static final int CHUNKS_IN_FLIGHT = 8;
    /** Syncing as it goes keeps a large file from stalling the fsyncs of the logs that share the disk. */
    private static final long SYNC_EVERY_BYTES = 16 << 20;

    /** Leaves the sender most of its processor and disk for payments. Nodes of a group are taken to be alike. */
    private static final long BYTES_PER_SECOND = (64L << 20) * Math.min(8, Runtime.getRuntime().availableProcessors());

    private final Checkpoints checkpoints;
    private final Path leftovers;
    private final Path staged;
    /** The files of the staged copy that are synced and checked, so that a copy that starts again need not read them. */
    private Set<StoredFile> checked = new HashSet<>();
    private long nextChunkAtNanos = System.nanoTime();

    /** Prepares to copy into some checkpoints, given a directory of unwanted ones whose files may be reused. */
    public Download(Checkpoints checkpoints, Path leftovers) {
        this.checkpoints = checkpoints;
        this.leftovers = leftovers;
        staged = checkpoints.directory().resolve("incoming");
    }

    /** Copies the files, and returns their manifest. One thread at a time. */
    public Manifest fetch(Source source, BooleanSupplier wanted) throws IOException {
        Manifest manifest = source.manifest().join();
        Disk.createDirectories(leftovers);
        Path partial = Files.createTempDirectory(leftovers, "copy").resolve("partial");
        Set<StoredFile> inPartial = Files.exists(staged) ? checked : Set.of();
        if (Files.exists(staged)) Files.move(staged, partial);
        checked = new HashSet<>();
        Path root = Files.createDirectories(staged.resolve(Checkpoints.FILES));
        List<Integer> missing = new ArrayList<>();
        try (Checkpoints.Pin own = checkpoints.pin()) {
            List<Path> nearby = new ArrayList<>();
            if (own != null) nearby.add(own.files());
            for (Path left : Disk.list(leftovers))
                nearby.addAll(Checkpoints.filesUnder(left));
            for (int i = 0; i < manifest.files().size(); i++) {
                check(wanted);
                StoredFile file = manifest.files().get(i);
                Path target = root.resolve(file.name());
                Files.createDirectories(target.resolveSibling("."));
                Path holder = inPartial.contains(file) ? partial.resolve(Checkpoints.FILES) : find(file, nearby);
                if (holder == null) {
                    missing.add(i);
                } else {
                    Disk.sync(Files.createLink(target, holder.resolve(file.name())));
                    checked.add(file);
                }
            }
        }
        // What is of use has been linked, and the rest would only take the room that the copy needs.
        Disk.deleteTree(leftovers);
        for (int i : missing)
            copy(source, i, manifest.files().get(i), root, wanted);
        return manifest;
    }

    /** Makes what {@link #fetch} copied the latest checkpoint. */
    public void commit(Manifest manifest) throws IOException {
        checkpoints.commit(staged, manifest);
    }

    private static @Nullable Path find(StoredFile file, List<Path> nearby) throws IOException {
        for (Path other : nearby) {
            if (file.isSoundIn(other)) return other;
        }
        return null;
    }

    private void copy(Source source, int number, StoredFile file, Path root, BooleanSupplier wanted)
            throws IOException {
        try (FileChannel out = FileChannel.open(root.resolve(file.name()), StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE)) {
            Deque<CompletableFuture<byte[]>> chunks = new ArrayDeque<>();
            for (long asked = 0; asked < file.bytes() || !chunks.isEmpty();) {
                check(wanted);
                for (; asked < file.bytes() && chunks.size() < CHUNKS_IN_FLIGHT; asked += CHUNK_BYTES) {
                    int length = (int) Math.min(CHUNK_BYTES, file.bytes() - asked);
                    pace(length);
                    chunks.add(source.read(number, asked, length));
                }
                for (ByteBuffer chunk = ByteBuffer.wrap(chunks.remove().join()); chunk.hasRemaining();)
                    out.write(chunk);
                if (out.position() % SYNC_EVERY_BYTES == 0) out.force(false);
            }
            out.force(true);
        }
        if (!file.isSoundIn(root)) {
            source.suspect(number);
            throw new IllegalStateException(file.name() + " arrived with the wrong checksum");
        }
        checked.add(file);
    }

    private void pace(int bytes) {
        long wait = Math.max(0, nextChunkAtNanos - System.nanoTime());
        nextChunkAtNanos = System.nanoTime() + wait + TimeUnit.SECONDS.toNanos(bytes) / BYTES_PER_SECOND;
        LockSupport.parkNanos(wait);
    }

    private static void check(BooleanSupplier wanted) {
        if (!wanted.getAsBoolean()) throw new IllegalStateException("the copy is no longer wanted");
    }
}
