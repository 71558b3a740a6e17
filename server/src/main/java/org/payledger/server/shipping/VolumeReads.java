package org.payledger.server.shipping;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.calls.VolumePort;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.runtime.Loop;
import org.payledger.server.objects.BadObject;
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
    /** Positions within so many of each other most likely share a block or two, and so a worker. */
    private static final int NEAR_POSITIONS = 512;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final class Read extends CompletableFuture<List<Subject>> {
        final Volume volume;
        final List<Long> positions;
        boolean begun;

        Read(Volume volume, List<Long> positions) {
            this.volume = volume;
            this.positions = positions;
        }

        List<Subject> run() throws IOException {
            VolumeReader reader = volumes.reader(volume);
            List<Subject> found = new ArrayList<>();
            for (long position : positions)
                found.add(reader.read(position));
            return found;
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
    public CompletableFuture<List<Subject>> read(Volume volume, List<Long> positions) {
        if (overdue >= MOST_OVERDUE) return CompletableFuture.failedFuture(silence());
        if (waiting.size() >= MOST_WAITING)
            return CompletableFuture.failedFuture(new Unavailable("too many requests wait for the archive", true));
        Map<Long, List<Long>> near = positions.stream().sorted()
                .collect(Collectors.groupingBy(position -> position / NEAR_POSITIONS, TreeMap::new,
                        Collectors.toList()));
        return Futures.all(List.copyOf(near.values()), some -> enqueue(new Read(volume, some))).thenApply(lists -> {
            Map<Long, Subject> found = lists.stream().flatMap(List::stream)
                    .collect(Collectors.toMap(Subject::position, each -> each));
            return positions.stream().map(position -> Objects.requireNonNull(found.get(position))).toList();
        });
    }

    private CompletableFuture<List<Subject>> enqueue(Read read) {
        Loop.Timer timer = loop.schedule(TIMEOUT_NANOS, () -> {
            if (read.begun) overdue++;
            read.completeExceptionally(silence());
        });
        waiting.add(read);
        resume();
        return read.whenComplete((_, _) -> timer.cancel());
    }

    private void resume() {
        while (workers < MOST_WORKERS && !waiting.isEmpty()) {
            Read read = waiting.remove();
            if (read.isDone()) continue;
            read.begun = true;
            workers++;
            loop.offload(Loop.Workers.URGENT, read::run).whenComplete((found, failure) -> {
                workers--;
                if (read.isDone()) overdue--;
                if (failure instanceof BadObject bad) volumes.met(bad, loop.nanoTime());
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
