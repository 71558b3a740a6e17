package org.payledger.consensus.replica;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.payledger.consensus.Examination;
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
    /** @param ends the last entry to keep, for each count that the examination may give */
    record Examined(Examination examination, List<Position> ends) {}

    /** Saves a force request's id, and begins the state machine's check. That holds only while the log ends where it does now. */
    CompletableFuture<Examined> examine(ReplicaDirectory directory, long forceRequest) {
        record Read(List<Long> forceRequests, List<Entry> entries) {}
        Position last = log.last();
        long commit = log.commit();
        if (applier.applied() < commit || log.synced() < last.index())
            return Jobs.refusal("it has yet to apply its own log");
        var read = new CompletableFuture<Read>();
        jobs.offload(Loop.Workers.URGENT,
                () -> new Read(directory.forceRequests().save(forceRequest), disk.read(commit + 1, last.index())),
                read::complete);
        return read.thenCompose(found -> {
            if (applier.applied() != commit || !log.last().equals(last)) return Jobs.refusal("its log has changed");
            List<Entry> data = found.entries.stream().filter(entry -> entry.kind() == Entry.Kind.DATA).toList();
            return CompletableFuture.completedFuture(new Examined(
                    machine.examine(found.forceRequests,
                            data.stream().map(entry -> ByteBuffer.wrap(entry.data())).toList()),
                    Stream.concat(data.stream().map(entry -> log.at(entry.index() - 1)), Stream.of(last)).toList()));
        });
    }
}
