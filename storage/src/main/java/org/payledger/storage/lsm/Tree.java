package org.payledger.storage.lsm;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.memtable.Changes;
import org.payledger.storage.lsm.memtable.ChunkPool;
import org.payledger.storage.lsm.memtable.Memtable;
import org.payledger.storage.lsm.run.IndexMemory;
import org.payledger.storage.lsm.run.MergePolicy;
import org.payledger.storage.lsm.run.MergePolicy.Span;
import org.payledger.storage.lsm.run.Probe;
import org.payledger.storage.lsm.run.Retention;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.summary.Summary;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Upkeep;
import org.payledger.storage.lsm.work.Workers;

/** One table's {@link Layers}, which background work changes. Thread-safe; no lock is held during I/O. */
final class Tree {
    /** This many times the fan-in of runs waiting to be merged means that merges are losing the race. */
    private static final int BACKLOG_FAN_INS = 12;
    private static final int MAX_MERGES = 4;
    private static final int MAX_CACHED = 16;
    /** Its entries, its index and its list take a chunk each. */
    private static final int LEAST_MEMTABLE_BYTES = 3 * ChunkPool.SMALL_BYTES;

    final Shape shape;
    final Probe.Placing placing;
    final StoreDirectory directory;
    final LsmStorage storage;
    final FaultCount integrity;
    /** Only for the writer's thread. */
    final DeletedRanges deleted = new DeletedRanges();
    /** Whether its active memtable is, or is about to be. */
    volatile boolean resident;
    /** Set while it is being loaded into memory. */
    volatile @Nullable TableLoad load;

    private final Executor cleaner;
    private final Upkeep upkeep;
    private final List<Merge> merges = new ArrayList<>();
    /** The inputs of merges and seals that met damage. The runs around them are merged without them. */
    private final Set<RunInfo> unmergeable = new HashSet<>();
    private volatile @Nullable RuntimeException mergeFailure;
    private volatile Layers layers;
    private volatile boolean backlogged;
    private @Nullable Seal seal;
    private long frozenRows;
    private volatile long arrivedRows;
    private Retention retention = Retention.UNKNOWN;
    /** Lower keys have been evicted. */
    private byte[] firstKey = Bytes.NONE;

    /** @param summaries all that were found for it. Those that it has no use for are deleted. */
    Tree(Shape shape, LsmStorage storage, List<Run> runs, List<SummaryFile> summaries, StoreDirectory directory,
            Workers workers, Upkeep upkeep, FaultCount integrity) {
        this.integrity = integrity;
        this.shape = shape;
        this.storage = storage;
        this.directory = directory;
        this.upkeep = upkeep;
        placing = Probe.Placing.of(shape, storage.secret);
        cleaner = workers::once;
        layers = new Layers(List.of(), List.of(), runs, Summary.of(summaries, runs), cleaner);
        dropUnused(summaries);
        claimMemory();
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

    synchronized void freeze(Changes changes) {
        frozenRows += changes.count();
        countActive(0);
        Layers old = layers;
        layers = old.under(changes);
        old.release();
    }

    /** Only the writer may call it, with the rows that it has changed since it last froze any. */
    void countActive(int rows) {
        arrivedRows = frozenRows + rows;
    }

    /** About how many rows have been written that need a flush, or have had one. */
    long arrivedRows() {
        return arrivedRows;
    }

    /** Puts a run, if it had any rows, in place of the oldest frozen changes. */
    void flushed(@Nullable Run run, Flush.Kind kind) {
        TableLoad loading = load;
        if (loading != null && run != null) loading.follow(run);
        synchronized (this) {
            Changes oldest = layers.frozen.getLast();
            List<Run> runs = new ArrayList<>(kind == Flush.Kind.WHOLE ? List.of() : List.of(layers.runs));
            if (run != null) runs.addFirst(run);
            publish(layers.frozen.subList(0, layers.frozen.size() - 1),
                    kind == Flush.Kind.CACHED ? cachedWith(oldest.memtable()) : List.of(), runs);
        }
        startMerges();
    }

    /** A busy journal fills a memtable in a second or two, so it keeps several. A look-up passes over those by their ranges. */
    private List<Memtable> cachedWith(Memtable newest) {
        List<Memtable> kept = new ArrayList<>(List.of(newest));
        long room = shape.use() == Shape.Use.LOG ? storage.maxCacheBytes(shape) - newest.frozenBytes : 0;
        for (Memtable older : layers.cached) {
            room -= Math.max(older.frozenBytes, LEAST_MEMTABLE_BYTES);
            if (room <= 0 || kept.size() == MAX_CACHED) break;
            kept.add(older);
        }
        return kept;
    }

    /** Drops the runs that hold only expired rows. */
    void expire(Retention latest) {
        synchronized (this) {
            retention = latest;
            int kept = layers.runs.length;
            while (shape.expires() && kept > 0
                    && layers.runs[kept - 1].info.newestMicros() < latest.expiredBeforeMicros()) {
                kept--;
            }
            if (kept < layers.runs.length) publish(layers.frozen, List.of(), List.of(layers.runs).subList(0, kept));
        }
        startMerges();
    }

    /** Drops the runs that hold only lower keys. Merges leave such keys out from now on. */
    void evict(byte[] first) {
        if (first.length == 0) return;
        synchronized (this) {
            firstKey = first;
            List<Run> kept = Stream.of(layers.runs).filter(run -> run.info.highestPrefix() >= firstPrefix()).toList();
            if (kept.size() < layers.runs.length) publish(layers.frozen, layers.cached, kept);
        }
        startMerges();
    }

    private long firstPrefix() {
        return Bytes.prefix(firstKey, 0, firstKey.length);
    }

    /** Such a run is worth writing again. A segment of the journal stays whole, and soon goes whole. */
    private boolean isMostlyEvicted(RunInfo run) {
        return shape.use() != Shape.Use.LOG
                && firstPrefix() > (run.lowestPrefix() >> 1) + (run.highestPrefix() >> 1) + 1;
    }

    /** Puts a merge's output, if it had any rows, in place of its inputs. */
    synchronized void replace(List<Run> inputs, @Nullable Run output) {
        List<Run> runs = new ArrayList<>(List.of(layers.runs));
        // The inputs are missing only if they expired or were evicted meanwhile, or a flush wrote the whole table.
        int from = Collections.indexOfSubList(runs, inputs);
        if (from < 0) return;
        runs.subList(from, from + inputs.size()).clear();
        if (output != null) runs.add(from, output);
        publish(layers.frozen, layers.cached, runs);
    }

    /** After a merge that failed, the next flush or expiry tries again. */
    void ended(Merge merge, @Nullable RuntimeException failure) {
        synchronized (this) {
            merges.remove(merge);
            if (failure instanceof DamagedStore) merge.inputs.forEach(run -> unmergeable.add(run.info));
            if (!(mergeFailure instanceof DamagedStore)) mergeFailure = failure;
        }
        if (failure == null) startMerges();
    }

    /** It is reported as a merge's failure is, so that the replica is repaired though no request meets it. */
    synchronized void failedToLoad(RuntimeException failure) {
        mergeFailure = failure;
    }

    /** The damage that any merge has met, or else why the last one failed, if it did. */
    @Nullable
    RuntimeException mergeFailure() {
        return mergeFailure;
    }

    /** Puts a file in place of what the summary had for its prints. */
    void summarized(SummaryFile file) {
        synchronized (this) {
            publish(layers.frozen, layers.cached, List.of(layers.runs), layers.summary.with(file));
            dropUnused(List.of(file));
        }
        claimMemory();
        storage.indexes.choose();
        file.load(directory.readers);
    }

    private synchronized void sealEnded(Seal ended, @Nullable RuntimeException failure) {
        seal = null;
        if (failure instanceof DamagedStore && ended.entries.damaged != null)
            unmergeable.add(ended.entries.damaged.info);
        if (!(mergeFailure instanceof DamagedStore)) mergeFailure = failure;
    }

    /** Whether new keys wait for the filter of a run that is not sealed, or whose summary has been condemned. */
    boolean pagesFilters() {
        Layers now = layers;
        return shape.use() == Shape.Use.RANDOM && IntStream.range(0, now.runs.length).anyMatch(
                run -> !now.runs[run].filterRegion.isHeld()
                        && !now.summary.slices.stream().allMatch(slice -> slice.answersFor(run)));
    }

    /** Seals runs on the caller's thread, for as long as that spares new keys some paged filters. No other work may have begun. */
    void sealWhatDoesNotFit() {
        while (pagesFilters()) {
            Seal next;
            synchronized (this) {
                next = planSeal(newSealPolicy(), this::sealEnded);
            }
            if (next == null || !next.runToEnd()) return;
        }
    }

    /** Starts any seal that a lack of memory or a condemned summary has made due. After a failure, that is left to the next flush. */
    void reconsiderSeals() {
        synchronized (this) {
            // Until the time buckets are known, a merge could join them.
            if (!shape.hasSummary() || mergeFailure instanceof UncheckedIOException
                    || retention.equals(Retention.UNKNOWN))
                return;
        }
        startMerges();
    }

    /** Tells the node which filters the summary has made needless. */
    private void claimMemory() {
        if (!shape.hasSummary()) return;
        Layers now = acquire();
        try {
            for (int i = 0; i < now.runs.length; i++) {
                storage.indexes.claim(now.runs[i].filterRegion,
                        now.summary.isSealed(i) ? IndexMemory.Need.SEALED : shape.needOfFilters(),
                        now.runs[i].info.newestMicros());
            }
            now.summary.files
                    .forEach(file -> storage.indexes.claim(file.firstPrints, shape.needOfFilters(), Long.MAX_VALUE));
        } finally {
            now.release();
        }
    }

    private void publish(List<Changes> frozen, List<Memtable> cached, List<Run> runs) {
        publish(frozen, cached, runs, layers.summary.over(runs));
    }

    private void publish(List<Changes> frozen, List<Memtable> cached, List<Run> runs, Summary summary) {
        Layers old = layers;
        layers = new Layers(frozen, cached, runs, summary, cleaner);
        dropUnused(old.summary.files);
        upkeep.layerChanges.incrementAndGet();
        old.release();
    }

    private void dropUnused(List<SummaryFile> files) {
        files.stream().filter(file -> !layers.summary.files.contains(file)).forEach(SummaryFile::markReplaced);
    }

    private void startMerges() {
        plan().forEach(upkeep.merges::add);
    }

    private synchronized List<Job> plan() {
        SealPolicy seals = newSealPolicy();
        List<Job> jobs = new ArrayList<>(planMerges(seals));
        Seal next = planSeal(seals, (ended, failure) -> {
            sealEnded(ended, failure);
            if (failure == null) startMerges();
        });
        if (next != null) jobs.add(next);
        return jobs;
    }

    private SealPolicy newSealPolicy() {
        return new SealPolicy(shape, layers, storage.indexes, storage.openStores.get());
    }

    private @Nullable Seal planSeal(SealPolicy seals, BiConsumer<Seal, @Nullable RuntimeException> whenEnded) {
        SealPolicy.Task task = seal == null ? seals.next(this::isFree) : null;
        if (task == null) return null;
        seal = new Seal(this, task, whenEnded);
        return seal;
    }

    /** Looks at each stretch of runs between running merges, so that small runs do not pile up behind a long one. */
    private List<Merge> planMerges(SealPolicy seals) {
        List<Run> runs = List.of(layers.runs);
        List<RunInfo> infos = layers.infos();
        List<Run> sealing = seal == null ? List.of() : seal.entries.runs;
        int before = merges.size();
        boolean behind = false;
        for (int from = 0, to = 0; from < runs.size(); from = ++to) {
            while (to < runs.size() && isFree(runs.get(to)) && !seals.keepsFromMerges(to)
                    && !sealing.contains(runs.get(to)))
                to++;
            if (to == from) continue;
            Span span = seals.gather(from, to, retention);
            if (span.size() == 0) span = MergePolicy.choose(shape, infos.subList(from, to), retention).after(from);
            if (span.size() == 0 && isMostlyEvicted(infos.get(to - 1))) span = new Span(to - 1, to, false);
            behind |= span.size() > BACKLOG_FAN_INS * shape.use().fanIn;
            if (merges.size() == MAX_MERGES || span.size() == 0) continue;
            merges.add(new Merge(this, runs.subList(span.from(), span.to()), span.to() == runs.size(), span.whole(),
                    shape.use() == Shape.Use.LOG ? Bytes.NONE : firstKey));
        }
        backlogged = behind;
        return List.copyOf(merges.subList(before, merges.size()));
    }

    private boolean isFree(Run run) {
        return !unmergeable.contains(run.info) && merges.stream().noneMatch(merge -> merge.inputs.contains(run));
    }

    /** Lets go of the layers. The upkeep must have stopped. */
    void close() {
        TableLoad loading = load;
        if (loading != null) loading.abandon();
        layers.release();
    }
}
