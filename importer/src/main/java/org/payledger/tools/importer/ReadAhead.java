package org.payledger.tools.importer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.SlotMap;

/** Reads a file and parses its next few blocks, each on a thread of its own, while the shards apply the one before. */
final class ReadAhead implements AutoCloseable {
    /** A block that has been parsed takes some 20 MB. */
    private static final int BLOCKS = Math.clamp(
            Math.min(Runtime.getRuntime().maxMemory() >> 27, Runtime.getRuntime().availableProcessors() / 2), 1, 8);

    record Parsed(List<Batch> batches, int bytes) {}

    private final BlockingQueue<CompletableFuture<Optional<Parsed>>> queue = new ArrayBlockingQueue<>(BLOCKS);
    private final ExecutorService threads = Executors
            .newCachedThreadPool(Thread.ofPlatform().daemon().name("import-read-", 0).factory());
    private volatile boolean isClosed;

    ReadAhead(Export.Reader reader, SlotMap slots, Ids ids) {
        threads.execute(() -> {
            try {
                for (Export.Block next; !isClosed && (next = reader.next()) != null;) {
                    Export.Block block = next;
                    var parser = new LineParser(slots, ids, NewCluster.nowMicros());
                    hand(CompletableFuture.supplyAsync(
                            () -> Optional.of(
                                    new Parsed(parser.parse(block.bytes(), block.firstLine()), block.bytes().length)),
                            threads));
                }
                hand(CompletableFuture.completedFuture(Optional.empty()));
            } catch (IOException | RuntimeException | Error e) {
                hand(CompletableFuture.failedFuture(e));
            }
        });
    }

    /** Empty once the whole file has been read. A failure to read it is an {@link Unreadable}. */
    Optional<Parsed> next() throws InterruptedException {
        try {
            return queue.take().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException failure) throw new Unreadable(failure);
            throw e.getCause() instanceof BadLine bad ? bad : e;
        }
    }

    /** Unlike a failure of the work directory, this may pass. */
    static final class Unreadable extends UncheckedIOException {
        Unreadable(IOException cause) {
            super(cause);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        threads.close();
    }

    private void hand(CompletableFuture<Optional<Parsed>> block) {
        try {
            for (boolean taken = false; !taken && !isClosed;)
                taken = queue.offer(block, Importer.POLL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
