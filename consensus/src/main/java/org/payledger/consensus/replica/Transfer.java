package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.checkpoint.StoredFile;
import org.payledger.runtime.Loop;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;

/**
 * One attempt to fill a {@link Download} from a peer. Fetching, writing and checking overlap. Each file is checked once, against the
 * manifest and by the state machine, since rot that the sender has not noticed must not take the place of this replica's own files.
 */
final class Transfer {
    /** One of the last three methods is called once, when no worker is busy for the transfer. */
    interface Owner {
        String UNWANTED = "it is no longer wanted";

        boolean isWanted();

        /** There is room, and files are being fetched. */
        default void began() {}

        void succeeded();

        void failed(String why);

        /** The disk would need so many more bytes, and nothing has been fetched. */
        default void lacksRoom(long bytes) {
            failed(shortage(bytes));
        }

        static String shortage(long bytes) {
            return ReplicaStatus.LACKS_ROOM + ", by " + Math.ceilDiv(bytes, 1_000_000) + " MB";
        }
    }

    private record Chunk(int file, long offset, int length, CompletableFuture<byte[]> bytes) {}

    /** @param fetched false if it was here already, with the right checksum */
    private record Unchecked(int file, boolean fetched) {}

    /** Small files are checked and noted together, up to this size. */
    private static final long CHECK_BYTES = 64 << 20;
    private static final int MOST_CHUNKS = 128;
    /** How often a transfer looks whether the node's others have left it some of the {@link CopyBudget}. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Site site;
    private final Jobs jobs;
    private final StateMachine<?> machine;
    private final Download download;
    private final int source;
    private final Manifest manifest;
    private final Owner owner;
    private final TransferWindow window;
    private final ArrayDeque<Integer> missing = new ArrayDeque<>();
    private final ArrayDeque<Chunk> asked = new ArrayDeque<>();
    private final ArrayDeque<Unchecked> unchecked = new ArrayDeque<>();
    /** Where the next chunk of the first missing file begins. */
    private long offset;
    private long lackingBytes;
    private int missingIndexes;
    private boolean paused;
    private boolean writing;
    private boolean checking;
    private @Nullable String failure;
    private boolean ended;

    Transfer(Site site, Jobs jobs, StateMachine<?> machine, Download download, int source, Manifest manifest,
            Owner owner) {
        this.site = site;
        this.jobs = jobs;
        this.machine = machine;
        this.download = download;
        this.source = source;
        this.manifest = manifest;
        this.owner = owner;
        window = new TransferWindow(site.cores(), site.loop().nanoTime());
    }

    /** @param numbers what {@link Download#begin} has returned */
    void start(List<Integer> numbers) {
        Set<Integer> toFetch = new HashSet<>(numbers);
        IntStream.range(0, manifest.files().size()).boxed()
                .sorted(Comparator.comparing((Integer number) -> !isIndex(number))
                        .thenComparing(number -> download.bytesOf(file(number)) == 0))
                .forEach(number -> {
                    if (toFetch.contains(number)) missing.add(number);
                    else if (!download.isAccepted(file(number))) unchecked.add(new Unchecked(number, false));
                });
        missingIndexes = (int) missing.stream().filter(this::isIndex).count();
        // Only the first file can go on where it stopped, since all arrive under one name.
        if (!missing.isEmpty()) offset = download.bytesOf(file(missing.getFirst()));
        lackingBytes = missing.stream().mapToLong(number -> file(number).bytes()).sum() - offset;
        jobs.offload(Loop.Workers.BACKGROUND, site.options().logRoom()::freeBytes, freeBytes -> {
            long shortBytes = site.copies().reserve(site.group(), source, lackingBytes, freeBytes);
            if (shortBytes > 0) {
                owner.lacksRoom(shortBytes);
                return;
            }
            owner.began();
            advance();
        });
    }

    private void advance() {
        if (ended) return;
        if (failure == null && !owner.isWanted()) failure = Owner.UNWANTED;
        if (failure == null) {
            askMore();
            write();
            check();
        }
        if (writing || checking || (failure == null && !(missing.isEmpty() && asked.isEmpty()))) return;
        ended = true;
        site.copies().release(site.group());
        if (failure == null) owner.succeeded();
        else
            owner.failed(failure);
    }

    private void askMore() {
        while (!missing.isEmpty() && !paused && asked.size() < MOST_CHUNKS && window.hasRoom()) {
            long askedAt = site.loop().nanoTime();
            boolean mayAsk = site.copies().mayAsk(source);
            // Its own answers will wake it.
            if (!mayAsk && window.outstandingBytes() > 0) return;
            long waitNanos = mayAsk ? window.waitNanos(askedAt) : TURN_NANOS;
            if (waitNanos > 0) {
                paused = true;
                site.loop().schedule(waitNanos, () -> jobs.guard(() -> {
                    paused = false;
                    advance();
                }));
                return;
            }
            int number = missing.getFirst();
            int length = (int) Math.min(Checkpointer.CHUNK_BYTES, file(number).bytes() - offset);
            Chunk chunk = new Chunk(number, offset, length, ask(Request.Part.RANGE, number, offset, length));
            asked.add(chunk);
            window.asked(length, askedAt);
            noteUse();
            offset += length;
            if (isLast(chunk)) {
                missing.removeFirst();
                offset = 0;
            }
            chunk.bytes.whenComplete((_, problem) -> jobs.guard(() -> {
                if (problem == null) window.answered(site.loop().nanoTime() - askedAt);
                else if (failure == null) failure = String.valueOf(problem.getMessage());
                advance();
            }));
        }
    }

    private void noteUse() {
        site.copies().note(site.group(), source, window.outstandingBytes(), lackingBytes);
    }

    private void write() {
        if (writing) return;
        List<Chunk> chunks = new ArrayList<>();
        while (!asked.isEmpty() && asked.getFirst().bytes.state() == CompletableFuture.State.SUCCESS
                && chunks.size() < Disk.SYNC_BYTES / Checkpointer.CHUNK_BYTES
                && (chunks.isEmpty() || !isLast(chunks.getLast()))) {
            chunks.add(asked.removeFirst());
        }
        if (chunks.isEmpty()) return;

        int number = chunks.getFirst().file;
        boolean completes = isLast(chunks.getLast());
        writing = true;
        jobs.perform(Loop.Workers.BACKGROUND, () -> {
            download.write(file(number), chunks.getFirst().offset,
                    chunks.stream().map(chunk -> chunk.bytes.resultNow()).toList());
            if (completes) download.finish(file(number));
        }, () -> {
            writing = false;
            long bytes = chunks.stream().mapToLong(Chunk::length).sum();
            window.written(bytes, site.loop().nanoTime());
            lackingBytes -= bytes;
            noteUse();
            if (completes && isIndex(number)) {
                missingIndexes--;
                unchecked.addFirst(new Unchecked(number, true));
            } else if (completes) {
                unchecked.add(new Unchecked(number, true));
            }
            advance();
        });
    }

    private void check() {
        if (checking || unchecked.isEmpty() || missingIndexes > 0) return;
        List<Unchecked> files = new ArrayList<>();
        for (long bytes = 0; !unchecked.isEmpty() && bytes < CHECK_BYTES; bytes += file(files.getLast().file).bytes())
            files.add(unchecked.removeFirst());

        checking = true;
        jobs.offload(Loop.Workers.BACKGROUND, () -> firstBad(files), bad -> {
            if (bad.isEmpty()) {
                checking = false;
                advance();
                return;
            }
            failure = file(bad.getAsInt()).name() + " is damaged, or arrived with the wrong checksum";
            ask(Request.Part.SUSPECT, bad.getAsInt(), 0, 0).whenComplete((_, _) -> jobs.guard(() -> {
                checking = false;
                advance();
            }));
        });
    }

    /** It blocks. */
    private OptionalInt firstBad(List<Unchecked> files) throws IOException {
        for (Unchecked each : files) {
            StoredFile file = file(each.file);
            if ((each.fetched && !download.isWhole(file))
                    || !Checkpointer.isAcceptedBy(machine, download.files(), file)) {
                return OptionalInt.of(each.file);
            }
        }
        download.accept(files.stream().map(each -> file(each.file)).toList());
        return OptionalInt.empty();
    }

    private StoredFile file(int number) {
        return manifest.files().get(number);
    }

    /** The store checks its other files by this one, so it comes first. */
    private boolean isIndex(int number) {
        return CheckpointFiles.isManifest(file(number).name());
    }

    private boolean isLast(Chunk chunk) {
        return chunk.offset + chunk.length == file(chunk.file).bytes();
    }

    private CompletableFuture<byte[]> ask(Request.Part part, int file, long from, int length) {
        return site.ask(source, new Request.OfCheckpoint(manifest.index(), part, file, from, length));
    }
}
