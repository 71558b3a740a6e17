package org.payledger.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;

/** A state machine that lists its entries. Its checkpoints are files of a fixed number of lines, so most recur. */
final class Diary implements StateMachine<CompletableFuture<Boolean>> {
    static final int LINES_PER_FILE = 10;

    /** Makes the next entry throw, once. */
    volatile boolean failNext;
    private final List<String> lines = new ArrayList<>();

    synchronized List<String> lines() {
        return List.copyOf(lines);
    }

    @Override
    public synchronized void restore(@Nullable Path checkpoint) throws IOException {
        lines.clear();
        if (checkpoint == null) return;
        for (Path file : Disk.list(checkpoint))
            lines.addAll(Files.readAllLines(file));
    }

    @Override
    public synchronized void apply(long index, ByteBuffer entry, @Nullable CompletableFuture<Boolean> applied) {
        lines.add(StandardCharsets.UTF_8.decode(entry).toString());
        if (failNext) {
            failNext = false;
            if (applied != null) abandon(applied);
            throw new IllegalStateException("a planted failure");
        }
        if (applied != null && !applied.complete(true)) throw new IllegalStateException("an attachment came twice");
    }

    @Override
    public CompletableFuture<?> checkpoint(Path directory) {
        List<String> captured = lines();
        return CompletableFuture.runAsync(() -> {
            try {
                for (int from = 0; from < captured.size(); from += LINES_PER_FILE) {
                    Files.write(directory.resolve("lines-" + (1_000_000 + from)),
                            captured.subList(from, Math.min(captured.size(), from + LINES_PER_FILE)));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public void abandon(CompletableFuture<Boolean> applied) {
        applied.complete(false);
    }

    @Override
    public void changed(ReplicaStatus status) {}
}
