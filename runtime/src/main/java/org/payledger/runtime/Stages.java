package org.payledger.runtime;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.payledger.runtime.Loop.Stage;

/** The tasks that wait for each stage of a loop's turn. Real and simulated loops share it, so their turns agree. */
public final class Stages {
    private final List<Queue<Runnable>> waiting = Arrays.stream(Stage.values())
            .<Queue<Runnable>>map(_ -> new ArrayDeque<>()).toList();

    public void add(Stage stage, Runnable task) {
        waiting.get(stage.ordinal()).add(task);
    }

    public boolean isEmpty() {
        for (Queue<Runnable> tasks : waiting) {
            if (!tasks.isEmpty()) return false;
        }
        return true;
    }

    /**
     * Goes through the stages once. A task that is deferred to a stage that has begun waits for the next turn.
     *
     * @param runner runs one task at once
     * @param between runs the loop's ordinary tasks, so that what one stage causes is in time for the next
     */
    public void run(Executor runner, Runnable between) {
        if (run(waiting.get(Stage.ANNOUNCE.ordinal()), runner)) send(runner);
        for (int stage = Stage.APPLY.ordinal(); stage < waiting.size(); stage++) {
            if (run(waiting.get(stage), runner)) between.run();
        }
    }

    /** Gives {@link Stage#SEND} an extra turn. A runner may call it after any task. */
    public void send(Executor runner) {
        run(waiting.get(Stage.SEND.ordinal()), runner);
    }

    /** Returns whether there was any task. */
    private static boolean run(Queue<Runnable> tasks, Executor runner) {
        int due = tasks.size();
        for (int left = due; left > 0 && !tasks.isEmpty(); left--)
            runner.execute(tasks.remove());
        return due > 0;
    }
}
