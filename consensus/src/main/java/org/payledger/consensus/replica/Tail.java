package org.payledger.consensus.replica;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.log.Log;
import org.payledger.runtime.Loop;

/**
 * The entries that a replica does not know to be committed. A forced quorum commits them, since they may have been
 * acknowledged, unless the state machine finds that the group went on without them.
 */
record Tail(Jobs jobs, RaftLog log, Log disk, Applier<?> applier, StateMachine<?> machine) {
    /** Gives the last entry to keep, or fails if that cannot be told yet. It holds only while the log ends where it does now. */
    CompletableFuture<Position> lastToKeep() {
        Position last = log.last();
        long commit = log.commit();
        if (commit == last.index() || !machine.checksTails()) return CompletableFuture.completedFuture(last);
        if (applier.applied() < commit || log.synced() < last.index())
            return Jobs.refusal("it has yet to apply its own log");
        var read = new CompletableFuture<List<Entry>>();
        jobs.offload(Loop.Workers.URGENT, () -> disk.read(commit + 1, last.index()), read::complete);
        return read.thenCompose(entries -> {
            if (applier.applied() != commit || !log.last().equals(last)) return Jobs.refusal("its log has changed");
            List<Entry> data = entries.stream().filter(entry -> entry.kind() == Entry.Kind.DATA).toList();
            List<Position> before = data.stream().map(entry -> log.at(entry.index() - 1)).toList();
            return machine.countKept(data.stream().map(entry -> ByteBuffer.wrap(entry.data())).toList())
                    .thenApply(kept -> kept == data.size() ? last : before.get(kept));
        });
    }
}
