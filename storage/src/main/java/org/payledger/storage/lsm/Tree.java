package org.payledger.storage.lsm;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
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

    final Shape shape;
    private final StoreDirectory directory;
    private final Workers workers;
    private final Consumer<Throwable> onFailure;
    private volatile Layers layers;
    private volatile boolean stopped;
    private volatile boolean backlogged;
    private Retention retention = Retention.UNKNOWN;
    private @Nullable CompletableFuture<Void> merge;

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

    private void considerMerge() {
        Span span = MergePolicy.choose(shape, layers.infos(), retention);
        backlogged = span.size() > BACKLOG_FAN_INS * shape.use().fanIn;
        if (merge == null && !stopped && span.size() > 0) {
            merge = CompletableFuture.runAsync(this::mergeOnce, workers.merger());
        }
    }

    private void mergeOnce() {
        boolean merged = false;
        try {
            List<Run> inputs;
            boolean oldest;
            synchronized (this) {
                Span span = MergePolicy.choose(shape, layers.infos(), retention);
                inputs = List.of(layers.runs).subList(span.from(), span.to());
                oldest = span.to() == layers.runs.length;
                inputs.forEach(Run::retain);
            }
            try {
                if (!inputs.isEmpty()) merge(inputs, oldest);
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
            merge = null;
            if (merged) considerMerge();
        }
    }

    private void merge(List<Run> inputs, boolean oldest) throws IOException {
        long rows = inputs.stream().mapToLong(run -> run.info.rows()).sum();
        long newestMicros = inputs.stream().mapToLong(run -> run.info.newestMicros()).max().orElseThrow();
        Run output = shape.use() == Shape.Use.LOG
                ? concatenate(inputs.reversed(), rows, newestMicros)
                : write(new MergingCursor(inputs.stream().map(run -> run.cursor(Bytes.NONE)).toList()), rows,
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
        return merge == null;
    }

    /** Abandons any merge, and lets go of the layers. No flush may be running. */
    void close() {
        CompletableFuture<Void> running;
        synchronized (this) {
            stopped = true;
            running = merge;
        }
        if (running != null) running.join();
        layers.release();
    }
}
