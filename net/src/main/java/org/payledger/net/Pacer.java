package org.payledger.net;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Bounds the share of one event loop's time that goes on small writes. It flushes all of its waiting links together,
 * and then rests for longer the more there were, so that the next writes carry more. A few links never wait.
 */
final class Pacer {
    private static final long REST_MICROS_PER_WRITE = 200;
    private static final long LEAST_REST_MICROS = 1_000;
    private static final long MOST_REST_MICROS = 5_000;

    private final EventLoop loop;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean due = new AtomicBoolean();
    private final List<Runnable> turn = new ArrayList<>();

    Pacer(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs a link's flush on the loop. Any thread may call it. */
    void submit(Runnable flush) {
        waiting.add(flush);
        wake();
    }

    private void wake() {
        try {
            if (due.compareAndSet(false, true)) loop.execute(this::flush);
        } catch (RejectedExecutionException _) {
            // The network has been closed.
        }
    }

    private void flush() {
        for (Runnable flush; (flush = waiting.poll()) != null;) {
            turn.add(flush);
        }
        long restMicros = Math.min(MOST_REST_MICROS, turn.size() * REST_MICROS_PER_WRITE);
        turn.forEach(Runnable::run);
        turn.clear();
        if (restMicros >= LEAST_REST_MICROS && !loop.isShuttingDown()) {
            loop.schedule(this::flush, restMicros, TimeUnit.MICROSECONDS);
        } else {
            due.set(false);
            if (!waiting.isEmpty()) wake();
        }
    }
}
