package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.log.Damaged;
import org.payledger.consensus.log.Log;
import org.payledger.runtime.Loop;

/** Reads one run's applied entries for whoever copies them. A failed read is noted as damage, and never halts the replica. */
record LogReader(Loop loop, Jobs jobs, RaftLog log, Log disk, Applier<?> applier, Lineage lineage, Damage damage) {
    private interface Source {
        Optional<List<Entry>> read() throws IOException;
    }

    static Lineage lineageOf(LogMark mark) {
        return new Lineage(mark.forcedQuorums(), mark.lineageId(), mark.lineageFrom());
    }

    static Position positionOf(LogMark mark) {
        return new Position(mark.term(), mark.index(), mark.hash());
    }

    static LogMark markOf(Lineage lineage, Position last, Membership members) {
        return new LogMark(lineage.forcedQuorums(), lineage.id(), lineage.fromIndex(), last.term(), last.index(),
                last.hash(), members.encode());
    }

    LogMark end() {
        Position last = log.at(applier.applied());
        return markOf(lineage, last, log.membersAt(last.index()));
    }

    CompletableFuture<Optional<List<LogEntry>>> read(long after, long afterHash, LogMark upTo, int bytes) {
        if (!lineageOf(upTo).equals(lineage)) return Jobs.refusal("a quorum has been forced meanwhile");
        Position base = log.base();
        if (after < base.index()) return onWorker(() -> old(new Position(0, after, afterHash), base, bytes));
        long last = Math.min(upTo.index(), Math.min(applier.applied(), log.synced()));
        if (after <= last && log.at(after).hash() != afterHash)
            return Jobs.refusal("this replica has another history at entry " + after);
        if (after >= last) return CompletableFuture.completedFuture(Optional.of(List.of()));
        long to = Math.min(last, log.endOfRun(after + 1, bytes));
        return onWorker(() -> Optional.of(disk.read(after + 1, to)));
    }

    CompletableFuture<List<ByteBuffer>> uncommitted() {
        long from = log.commit() + 1;
        long to = log.synced();
        if (applier.applied() < log.commit() || from > to) return CompletableFuture.completedFuture(List.of());
        return onWorker(() -> {
            try {
                return Optional.of(disk.read(from, to));
            } catch (Damaged e) {
                // A new leader may be replacing them, so this is no sign of damage.
                throw new ConsensusException(String.valueOf(e.getMessage()));
            }
        }).thenApply(entries -> entries.orElseThrow().stream()
                .filter(entry -> entry.kind() == Entry.Kind.DATA.ordinal()).map(entry -> ByteBuffer.wrap(entry.data()))
                .toList());
    }

    /** Entries that the protocol has forgotten. The replica does not need them, so damage only means that they have gone. */
    private Optional<List<Entry>> old(Position after, Position base, int bytes) throws IOException {
        try {
            List<Entry> entries = disk.readOld(after.index() + 1, base, bytes);
            return entries.stream().findFirst().filter(first -> first.position()
                    .equals(Entry.after(after, first.position().term(), first.kind(), first.data()).position()))
                    .map(_ -> entries);
        } catch (Damaged | NoSuchFileException _) {
            return Optional.empty();
        }
    }

    private CompletableFuture<Optional<List<LogEntry>>> onWorker(Source source) {
        var read = new CompletableFuture<Optional<List<LogEntry>>>();
        // The run may end meanwhile, after which no callback of a job is run.
        jobs.offload(Loop.Workers.URGENT, () -> {
            try {
                Optional<List<LogEntry>> entries = source.read().map(all -> all.stream().map(entry -> new LogEntry(
                        entry.position().term(), entry.position().hash(), entry.kind().ordinal(), entry.data()))
                        .toList());
                loop.execute(() -> read.complete(entries));
            } catch (IOException | RuntimeException e) {
                loop.execute(() -> fail(read, e));
            }
            return true;
        }, _ -> {});
        return read;
    }

    private void fail(CompletableFuture<?> read, Exception failure) {
        if (!jobs.hasEnded()) {
            if (failure instanceof Damaged) damage.ofLog = failure.getMessage();
            damage.note(failure);
        }
        read.completeExceptionally(new ConsensusException("its log cannot be read: " + failure.getMessage()));
    }
}
