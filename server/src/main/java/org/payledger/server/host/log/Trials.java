package org.payledger.server.host.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;

/**
 * The frames of commands that a damaged leader has taken. A worker reads what each will need before it is logged, since no
 * entry after one that cannot be applied can be either. It belongs to the replica's loop.
 */
public final class Trials {
    private static final int MAX_WAITING_BYTES = 8 << 20;

    private record Trial(Frame frame, Caller caller, Runnable passed) {}

    private record Reading(Trial trial, Consumer<StoreReader> reads) {}

    private record Result(Trial trial, @Nullable RuntimeException failure) {}

    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final Batches batches;
    private final List<Trial> waiting = new ArrayList<>();
    private final AtomicInteger waitingBytes = new AtomicInteger();
    private boolean busy;

    public Trials(Loop loop, ShardState state, Replica<?> replica, Batches batches) {
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        this.batches = batches;
    }

    /** Either refuses the caller or runs the task. A sound replica does that at once. */
    public void offer(Frame frame, Caller caller, Runnable passed) {
        if (replica.isDamaged()) offer(new Trial(frame, caller, passed));
        else
            passed.run();
    }

    private void offer(Trial trial) {
        if (waitingBytes() > MAX_WAITING_BYTES) {
            trial.caller.refuse(Refusal.OVERLOADED);
            return;
        }
        waitingBytes.addAndGet(trial.frame.size());
        waiting.add(trial);
        resume();
    }

    /** Any thread may ask. */
    public int waitingBytes() {
        return waitingBytes.get();
    }

    private void resume() {
        if (busy || waiting.isEmpty()) return;
        busy = true;
        List<Trial> trials = List.copyOf(waiting);
        waiting.clear();
        replica.readLocal(() -> begin(trials), () -> refuse(trials));
    }

    private void begin(List<Trial> trials) {
        List<Reading> readings = new ArrayList<>();
        StoreView view;
        try {
            for (Trial trial : trials) {
                Consumer<StoreReader> reads = batches.readsOf(trial.frame);
                readings.add(new Reading(trial, reads != null ? reads : _ -> {}));
            }
            view = state.get().store().view();
        } catch (RuntimeException e) {
            refuse(trials);
            if (replica.reportFault(e)) return;
            throw e;
        }
        loop.offload(Loop.Workers.URGENT, () -> {
            try (view) {
                return readings.stream().map(reading -> attempt(reading, view)).toList();
            }
        }).whenComplete((results, failure) -> {
            if (failure != null) {
                refuse(trials);
                return;
            }
            results.forEach(this::conclude);
            busy = false;
            resume();
        });
    }

    private static Result attempt(Reading reading, StoreView view) {
        try {
            reading.reads.accept(view);
            return new Result(reading.trial, null);
        } catch (RuntimeException e) {
            return new Result(reading.trial, e);
        }
    }

    /** Any other failure of a rehearsal says nothing about the disk. */
    private void conclude(Result result) {
        Trial trial = result.trial;
        RuntimeException failure = result.failure;
        waitingBytes.addAndGet(-trial.frame.size());
        if (failure instanceof ViewTakenBack) trial.caller.refuse(Refusal.OVERLOADED);
        else if (failure != null && replica.reportFault(failure))
            trial.caller.refuse(Refusal.NOT_LEADER);
        else
            trial.passed.run();
    }

    private void refuse(List<Trial> trials) {
        for (Trial trial : trials) {
            waitingBytes.addAndGet(-trial.frame.size());
            trial.caller.refuse(Refusal.NOT_LEADER);
        }
        busy = false;
        resume();
    }
}
