package org.payledger.storage.lsm;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything in a tree but its active memtable, at one moment, newest first. Keeps all of it alive. Immutable. */
final class Layers extends Counted {
    final List<Memtable> frozen;
    /** Repeats some of the runs' newest rows, for reads. */
    final @Nullable Memtable cache;
    final Run[] runs;
    /** For each run, the highest key prefix in it or in any older run. */
    final long[] ceilings;
    private final Executor cleaner;

    Layers(List<Memtable> frozen, @Nullable Memtable cache, List<Run> runs, Executor cleaner) {
        this.frozen = List.copyOf(frozen);
        this.cache = cache;
        this.runs = runs.toArray(Run[]::new);
        this.cleaner = cleaner;
        ceilings = new long[runs.size()];
        long ceiling = Long.MIN_VALUE;
        for (int i = ceilings.length - 1; i >= 0; i--) {
            ceiling = Math.max(ceiling, this.runs[i].info.highestPrefix());
            ceilings[i] = ceiling;
        }
        parts().forEach(Counted::retain);
    }

    /** The same, under one more frozen memtable. */
    Layers under(Memtable newest) {
        return new Layers(Stream.concat(Stream.of(newest), frozen.stream()).toList(), cache, List.of(runs), cleaner);
    }

    /** Whether a key that is in no memtable, and not in the cache, is in no run either. */
    boolean allInMemory() {
        return runs.length == 0 || (cache != null && cache.wholeTable);
    }

    List<RunInfo> infos() {
        return Stream.of(runs).map(run -> run.info).toList();
    }

    private Stream<Counted> parts() {
        return Stream.concat(Stream.concat(frozen.stream(), Stream.ofNullable(cache)), Stream.of(runs));
    }

    /** The last user may be the shard's thread, which must not wait for files to be deleted. */
    @Override
    void dispose() {
        cleaner.execute(() -> parts().forEach(Counted::release));
    }
}
