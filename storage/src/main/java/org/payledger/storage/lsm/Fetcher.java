package org.payledger.storage.lsm;

import java.io.IOException;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.DurableStore.Fetching;
import org.payledger.storage.RemoteFiles;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Stub;
import org.payledger.storage.lsm.work.Workers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a store's {@linkplain Stub remote} runs in the background, the newest first, and checks all of each before it takes its stub's
 * place. Requests read remote blocks through it too. They fail at once while the source does, so that they hold up no others.
 *
 * <p>It is no job of the upkeep, since closing the store must not wait for a source that hangs. Its steps come one at a time.
 */
final class Fetcher implements RemoteFiles {
    private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
    private static final int PIECE_BYTES = 2 * Disk.SYNC_BYTES;
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A file that has arrived damaged is left for twice as many pauses each time, up to two to this power. */
    private static final int MOST_DOUBLINGS = 10;

    private static final class Arrival {
        final RunInfo run;
        final Stub.Source source;
        @Nullable
        Path file;
        long bytes;
        int failures;
        int damagedTimes;
        int pausesLeft;
        @Nullable
        String problem;

        Arrival(RunInfo run, Stub.Source source) {
            this.run = run;
            this.source = source;
        }

        void discard() throws IOException {
            Path partial = file;
            file = null;
            bytes = 0;
            if (partial != null) Files.deleteIfExists(partial);
        }
    }

    private static final Comparator<Arrival> ORDER = Comparator.<Arrival>comparingInt(each -> each.failures)
            .thenComparingLong(each -> -each.run.newestMicros());

    private final StoreDirectory directory;
    private final RemoteFiles remote;
    private final Workers workers;
    private final Map<String, Arrival> arrivals = new TreeMap<>();
    private volatile @Nullable Fetching state;
    private volatile @Nullable IOException outage;
    private boolean isRunning;

    Fetcher(StoreDirectory directory, RemoteFiles remote, Workers workers) {
        this.directory = directory;
        this.remote = remote;
        this.workers = workers;
    }

    /** A store with no workers fetches nothing, since its caller would have to wait. */
    synchronized void start() {
        if (isRunning || workers.equals(Workers.INLINE) || !look()) return;
        isRunning = true;
        workers.repeat(this::step, () -> false);
    }

    /** Any thread may ask. */
    @Nullable
    Fetching state() {
        return state;
    }

    @Override
    public byte[] read(String location, String object, long offset, int length) throws IOException {
        IOException known = outage;
        if (known != null) throw known;
        try {
            return remote.read(location, object, offset, length);
        } catch (IOException e) {
            // Only a step ends an outage.
            if (state != null) outage = e;
            throw e;
        }
    }

    private long step() {
        synchronized (this) {
            isRunning = look();
            if (!isRunning) return Workers.DONE;
        }
        Arrival next = arrivals.values().stream().filter(each -> each.pausesLeft == 0).min(ORDER).orElse(null);
        if (next != null && advance(next)) return 0;
        if (next == null) outage = null;
        arrivals.values().forEach(each -> each.pausesLeft = Math.max(0, each.pausesLeft - 1));
        return PAUSE_NANOS;
    }

    /** Brings the list of arrivals up to date, and returns whether there are any. */
    private boolean look() {
        List<Run> runs = directory.remoteRuns();
        for (Run run : runs) {
            Stub stub = run.file.stub();
            if (stub != null) arrivals.computeIfAbsent(run.info.file(), _ -> new Arrival(run.info, stub.source));
        }
        Set<String> wanted = runs.stream().map(run -> run.info.file()).collect(Collectors.toSet());
        for (Arrival each : List.copyOf(arrivals.values())) {
            if (wanted.contains(each.run.file())) continue;
            arrivals.remove(each.run.file());
            try {
                each.discard();
            } catch (IOException e) {
                LOG.warn("Could not remove part of {}; the next start will: {}", each.run.file(), e.toString());
            }
        }
        String problem = arrivals.values().stream().map(each -> each.problem).filter(Objects::nonNull).findFirst()
                .orElse(null);
        state = arrivals.values().stream().findFirst().map(any -> new Fetching(any.source.location(), problem))
                .orElse(null);
        if (state == null) outage = null;
        return state != null;
    }

    /** Returns false if it is time for a pause. */
    private boolean advance(Arrival arrival) {
        try {
            if (arrival.bytes < arrival.run.fileBytes()) append(arrival, nextPiece(arrival));
            if (arrival.bytes == arrival.run.fileBytes()) finish(arrival);
            return true;
        } catch (CancellationException _) {
            return true;
        } catch (IOException | RuntimeException e) {
            arrival.failures++;
            report(arrival, arrival.source + " cannot be fetched: " + e.getMessage());
            return false;
        }
    }

    private byte[] nextPiece(Arrival arrival) throws IOException {
        int length = (int) Math.min(PIECE_BYTES, arrival.run.fileBytes() - arrival.bytes);
        try {
            byte[] piece = remote.read(arrival.source.location(), arrival.source.object(), arrival.bytes, length);
            outage = null;
            if (piece.length == length) return piece;
        } catch (IOException e) {
            outage = e;
            throw e;
        }
        throw new IOException("it is cut short");
    }

    /** After a failed write or fsync the page cache may show what the disk lacks, so the file is begun again. */
    private void append(Arrival arrival, byte[] piece) throws IOException {
        if (arrival.file == null) arrival.file = directory.beginArrival();
        try (FileChannel out = FileChannel.open(arrival.file, StandardOpenOption.WRITE)) {
            for (int from = 0; from < piece.length; from += Disk.SYNC_BYTES) {
                ByteBuffer part = ByteBuffer.wrap(piece, from, Math.min(Disk.SYNC_BYTES, piece.length - from));
                while (part.hasRemaining())
                    arrival.bytes += out.write(part, arrival.bytes);
                out.force(true);
            }
        } catch (IOException e) {
            arrival.discard();
            throw e;
        }
    }

    private void finish(Arrival arrival) throws IOException {
        Path file = Objects.requireNonNull(arrival.file);
        try {
            Run.verify(file, arrival.run);
            directory.arrived(arrival.run, file);
        } catch (DamagedStore _) {
            arrival.pausesLeft = 1 << Math.min(arrival.damagedTimes++, MOST_DOUBLINGS);
            report(arrival, arrival.source + " is damaged");
        } finally {
            arrival.discard();
        }
    }

    private static void report(Arrival arrival, String problem) {
        if (!problem.equals(arrival.problem)) LOG.error("{}. It will be tried again", problem);
        arrival.problem = problem;
    }
}
