package org.payledger.tools.load;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes a busy event loop poll its sockets at intervals, where an idle one is woken by each message. Waking a thread
 * costs more than a request does, and whatever one turn of the loop gathers shares frames and system calls. The
 * interval grows with the rate of events, and a loop with time to spare never waits.
 */
final class Gathering implements SelectStrategy {
    private static final long WINDOW_NANOS = 20_000_000;
    /** Events in a window. One caller that waits for each answer causes fewer than it takes to start. */
    private static final int EVENTS_TO_START = 160;
    private static final int EVENTS_TO_GO_ON = 60;
    private static final int EVENTS_FOR_LONGEST = 320;

    private final Supplier<Duration> longest;
    private long windowStartNanos = System.nanoTime();
    private long polledNanos = windowStartNanos;
    private long intervalNanos;
    private long events;

    private Gathering(Supplier<Duration> longest) {
        this.longest = longest;
    }

    /** For event loops that wait at most this long between polls. */
    static IoHandlerFactory loops(Supplier<Duration> longest) {
        return NioIoHandler.newFactory(SelectorProvider.provider(), () -> new Gathering(longest));
    }

    /** The interval for the next window, given this one's and its events. */
    static long interval(long longestNanos, long intervalNanos, long events) {
        if (events < (intervalNanos == 0 ? EVENTS_TO_START : EVENTS_TO_GO_ON)) return 0;
        return longestNanos * Math.min(events, EVENTS_FOR_LONGEST) / EVENTS_FOR_LONGEST;
    }

    @Override
    public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
        long nowNanos = System.nanoTime();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            intervalNanos = interval(longest.get().toNanos(), intervalNanos,
                    events * WINDOW_NANOS / (nowNanos - windowStartNanos));
            windowStartNanos = nowNanos;
            events = 0;
        }
        if (!hasTasks) {
            if (intervalNanos == 0) {
                events++;
                return SELECT;
            }
            LockSupport.parkNanos(polledNanos + intervalNanos - nowNanos);
            polledNanos = System.nanoTime();
        }
        int ready = poll.get();
        events += ready;
        return ready;
    }
}
