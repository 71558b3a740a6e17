package org.payledger.consensus.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.payledger.consensus.engine.Engine;

/**
 * Serves a run's reads in rounds. A round takes the reads that are waiting and only then asks for a quorum, so no read
 * relies on a round that began before it arrived. While the log is busy its next entry is the round: a majority that
 * takes the entry has confirmed the leader, and no other message is needed.
 */
final class Reads {
    private static final int MAX_WAITING = 65_536;
    private static final long ROUND_SECONDS = 5;
    /** When this many reads shared an entry, the log is busy, and its next entry is worth a short wait. */
    private static final int BUSY_READS = 3;
    private static final long ENTRY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    private record Read(Runnable task, Runnable refused) {}

    private final Engine engine;
    private final Applier<?> applier;
    private final Executor workers;
    private final boolean confirmed;
    private List<Read> waiting = new ArrayList<>();
    private boolean serving;
    private int entriesInFlight;
    private volatile long entryDueByNanos = System.nanoTime();

    /** Makes a queue of reads that either need a quorum round or take the state as it is. */
    Reads(Engine engine, Applier<?> applier, Executor workers, boolean confirmed) {
        this.engine = engine;
        this.applier = applier;
        this.workers = workers;
        this.confirmed = confirmed;
    }

    void add(Runnable task, Runnable refused) {
        if (!enqueue(new Read(task, refused))) refused.run();
        if (claimRound()) workers.execute(this::serve);
    }

    /** Takes the waiting reads along with an entry that is about to be proposed. */
    synchronized Applier.Passengers board() {
        List<Read> round = takeWaiting();
        entriesInFlight++;
        entryDueByNanos = System.nanoTime() + (round.size() >= BUSY_READS ? ENTRY_WAIT_NANOS : 0);
        return applied -> {
            finish(round, applied);
            synchronized (this) {
                entriesInFlight--;
            }
            if (claimRound()) workers.execute(this::serve);
        };
    }

    private synchronized boolean enqueue(Read read) {
        return waiting.size() < MAX_WAITING && waiting.add(read);
    }

    private synchronized boolean claimRound() {
        if (serving || entriesInFlight > 0 || waiting.isEmpty()) return false;
        serving = true;
        return true;
    }

    private void serve() {
        for (List<Read> round = awaitRound(); !round.isEmpty(); round = awaitRound())
            finish(round, !confirmed || awaitCurrent());
    }

    private List<Read> awaitRound() {
        for (long nanos; (nanos = entryDueByNanos - System.nanoTime()) > 0;)
            LockSupport.parkNanos(nanos);
        return nextRound();
    }

    private synchronized List<Read> nextRound() {
        List<Read> round = entriesInFlight > 0 ? List.of() : takeWaiting();
        serving = !round.isEmpty();
        return round;
    }

    private List<Read> takeWaiting() {
        List<Read> round = waiting;
        waiting = new ArrayList<>();
        return round;
    }

    private void finish(List<Read> round, boolean current) {
        for (Read read : round) {
            if (!current || !applier.run(read.task())) read.refused().run();
        }
    }

    private boolean awaitCurrent() {
        try {
            long index = engine.confirmLeadership().get(ROUND_SECONDS, TimeUnit.SECONDS);
            // Only the engine sees a change of members applied.
            while (!applier.awaitApplied(index) && engine.appliedIndex() < index) {
                if (applier.halt() != null) return false;
            }
            return true;
        } catch (ExecutionException | TimeoutException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
