package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Sets the pace of the library's shared timers. Left alone, it looks at a silent leader only once in each timeout, so
 * a failover takes up to three of them. The library finds this class as a service.
 */
@SPI(priority = 1)
public final class TimerFactory extends DefaultRaftTimerFactory {
    /** The replica whose timers are being made. */
    static final ScopedValue<Patience> PATIENCE = ScopedValue.newInstance();

    @Override
    public Timer getElectionTimer(boolean shared, String name) {
        Patience patience = PATIENCE.get();
        return new Paced(super.getElectionTimer(true, name), patience::nextLookMillis, patience.watch::look,
                patience.baseMillis() / 2);
    }

    @Override
    public Timer getVoteTimer(boolean shared, String name) {
        return new Paced(super.getVoteTimer(true, name), PATIENCE.get()::ballotMillis, () -> {}, Integer.MAX_VALUE);
    }

    @Override
    public Timer getStepDownTimer(boolean shared, String name) {
        return super.getStepDownTimer(true, name);
    }

    @Override
    public Timer getSnapshotTimer(boolean shared, String name) {
        return super.getSnapshotTimer(true, name);
    }

    @Override
    public Scheduler getRaftScheduler(boolean shared, int workers, String name) {
        return new Bounded(super.getRaftScheduler(true, workers, name), PATIENCE.get());
    }

    /**
     * The library works out the delay before a heartbeat or a retry from two readings of the date. If the date is set
     * back between them, that follower would hear nothing more for as long.
     */
    private record Bounded(Scheduler scheduler, Patience patience) implements Scheduler {
        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            return scheduler.schedule(task, Math.min(unit.toMillis(delay), patience.solitudeMillis()),
                    TimeUnit.MILLISECONDS);
        }

        @Override
        public ScheduledFuture<?> scheduleAtFixedRate(Runnable task, long first, long period, TimeUnit unit) {
            return scheduler.scheduleAtFixedRate(task, first, period, unit);
        }

        @Override
        public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long first, long delay, TimeUnit unit) {
            return scheduler.scheduleWithFixedDelay(task, first, delay, unit);
        }

        @Override
        public void shutdown() {
            scheduler.shutdown();
        }
    }

    /**
     * A timer that chooses its own delays.
     *
     * @param stallMillis a task that is this late waits as long again, since the silence that it would see is this
     *        process's own: the heartbeats are waiting in its sockets
     */
    private record Paced(Timer timer, LongSupplier delayMillis, Runnable beforeTask,
            long stallMillis) implements Timer {
        @Override
        public Timeout newTimeout(TimerTask task, long ignored, TimeUnit unit) {
            long delay = delayMillis.getAsLong();
            long stalledAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delay + stallMillis);
            return timer.newTimeout(timeout -> {
                if (System.nanoTime() - stalledAt > 0) {
                    timer.newTimeout(task, stallMillis, TimeUnit.MILLISECONDS);
                } else {
                    beforeTask.run();
                    task.run(timeout);
                }
            }, delay, TimeUnit.MILLISECONDS);
        }

        @Override
        public Set<Timeout> stop() {
            return timer.stop();
        }
    }
}
