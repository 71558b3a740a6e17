package org.payledger.server.shipping;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.calls.VolumePort;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.runtime.Loop;

import org.payledger.server.volumes.VolumeReader;

/**
 * A gateway's reads of the archive, on a bounded number of workers. An archive that hangs holds up only the requests that need
 * it, and soon has them refused at once. It belongs to the gateway's loop.
 */
final class VolumeReads implements VolumePort {
    private static final int MOST_WORKERS = 64;
    private static final int MOST_WAITING = 16_384;
    /** Once so many workers are overdue, nothing more is asked of the archive until one returns. */
    private static final int MOST_OVERDUE = 16;

    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final class Read extends CompletableFuture<List<Subject>> {
        final List<Volume> sources;
        final Function<LongFunction<Subject>, List<Subject>> reads;
        private @Nullable Volume source;
        private @Nullable VolumeReader reader;

        Read(List<Volume> sources, Function<LongFunction<Subject>, List<Subject>> reads) {
            this.sources = sources;
            this.reads = reads;
        }

        List<Subject> run() {
            return reads.apply(position -> {
                if (source == null || reader == null || !source.era().covers(position)) {
                    source = sourceOf(position);
                    reader = volumes.reader(source);
                }
                try {
                    return volumes.read(reader, source, position);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }

        private Volume sourceOf(long position) {
            return sources.stream().filter(volume -> volume.era().covers(position)).findFirst().orElseThrow();
        }
    }

    private final Loop loop;
    private final Volumes volumes;
    private final Queue<Read> waiting = new ArrayDeque<>();
    private int workers;
    private int overdue;

    VolumeReads(Loop loop, Volumes volumes) {
        this.loop = loop;
        this.volumes = volumes;
    }

    @Override
    public CompletableFuture<List<Subject>> read(List<Volume> sources,
            Function<LongFunction<Subject>, List<Subject>> reads) {
        if (overdue >= MOST_OVERDUE) return CompletableFuture.failedFuture(silence());
        if (waiting.size() >= MOST_WAITING)
            return CompletableFuture.failedFuture(new Unavailable("too many requests wait for the archive", true));
        var read = new Read(sources, reads);
        waiting.add(read);
        resume();
        return read;
    }

    /** A read's time runs from its start, so a queue behind an archive that answers is not taken for silence. */
    private void giveUp(Read read) {
        overdue++;
        read.completeExceptionally(silence());
        while (overdue >= MOST_OVERDUE && !waiting.isEmpty())
            waiting.remove().completeExceptionally(silence());
    }

    private void resume() {
        while (workers < MOST_WORKERS && !waiting.isEmpty()) {
            Read read = waiting.remove();
            Loop.Timer timer = loop.schedule(TIMEOUT_NANOS, () -> giveUp(read));
            workers++;
            loop.offload(Loop.Workers.URGENT, read::run).whenComplete((found, failure) -> {
                workers--;
                timer.cancel();
                if (read.isDone()) overdue--;
                if (failure == null) read.complete(found);
                else
                    read.completeExceptionally(
                            Unavailable.ofArchive("that cannot be read: " + Destination.reasonOf(failure)));
                resume();
            });
        }
    }

    private static Unavailable silence() {
        return Unavailable.ofArchive("the archive does not answer");
    }
}
