package org.payledger.server.host.reads;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.Reading;
import org.payledger.ledger.shard.Reading.Answered;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ShardState;
import org.payledger.storage.StoreView;

/**
 * Answers frames of queries as of the present state, however long that takes: on the loop if memory is enough, and otherwise
 * on a worker, from a view. So a leader and its follower answer from the same state without holding up the log. It belongs to the replica's loop.
 */
final class Answerer {
    /** A frame. Unless it is dropped, exactly one of its last four methods is called, on the loop. */
    interface Task {
        byte[] frame();

        /** Asked before a worker begins it. If it returns false, the task is dropped. */
        boolean isWanted();

        /** Whether it may be answered even if it reads many rows. Frames that are confirmed with it would wait for that. */
        boolean mayBeBulky();

        void answered(Answered answer);

        /** @param rows null if it is bulky. Otherwise only the shard itself can answer it, which needs these from disk */
        void putOff(@Nullable Consumer<StoreReader> rows);

        void overloaded();

        void failed(Throwable failure);
    }

    private record OnView(Task task, Function<StoreReader, Answered> answer) implements ViewReads.Task {
        @Override
        public boolean isWanted() {
            return task.isWanted();
        }

        @Override
        public void answered(Answered replies) {
            deliver(task, replies);
        }

        @Override
        public void failed(Throwable failure) {
            task.failed(failure);
        }
    }

    private static final int MAX_VIEWS = 256;
    private static final int COLD_WORKERS = 8;
    private static final int AIDED_WORKERS = 4;
    private static final int COLD_FRAMES_PER_VIEW = 8;

    private final ShardState state;
    /** Apart, so that a look-up waits behind no long page. */
    private final ViewReads cold;
    private final ViewReads bulky;
    /** So old history holds up no recent page either. */
    private final ViewReads aided;
    private final List<OnView> nextCold = new ArrayList<>();
    private final List<OnView> nextBulky = new ArrayList<>();
    private final List<OnView> nextAided = new ArrayList<>();

    Answerer(Loop loop, ShardState state, int bulkyWorkers) {
        this.state = state;
        cold = new ViewReads(loop, COLD_WORKERS);
        bulky = new ViewReads(loop, bulkyWorkers);
        aided = new ViewReads(loop, AIDED_WORKERS);
    }

    /** Call {@link #offload} before the state changes. */
    void answer(Task task) {
        ShardState.Open open = state.get();
        try {
            switch (open.shard().prefetcher().tryRead(task.frame())) {
                case Answered answer -> task.answered(answer);
                case Reading.Unfetched(var rows) -> task.putOff(rows);
                case Reading.Cold(var answer) -> nextCold.add(new OnView(task, answer));
                case Reading.Bulky _ when !task.mayBeBulky() -> task.putOff(null);
                case Reading.Bulky(var answer, boolean isAided) ->
                    (isAided ? nextAided : nextBulky).add(new OnView(task, answer));
            }
        } catch (RuntimeException e) {
            task.failed(e);
        }
    }

    /** Answers a frame that was put off for its rows, even if one has left memory again. */
    void answerFetched(Task task) {
        ShardState.Open open = state.get();
        try {
            task.answered(open.shard().answer(task.frame()));
        } catch (RuntimeException e) {
            task.failed(e);
        }
    }

    /** Hands the frames that memory could not answer to workers. */
    void offload() {
        for (int from = 0; from < nextCold.size(); from += COLD_FRAMES_PER_VIEW) {
            offload(cold, nextCold.subList(from, Math.min(nextCold.size(), from + COLD_FRAMES_PER_VIEW)),
                    state.get().store()::cachingView);
        }
        if (!nextBulky.isEmpty()) offload(bulky, nextBulky, state.get().store()::checkedView);
        if (!nextAided.isEmpty()) offload(aided, nextAided, state.get().store()::checkedView);
        nextAided.clear();
        nextCold.clear();
        nextBulky.clear();
    }

    private static void offload(ViewReads workers, List<OnView> tasks, Supplier<StoreView> views) {
        if (workers.views() >= MAX_VIEWS) tasks.forEach(onView -> onView.task.overloaded());
        else
            workers.add(views.get(), tasks);
    }

    private static void deliver(Task task, Answered answer) {
        try {
            task.answered(answer);
        } catch (RuntimeException e) {
            task.failed(e);
        }
    }
}
