package org.payledger.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.payledger.runtime.Loop;
import org.payledger.runtime.RawClock;
import org.payledger.runtime.Stages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Loop} on a real thread, whose sockets Netty polls. */
public final class NettyLoop implements Loop {
    private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);
    /** Tasks that keep making more must not hold up the sockets and the stages. */
    private static final long TASKS_NANOS = MILLISECONDS.toNanos(10);
    private static final long LONG_TURN_NANOS = MILLISECONDS.toNanos(50);
    private static final long THREAD_RETRY_NANOS = MILLISECONDS.toNanos(100);
    private static final long UNTIL_WOKEN = 0;
    private static final long NO_WAIT = -1;

    private final class Events extends ManualIoEventLoop {
        Events(IoEventLoopGroup group, IoHandlerFactory sockets) {
            super(group, thread, sockets);
        }

        NettyLoop loop() {
            return NettyLoop.this;
        }
    }

    private final Thread thread;
    private final Events events;
    private final WorkerPools pools;
    private final Pace pace;
    private final Stages stages = new Stages();
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    /** Whether this turn makes frames or packets. One that does neither, as in a replay, would gain nothing by a rest. */
    private boolean sends;
    private boolean hasRemotePeers;
    private final List<Runnable> interludes = new CopyOnWriteArrayList<>();
    /** When the turn began, before any wait for its sockets. */
    private long turnNanos;
    private long nextInterludeNanos;

    NettyLoop(String name, IoEventLoopGroup group, IoHandlerFactory sockets, WorkerPools pools, Pace pace) {
        this.pools = pools;
        this.pace = pace;
        thread = new FastThreadLocalThread(this::run, name);
        events = new Events(group, sockets);
    }

    /** The loop that drives one of a {@link NettyLoops}' event loops. */
    public static NettyLoop of(EventLoop eventLoop) {
        return ((Events) eventLoop).loop();
    }

    public ManualIoEventLoop eventLoop() {
        return events;
    }

    @Override
    public void execute(Runnable task) {
        try {
            events.execute(task);
        } catch (RejectedExecutionException _) {
            // The loop has stopped.
        }
    }

    @Override
    public void defer(Stage stage, Runnable task) {
        if (!isCurrent()) throw new IllegalStateException(Thread.currentThread() + " is not " + thread);
        sends |= stage == Stage.DISPATCH || stage == Stage.SEND;
        stages.add(stage, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        try {
            Future<?> scheduled = events.schedule(() -> runLogged(task), delayNanos, NANOSECONDS);
            return () -> scheduled.cancel(false);
        } catch (RejectedExecutionException _) {
            return () -> {};
        }
    }

    @Override
    public <T> CompletableFuture<T> offload(Workers workers, Callable<T> work) {
        var result = new CompletableFuture<T>();
        startWhenPossible(workers, () -> {
            try {
                T value = work.call();
                execute(() -> result.complete(value));
            } catch (Throwable failure) {
                execute(() -> result.completeExceptionally(failure));
            }
        });
        return result;
    }

    @Override
    public boolean isCurrent() {
        return thread.equals(Thread.currentThread());
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long slewNanos() {
        return RawClock.slewNanos();
    }

    @Override
    public long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public boolean hasTimeToSpare() {
        return pace.hasTimeToSpare();
    }

    @Override
    public Timer duringLongTurns(Runnable task) {
        interludes.add(task);
        return () -> interludes.remove(task);
    }

    @Override
    public long unreadNanos() {
        return nanoTime() - turnNanos;
    }

    /** Only the loop itself may call this. */
    void noteRemotePeer() {
        hasRemotePeers = true;
    }

    void start() {
        thread.start();
    }

    /** A limit on threads does not end the process as a full heap does, and no caller could go on without its work. */
    private void startWhenPossible(Workers workers, Runnable work) {
        try {
            pools.execute(workers, work);
        } catch (OutOfMemoryError e) {
            LOG.warn("Work is waiting for a thread: {}", e.getMessage());
            schedule(THREAD_RETRY_NANOS, () -> startWhenPossible(workers, work));
        }
    }

    private void run() {
        Executor runner = task -> {
            runLogged(task);
            interludeIfDue();
        };
        Runnable tasks = () -> events.runNonBlockingTasks(TASKS_NANOS);
        while (!events.isTerminated()) {
            rest();
            turnNanos = nanoTime();
            nextInterludeNanos = turnNanos + LONG_TURN_NANOS;
            events.run(stages.isEmpty() ? UNTIL_WOKEN : NO_WAIT, TASKS_NANOS);
            if (!events.isShuttingDown()) stages.run(runner, tasks);
            if (sends) pace.turned(nanoTime(), hasRemotePeers);
            sends = false;
        }
    }

    private void interludeIfDue() {
        if (nanoTime() - nextInterludeNanos < 0) return;
        interludes.forEach(NettyLoop::runLogged);
        stages.send(NettyLoop::runLogged);
        nextInterludeNanos = nanoTime() + LONG_TURN_NANOS;
    }

    /** Goes on with work that it already has. No packet wakes it, so all that arrives meanwhile shares the next turn. */
    private void rest() {
        for (long left; (left = pace.restNanos(nanoTime())) > 0;) {
            if (events.runNonBlockingTasks(left) == 0) LockSupport.parkNanos(left);
        }
    }

    static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOG.error("A task failed", e);
        }
    }
}
