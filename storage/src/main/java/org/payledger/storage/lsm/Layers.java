package org.payledger.storage.lsm;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.payledger.storage.lsm.bytes.Counted;
import org.payledger.storage.lsm.memtable.Changes;
import org.payledger.storage.lsm.memtable.Memtable;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.summary.Summary;

/** Everything in a tree but its active memtable, at one moment, newest first. Keeps all of it alive. Immutable. */
final class Layers extends Counted {
    /** What waits to be flushed. */
    final List<Changes> frozen;
    /** The memtables that were flushed last, as far as they are kept for reads. */
    final List<Memtable> cached;
    /** Those of the frozen changes, and the cached ones. */
    final Memtable[] memtables;
    final Run[] runs;
    /** For each run, the highest key prefix in it or in any older run. */
    final long[] ceilings;
    final Summary summary;
    private final Executor cleaner;

    Layers(List<Changes> frozen, List<Memtable> cached, List<Run> runs, Summary summary, Executor cleaner) {
        this.summary = summary;
        this.frozen = List.copyOf(frozen);
        this.cached = List.copyOf(cached);
        this.runs = runs.toArray(Run[]::new);
        this.cleaner = cleaner;
        memtables = Stream.concat(frozen.stream().map(Changes::memtable), cached.stream())
                .toArray(Memtable[]::new);
        ceilings = new long[runs.size()];
        long ceiling = Long.MIN_VALUE;
        for (int i = ceilings.length - 1; i >= 0; i--) {
            ceiling = Math.max(ceiling, this.runs[i].info.highestPrefix());
            ceilings[i] = ceiling;
        }
        parts().forEach(Counted::retain);
    }

    /** The same, under more changes. */
    Layers under(Changes newest) {
        return new Layers(Stream.concat(Stream.of(newest), frozen.stream()).toList(), cached, List.of(runs), summary,
                cleaner);
    }

    List<RunInfo> infos() {
        return Stream.of(runs).map(run -> run.info).toList();
    }

    private Stream<Counted> parts() {
        return Stream.<Stream<? extends Counted>>of(frozen.stream().map(Changes::keys), Stream.of(memtables),
                Stream.of(runs),
                summary.files.stream()).flatMap(parts -> parts);
    }

    /** The last user may be the shard's thread, which must not wait for files to be deleted. */
    @Override
    protected void dispose() {
        cleaner.execute(() -> parts().forEach(Counted::release));
    }
}
