package org.payledger.tools.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * Keeps one loop's schedule. Payments fall due as a Poisson process that does not wait for answers, and latency counts
 * from the due time, so a stall is charged to every request that it delays.
 */
final class Driver implements Traffic.Meter {
    /** How long after a step's end the payments that it is behind with may still be sent. */
    private static final long GRACE_NANOS = 1_000_000_000;
    /** The most payments sent in one turn of the loop, so that answers are read in between. */
    private static final int BURST = 2000;
    /** A request waits half a tick to leave, on average, and its answer as long to be seen. Both count as latency. */
    private static final long SHORTEST_TICK_NANOS = 250_000;
    private static final long LONGEST_TICK_NANOS = 1_000_000;
    /** Each payment a second adds this to a tick, since waking up costs a loop as much as several requests do. */
    private static final long TICK_NANOS_FOR_RATE = 8;
    /** A loop with fewer payments a second lets each answer wake it. */
    private static final int BUSY_RATE = 1500;

    private final EventLoop loop;
    private final int loops;
    private final Sender sender;
    private final Traffic traffic;
    private final SingleWriterRecorder recent = new SingleWriterRecorder(2);
    private final SplittableRandom random = new SplittableRandom();
    private Tally tally = new Tally(0, 0);
    private int outstanding;
    private int outstandingPayments;

    Driver(EventLoop loop, int loops, Sender sender, Function<Traffic.Meter, Traffic> traffic) {
        this.loop = loop;
        this.loops = loops;
        this.sender = sender;
        this.traffic = traffic.apply(this);
    }

    /** The latencies of payments, in microseconds, for any thread to sample. */
    SingleWriterRecorder recent() {
        return recent;
    }

    /** Offers this loop's share of a step. Completes when every request that follows from it has been answered. */
    CompletableFuture<Tally> run(Step step, long startNanos) {
        Run run = new Run(step, startNanos);
        loop.execute(() -> {
            tally = new Tally(run.measureNanos, run.endNanos);
            tally.resends = -sender.resends();
            run.tick();
        });
        return run.done;
    }

    @Override
    public void sent(Kind kind) {
        outstanding++;
        if (kind.isPayment()) outstandingPayments++;
    }

    @Override
    public void answered(Kind kind, long dueNanos) {
        long nowNanos = System.nanoTime();
        outstanding--;
        tally.answered(kind, dueNanos, nowNanos);
        if (kind.isPayment()) {
            outstandingPayments--;
            recent.recordValue(Math.max(0, nowNanos - dueNanos) / 1000);
        }
    }

    @Override
    public void markedAsReplay() {
        tally.markedAsReplays++;
    }

    private final class Run {
        private final CompletableFuture<Tally> done = new CompletableFuture<>();
        private final Step step;
        private final long startNanos;
        private final long measureNanos;
        private final long endNanos;
        private final int window;
        private final long tickNanos;
        private long tickedNanos;
        private long dueNanos;
        private long flashDueNanos;

        Run(Step step, long startNanos) {
            this.step = step;
            this.startNanos = startNanos;
            measureNanos = startNanos + step.warmUp().toNanos();
            endNanos = measureNanos + step.measured().toNanos();
            window = Math.ceilDiv(step.inFlight(), loops);
            tickNanos = Math.clamp(TICK_NANOS_FOR_RATE * step.rate(), SHORTEST_TICK_NANOS, LONGEST_TICK_NANOS);
            tickedNanos = startNanos;
            dueNanos = startNanos;
            flashDueNanos = step.flashRate() > 0 ? endNanos - step.measured().toNanos() / 2 : endNanos;
        }

        void tick() {
            try {
                long nowNanos = System.nanoTime();
                tickedNanos = nowNanos;
                boolean arriving = nowNanos - endNanos < GRACE_NANOS && arrive(nowNanos);
                if (!traffic.announceDue(nowNanos) && !arriving && outstanding == 0) {
                    tally.unsent = unsent(dueNanos, step.rate()) + unsent(flashDueNanos, step.flashRate());
                    tally.resends += sender.resends();
                    done.complete(tally);
                } else if (step.rate() != Step.FLAT_OUT && step.rate() < BUSY_RATE * loops) {
                    loop.schedule(this::tick, tickNanos, NANOSECONDS);
                } else {
                    loop.execute(this::rest);
                }
            } catch (RuntimeException e) {
                done.completeExceptionally(e);
            }
        }

        /** No answer ends this sleep, and Netty's own would last whole milliseconds. */
        private void rest() {
            LockSupport.parkNanos(tickedNanos + tickNanos - System.nanoTime());
            // A scheduled task runs after the loop has polled, so requests find connections that are still in the cache.
            loop.schedule(this::tick, 0, NANOSECONDS);
        }

        /** Sends the payments that are due, and returns whether the step has more. */
        private boolean arrive(long nowNanos) {
            for (int sent = 0; sent < BURST && outstandingPayments < window; sent++) {
                if (step.rate() == Step.FLAT_OUT) dueNanos = nowNanos;
                if (isDue(flashDueNanos, nowNanos) && flashDueNanos - dueNanos <= 0) {
                    traffic.arrive(Kind.FLASH_PAYMENT, flashDueNanos);
                    flashDueNanos += gapNanos(step.flashRate());
                } else if (isDue(dueNanos, nowNanos)) {
                    traffic.arrive(Kind.PAYMENT, dueNanos);
                    if (step.rate() != Step.FLAT_OUT) dueNanos += gapNanos(step.rate() * ramp());
                } else {
                    break;
                }
            }
            return dueNanos - endNanos < 0 || flashDueNanos - endNanos < 0;
        }

        private long unsent(long nextDueNanos, int rate) {
            return Math.max(0, endNanos - nextDueNanos) * rate / loops / 1_000_000_000;
        }

        private boolean isDue(long nanos, long nowNanos) {
            return nanos - nowNanos <= 0 && nanos - endNanos < 0;
        }

        private double ramp() {
            return Math.clamp(2.0 * (dueNanos - startNanos + 1) / (measureNanos - startNanos + 1),
                    step.warmUp().isZero() ? 1 : 0.05, 1);
        }

        private long gapNanos(double rate) {
            return (long) (random.nextExponential() * 1e9 * loops / rate);
        }
    }
}
