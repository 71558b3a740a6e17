package org.payledger.server.host.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.consensus.Replica;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.storage.NotFetched;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;

/**
 * The frames of commands that a damaged leader has taken. A worker reads what each will need before it is logged, since no
 * entry after one that cannot be applied can be either. A leader with {@link WrongRows} rehearses every frame whole, queries too. It belongs to the replica's loop.
 */
public final class Trials {
    private static final int MAX_WAITING_BYTES = 8 << 20;

    private record Trial(Frame frame, boolean ofQueries, Caller caller, Runnable passed) {}

    private record Reading(Trial trial, Consumer<StoreReader> reads) {}

    private record Result(Trial trial, @Nullable RuntimeException failure) {}

    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final Batches batches;
    private final Supplier<WrongRows> wrongRows;
    private final List<Trial> waiting = new ArrayList<>();
    private final AtomicInteger waitingBytes = new AtomicInteger();
    private boolean busy;

    public Trials(Loop loop, ShardState state, Replica<?> replica,
            Batches batches, Supplier<WrongRows> wrongRows) {
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        this.batches = batches;
        this.wrongRows = wrongRows;
    }

    /** Either refuses the caller or hands the task a caller to answer in its place. A sound replica does that at once. */
    public void offerCommands(Frame frame, Caller caller, Consumer<Caller> passed) {
        Caller guarded = untilNextFinding(caller);
        if (wrongRows.get().isEmpty() && !replica.isDamaged()) passed.accept(guarded);
        else
            offer(new Trial(frame, false, caller, () -> passed.accept(guarded)));
    }

    /** As {@link #offerCommands}. */
    public void offerQueries(Frame frame, Caller caller, Consumer<Caller> passed) {
        Caller guarded = untilNextFinding(caller);
        if (wrongRows.get().isEmpty() || onlyListsTies(frame)) passed.accept(guarded);
        else
            offer(new Trial(frame, true, caller, () -> passed.accept(guarded)));
    }

    /**
     * A frame is tried against the rows that were known to be wrong when it came. If another has been found by the time of its
     * answer, it may have read that one, so it must come again.
     */
    private Caller untilNextFinding(Caller caller) {
        int known = wrongRows.get().findings();
        return new Caller() {
            @Override
            public void reply(byte[] frame) {
                if (wrongRows.get().findings() == known) caller.reply(frame);
                else
                    caller.refuse(Refusal.NOT_LEADER);
            }

            @Override
            public void refuse(Refusal why) {
                caller.refuse(why);
            }
        };
    }

    /** A mending walks all the accounts, and the whole shard waits for it. What it then does with each is rehearsed. */
    private static boolean onlyListsTies(Frame frame) {
        Decoder in = new Decoder(frame.calls());
        Frames.open(in);
        while (in.hasMore()) {
            if (!(Frames.QUERIES.read(in) instanceof Query.Ties)) return false;
        }
        return true;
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
                Consumer<StoreReader> reads = readsOf(trial);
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

    private @Nullable Consumer<StoreReader> readsOf(Trial trial) {
        WrongRows wrong = wrongRows.get();
        if (wrong.isEmpty() && !trial.ofQueries) return batches.readsOf(trial.frame);
        Function<StoreReader, Shard> copies = state.get().shard().copies();
        Consumer<Shard> rehearsal = trial.ofQueries
                ? copy -> copy.read(trial.frame.calls())
                : batches.rehearsalOf(trial.frame);
        return view -> rehearsal.accept(copies.apply(wrong.guard(view)));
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
        if (failure instanceof ViewTakenBack || failure instanceof NotFetched) trial.caller.refuse(Refusal.OVERLOADED);
        else if (failure instanceof WrongRows.Met || (failure != null && replica.reportFault(failure)))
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
