package org.payledger.storage.lsm.work;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.payledger.runtime.Loop;

/** Where a store's slow work runs. The store has no threads or clocks of its own. Any thread may call these. */
public interface Workers {
    /** What a step returns when no more follow. */
    long DONE = -1;

    /** Does everything at once in the caller's thread, and never rests. */
    Workers INLINE = unpaced(Runnable::run, Runnable::run);

    /** Never rests, and runs the owner's tasks on whichever thread has one. */
    static Workers on(Executor threads) {
        return unpaced(threads, new Chores(threads));
    }

    private static Workers unpaced(Executor threads, Executor chores) {
        return new Workers() {
            @Override
            public void once(Runnable work) {
                chores.execute(work);
            }

            @Override
            public void repeat(LongSupplier step, BooleanSupplier hurried) {
                threads.execute(() -> {
                    for (long rest = 0; rest != DONE;)
                        rest = step.getAsLong();
                });
            }

            @Override
            public void urgently(Runnable work, Runnable then) {
                work.run();
                then.run();
            }

            @Override
            public void onOwner(Runnable task) {
                task.run();
            }
        };
    }

    static Workers of(Loop loop) {
        var chores = new Chores(work -> {
            var _ = loop.offload(Loop.Workers.BACKGROUND, Executors.callable(work));
        });
        return new Workers() {
            @Override
            public void once(Runnable work) {
                chores.execute(work);
            }

            @Override
            public void repeat(LongSupplier step, BooleanSupplier hurried) {
                Loop.Workers pool = hurried.getAsBoolean() ? Loop.Workers.URGENT : Loop.Workers.BACKGROUND;
                var _ = loop.offload(pool, step::getAsLong).thenAccept(rest -> {
                    if (rest == 0) repeat(step, hurried);
                    else if (rest != DONE) loop.schedule(rest, () -> repeat(step, hurried));
                });
            }

            @Override
            public void urgently(Runnable work, Runnable then) {
                var _ = loop.offload(Loop.Workers.URGENT, Executors.callable(work)).whenComplete((_, _) -> then.run());
            }

            @Override
            public void onOwner(Runnable task) {
                loop.execute(task);
            }
        };
    }

    /**
     * Runs a step again and again, at low priority unless it is hurried then. It returns the nanoseconds to rest before the
     * next, or {@link #DONE}.
     */
    void repeat(LongSupplier step, BooleanSupplier hurried);

    /** Runs work that the owner waits for, and then a task on the owner's thread. */
    void urgently(Runnable work, Runnable then);

    /** Runs a task on the thread that owns the store. */
    void onOwner(Runnable task);

    /** Runs a small job at low priority, after those that were given before. */
    void once(Runnable work);
}
