package org.payledger.storage.lsm;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.MergePolicy.Span;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One table's {@link Layers}, and the background work that changes them. Thread-safe; no lock is held during I/O. */
final class Tree {
    private static final Logger LOG = LoggerFactory.getLogger(Tree.class);
    /** This many times the fan-in of runs waiting to be merged means that merges are losing the race. */
    private static final int BACKLOG_FAN_INS = 12;
    private static final int MAX_MERGES = 4;

    final Shape shape;
    private final StoreDirectory directory;
    private final Workers workers;
    private final Consumer<Throwable> onFailure;
    private volatile Layers layers;
    private volatile boolean stopped;
    private volatile boolean backlogged;
    private final AtomicLong flushedRows = new AtomicLong();
    private Retention retention = Retention.UNKNOWN;
    /** The merges that are running, by their inputs. */
    private final Map<List<Run>, CompletableFuture<Void>> merges = new HashMap<>();

    Tree(Shape shape, List<Run> runs, StoreDirectory directory, Workers workers, Consumer<Throwable> onFailure) {
        this.shape = shape;
        this.directory = directory;
        this.workers = workers;
        this.onFailure = onFailure;
        layers = new Layers(List.of(), null, runs, workers.cleaner());
    }

    /** The caller releases them. */
    synchronized Layers acquire() {
        layers.retain();
        return layers;
    }

    /** Not retained, so good only for comparing and for the runs' descriptions. */
    Layers peek() {
        return layers;
    }

    boolean backlogged() {
        return backlogged;
    }

    synchronized void freeze(Memtable memtable) {
        List<Memtable> frozen = new ArrayList<>(layers.frozen);
        frozen.addFirst(memtable);
        publish(frozen, layers.cache, List.of(layers.runs));
    }

    /** Writes out the oldest frozen memtable. Flushes and expiry come one at a time, and only they drop memtables. */
    void flush(long newestMicros, ChunkPool pool, long maxCacheBytes) throws IOException {
        Layers before = layers;
        Memtable memtable = before.frozen.getLast();
        Run run = write(new MemtableCursor(memtable, memtable.mark(), Bytes.NONE, true), memtable.keys(), newestMicros,
                before.runs.length == 0);
        flushedRows.addAndGet(memtable.keys());
        Memtable cache = null;
        if (shape.cachesFlushed()) {
            long rows = before.infos().stream().mapToLong(RunInfo::rows).max().orElse(0);
            Memtable old = shape.use() == Shape.Use.REWRITTEN ? before.cache : null;
            cache = RowCache.after(memtable, old, rows, pool, maxCacheBytes);
        }
        synchronized (this) {
            List<Run> runs = new ArrayList<>(List.of(layers.runs));
            if (run != null) runs.addFirst(run);
            publish(layers.frozen.subList(0, layers.frozen.size() - 1), cache, runs);
            considerMerge();
        }
        if (run != null) run.release();
        if (cache != null) cache.release();
    }

    /** Drops the runs that hold only expired rows. */
    synchronized void expire(Retention latest) {
        retention = latest;
        int kept = layers.runs.length;
        while (shape.expires() && kept > 0
                && layers.runs[kept - 1].info.newestMicros() < latest.expiredBeforeMicros()) {
            kept--;
        }
        if (kept < layers.runs.length) publish(layers.frozen, null, List.of(layers.runs).subList(0, kept));
        considerMerge();
    }

    private void publish(List<Memtable> frozen, @Nullable Memtable cache, List<Run> runs) {
        Layers old = layers;
        layers = new Layers(frozen, cache, runs, workers.cleaner());
        old.release();
    }

    /** Looks at each stretch of runs between running merges, so that small runs do not pile up behind a long one. */
    private void considerMerge() {
        List<Run> runs = List.of(layers.runs);
        boolean behind = false;
        for (int from = 0, to = 0; from < runs.size(); from = ++to) {
            while (to < runs.size() && !isMerging(runs.get(to)))
                to++;
            if (to == from) continue;
            Span span = MergePolicy.choose(shape, layers.infos().subList(from, to), retention);
            behind |= span.size() > BACKLOG_FAN_INS * shape.use().fanIn;
            if (merges.size() == MAX_MERGES || stopped || span.size() == 0) continue;
            List<Run> inputs = runs.subList(from + span.from(), from + span.to());
            boolean oldest = from + span.to() == runs.size();
            inputs.forEach(Run::retain);
            merges.put(inputs, CompletableFuture.runAsync(() -> mergeOnce(inputs, oldest), workers.merger()));
        }
        backlogged = behind;
    }

    private boolean isMerging(Run run) {
        return merges.keySet().stream().anyMatch(inputs -> inputs.contains(run));
    }

    private void mergeOnce(List<Run> inputs, boolean oldest) {
        boolean merged = false;
        try {
            try {
                merge(inputs, oldest);
            } finally {
                inputs.forEach(Run::release);
            }
            merged = true;
        } catch (CancellationException _) {
            LOG.debug("Stopped merging {} in {}", shape.name(), directory);
        } catch (IOException e) {
            // A merge needs room for its whole output, so it is the first to meet a full disk. Nothing is lost.
            LOG.warn("Could not merge {} in {}, and will try again: {}", shape.name(), directory, e.toString());
        } catch (RuntimeException | Error e) {
            onFailure.accept(e);
        }
        synchronized (this) {
            merges.remove(inputs);
            if (merged) considerMerge();
        }
    }

    private void merge(List<Run> inputs, boolean oldest) throws IOException {
        long rows = inputs.stream().mapToLong(run -> run.info.rows()).sum();
        long newestMicros = inputs.stream().mapToLong(run -> run.info.newestMicros()).max().orElseThrow();
        Run output = shape.use() == Shape.Use.LOG
                ? concatenate(inputs.reversed(), rows, newestMicros)
                : write(new PacedCursor(new MergingCursor(inputs.stream().map(run -> run.cursor(Bytes.NONE)).toList()),
                        flushedRows::get), rows,
                        newestMicros, oldest);
        synchronized (this) {
            List<Run> runs = new ArrayList<>(List.of(layers.runs));
            // The inputs are missing only if they expired meanwhile.
            int from = Collections.indexOfSubList(runs, inputs);
            if (from >= 0) {
                runs.subList(from, from + inputs.size()).clear();
                if (output != null) runs.add(from, output);
                publish(layers.frozen, layers.cache, runs);
            }
        }
        if (output != null) output.release();
    }

    private @Nullable Run write(Cursor rows, long maxRows, long newestMicros, boolean oldest) throws IOException {
        return directory.create(shape, maxRows, writer -> {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                if (stopped) throw new CancellationException();
                if (!(oldest && row.deleted())) writer.add(row);
            }
            return writer.finish(newestMicros);
        });
    }

    private @Nullable Run concatenate(List<Run> oldestFirst, long rows, long newestMicros) throws IOException {
        return directory.create(shape, rows, writer -> {
            for (Run run : oldestFirst) {
                if (stopped) throw new CancellationException();
                writer.append(run);
            }
            return writer.finish(newestMicros);
        });
    }

    /** Whether no merge is running or due. */
    synchronized boolean settled() {
        return merges.isEmpty();
    }

    /** Abandons its merges, and lets go of the layers. No flush may be running. */
    void close() {
        List<CompletableFuture<Void>> running;
        synchronized (this) {
            stopped = true;
            running = List.copyOf(merges.values());
        }
        running.forEach(CompletableFuture::join);
        layers.release();
    }
}
