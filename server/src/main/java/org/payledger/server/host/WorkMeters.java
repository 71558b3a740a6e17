package org.payledger.server.host;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.Replica;
import org.payledger.storage.Storage;

/** The meters of consensus and storage, which keep plain figures that are read only for a scrape. */
final class WorkMeters {
    private WorkMeters() {}

    static void addReplica(MeterRegistry registry, String prefix, int shard, Replica<?> replica) {
        Tags tags = Tags.of("shard", "" + shard);
        Gauge.builder(prefix + "term", replica, it -> it.figures().term())
                .description("The Raft term, which rises with each election").tags(tags).register(registry);
        Gauge.builder(prefix + "sure", replica, it -> it.figures().sure() ? 1 : 0)
                .description("1 if this replica's disk is known to be current").tags(tags).register(registry);
        Gauge.builder(prefix + "last.index", replica, it -> it.figures().lastIndex())
                .description("The last entry in the log").tags(tags).register(registry);
        Gauge.builder(prefix + "commit.index", replica, it -> it.figures().commitIndex())
                .description("The last log entry known to be committed").tags(tags).register(registry);
        Gauge.builder(prefix + "benched.voters", replica, it -> it.status().deactivated().size())
                .description("Voters that count for no majority").tags(tags).register(registry);
        FunctionTimer.builder(prefix + "log.sync", replica, it -> it.figures().writes(),
                it -> it.figures().writeNanos(), TimeUnit.NANOSECONDS)
                .description("Writes of the log, each with its fsync").tags(tags).register(registry);
        FunctionCounter.builder(prefix + "log.written", replica, it -> it.figures().writtenBytes()).baseUnit("bytes")
                .description("Entries written to the log").tags(tags).register(registry);
    }

    static void addStorage(MeterRegistry registry, Storage storage) {
        FunctionCounter.builder("payledger.storage.flushed", storage, it -> it.work().flushedBytes()).baseUnit("bytes")
                .description("Files that the stores wrote from memory").register(registry);
        FunctionCounter.builder("payledger.storage.merged", storage, it -> it.work().mergedBytes()).baseUnit("bytes")
                .description("Files that the stores wrote by merging others").register(registry);
        Gauge.builder("payledger.storage.merges", storage, it -> it.work().merging())
                .description("Merges under way").register(registry);
        FunctionCounter.builder("payledger.storage.stalls", storage, it -> it.work().stalls())
                .description("Times that a log entry waited for a flush").register(registry);
    }
}
