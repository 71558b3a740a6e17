package org.payledger.server.host.reads;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Reading.Answered;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.storage.StoreView;

/** Answers frames of queries from views, in order, with one worker for each view. It belongs to the replica's loop. */
final class ViewReads {
    /** A frame that waits. Unless it is dropped, one of its last two methods is called, on the loop. */
    interface Task {
        /** Asked before it is begun. If it returns false, the task is dropped. */
        boolean isWanted();

        /** It is called on the worker. */
        Function<StoreReader, Answered> answer();

        void answered(Answered answer);

        void failed(Throwable failure);
    }

    private record Group(StoreView view, ArrayDeque<Task> tasks) {}

    private final Loop loop;
    private final int mostWorkers;
    private final ArrayDeque<Group> waiting = new ArrayDeque<>();
    private int workers;

    ViewReads(Loop loop, int mostWorkers) {
        this.mostWorkers = mostWorkers;
        this.loop = loop;
    }

    /** How many views it holds. */
    int views() {
        return waiting.size() + workers;
    }

    /** Takes the view over. */
    void add(StoreView view, List<? extends Task> tasks) {
        waiting.add(new Group(view, new ArrayDeque<>(tasks)));
        if (workers == mostWorkers) return;
        workers++;
        work(waiting.removeFirst());
    }

    /** A job takes a turn of the loop however small its frame is, so it goes on to others until it has done a page's work. */
    private void work(Group group) {
        group.tasks.removeIf(task -> !task.isWanted());
        List<Function<StoreReader, Answered>> frames = group.tasks.stream().map(Task::answer).toList();
        List<Answered> answers = new ArrayList<>();
        loop.offload(Loop.Workers.URGENT, () -> {
            try {
                for (long bytes = 0; answers.size() < frames.size() && bytes < Frames.FULL_PAGE_BYTES;) {
                    long before = group.view.journalWork();
                    answers.add(frames.get(answers.size()).apply(group.view));
                    bytes += answers.getLast().replies().length + group.view.journalWork() - before;
                }
                return true;
            } finally {
                if (answers.size() == frames.size()) group.view.close();
            }
        }).whenComplete((_, failure) -> {
            answers.forEach(answer -> group.tasks.removeFirst().answered(answer));
            if (failure != null && !group.tasks.isEmpty()) group.tasks.removeFirst().failed(failure);
            Group next = answers.size() < frames.size() ? group : waiting.poll();
            if (next != null) work(next);
            else
                workers--;
        });
    }
}
