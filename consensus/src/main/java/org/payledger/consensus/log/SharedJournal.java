package org.payledger.consensus.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.payledger.storage.files.Disk;

/**
 * A trial of one fsync for all the logs of a node. A batch is written to its own log unsynced, and copied to one
 * journal, which the first thread to arrive syncs for all that wait. A journal that is full is deleted in the
 * background once the logs that it covers are synced. A start replays what is left.
 */
public final class SharedJournal implements Device {
    private static final int JOURNAL_BYTES = 32 << 20;

    private record Write(Path path, ByteBuffer bytes, long offset, CompletableFuture<Boolean> turn) {}

    private final Path logs;
    private final Path directory;
    private final Batch batch = new Batch();
    private List<Write> waiting = new ArrayList<>();
    private boolean syncing;
    private Set<Path> unsynced = new HashSet<>();
    private Segment journal;
    private CompletableFuture<Segment> next;

    public SharedJournal(Path logs) {
        this.logs = logs;
        directory = logs.resolve("journal");
        try {
            Disk.createDirectories(directory);
            for (Path file : Disk.list(directory))
                replay(file);
            journal = prepare(1);
            next = CompletableFuture.completedFuture(prepare(2));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void persist(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
        REAL.persist(file, bytes, offset);
    }

    @Override
    public void persist(Path path, FileChannel file, ByteBuffer bytes, long offset) throws IOException {
        var write = new Write(path, bytes.slice(), offset, new CompletableFuture<>());
        for (long at = offset; bytes.hasRemaining();)
            at += file.write(bytes, at);
        synchronized (this) {
            waiting.add(write);
            if (!syncing) write.turn().complete(true);
            syncing = true;
        }
        try {
            if (write.turn().join()) syncAll();
        } catch (CompletionException e) {
            throw new IOException(e.getCause());
        }
    }

    private void syncAll() throws IOException {
        List<Write> writes;
        synchronized (this) {
            writes = waiting;
            waiting = new ArrayList<>();
        }
        try {
            if (journal.end >= JOURNAL_BYTES) roll();
            batch.begin(journal.number, journal.end);
            for (Write write : writes) {
                byte[] name = logs.relativize(write.path()).toString().getBytes(StandardCharsets.UTF_8);
                batch.add(new Entry.Data(0, 0, ByteBuffer.wrap(name)));
                batch.add(new Entry.Data(0, write.offset(), write.bytes()));
                unsynced.add(write.path());
            }
            ByteBuffer bytes = batch.finish(0, 0);
            int length = bytes.remaining();
            REAL.persist(journal.channel, bytes, journal.end);
            journal.end += length;
            writes.forEach(write -> write.turn().complete(false));
        } catch (IOException | RuntimeException e) {
            writes.forEach(write -> write.turn().completeExceptionally(e));
            throw e;
        } finally {
            synchronized (this) {
                syncing = !waiting.isEmpty();
                if (syncing) waiting.getFirst().turn().complete(true);
            }
        }
    }

    private void roll() {
        Segment full = journal;
        Set<Path> covered = unsynced;
        journal = next.join();
        unsynced = new HashSet<>();
        next = CompletableFuture.supplyAsync(() -> {
            try {
                for (Path log : covered)
                    syncIfPresent(log);
                full.close();
                Files.move(full.path, Segment.path(directory, full.number + 2));
                Disk.sync(directory);
                return new Segment(directory, full.number + 2);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Segment prepare(long number) throws IOException {
        Segment segment = new Segment(directory, number);
        REAL.persist(segment.channel, ByteBuffer.allocate(JOURNAL_BYTES), 0);
        Disk.sync(directory);
        return segment;
    }

    private void replay(Path file) throws IOException {
        try (Segment old = new Segment(directory, Segment.number(file))) {
            ByteBuffer bytes = old.read(0, old.allocated);
            for (int at = 0; at < bytes.limit() && Batch.body(bytes, at, old.number, at) != null;) {
                at += Batch.HEADER_BYTES;
                for (ByteBuffer name; (name = Batch.body(bytes, at, old.number, at)) != null && name.get(0) == 0
                        && name.remaining() > 1 + 2 * Long.BYTES;) {
                    at += Batch.FRAME_BYTES + name.remaining();
                    ByteBuffer data = Batch.body(bytes, at, old.number, at);
                    if (data == null) break;
                    at += Batch.FRAME_BYTES + data.remaining();
                    rewrite(logs.resolve(StandardCharsets.UTF_8.decode(name.position(1 + 2 * Long.BYTES)).toString()),
                            data.getLong(1 + Long.BYTES), data.position(1 + 2 * Long.BYTES));
                }
                at = Batch.roundUp(at);
            }
        }
        Files.delete(file);
    }

    private static void rewrite(Path log, long offset, ByteBuffer bytes) throws IOException {
        if (!Files.exists(log)) return;
        try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
            REAL.persist(file, bytes, offset);
        }
    }

    private static void syncIfPresent(Path log) throws IOException {
        try {
            Disk.sync(log);
        } catch (NoSuchFileException _) {
            // A checkpoint has replaced it.
        }
    }
}
