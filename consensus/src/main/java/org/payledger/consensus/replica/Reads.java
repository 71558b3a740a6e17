package org.payledger.consensus.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.payledger.consensus.engine.Engine;

/**
 * Serves a run's reads in rounds. A round takes the reads that are waiting and only then asks for a quorum, so no read
 * relies on a round that began before it arrived.
 */
final class Reads {
    private static final int MAX_WAITING = 65_536;
    private static final long ROUND_SECONDS = 5;

    private record Read(Runnable task, Runnable refused) {}

    private final Engine engine;
    private final Applier<?> applier;
    private final Executor workers;
    private final boolean confirmed;
    private List<Read> waiting = new ArrayList<>();
    private boolean serving;

    /** Makes a queue of reads that either need a quorum round or take the state as it is. */
    Reads(Engine engine, Applier<?> applier, Executor workers, boolean confirmed) {
        this.engine = engine;
        this.applier = applier;
        this.workers = workers;
        this.confirmed = confirmed;
    }

    void add(Runnable task, Runnable refused) {
        boolean full;
        boolean start = false;
        synchronized (this) {
            full = waiting.size() >= MAX_WAITING;
            if (!full) {
                waiting.add(new Read(task, refused));
                start = !serving;
                serving = true;
            }
        }
        if (full) refused.run();
        if (start) workers.execute(this::serve);
    }

    private void serve() {
        for (List<Read> round = take(); !round.isEmpty(); round = take()) {
            boolean current = !confirmed || awaitCurrent();
            for (Read read : round) {
                if (!current || !applier.run(read.task())) read.refused().run();
            }
        }
    }

    private synchronized List<Read> take() {
        List<Read> round = waiting;
        waiting = new ArrayList<>();
        serving = !round.isEmpty();
        return round;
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
