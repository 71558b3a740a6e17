package org.payledger.tools.bench;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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
    private static final long TICK_MICROS = 250;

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
            Future<?> ticks = loop.scheduleAtFixedRate(run::tick, 0, TICK_MICROS, MICROSECONDS);
            run.done.whenComplete((_, _) -> ticks.cancel(false));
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
        private long dueNanos;
        private long flashDueNanos;

        Run(Step step, long startNanos) {
            this.step = step;
            this.startNanos = startNanos;
            measureNanos = startNanos + step.warmUp().toNanos();
            endNanos = measureNanos + step.measured().toNanos();
            window = Math.ceilDiv(step.inFlight(), loops);
            dueNanos = startNanos;
            flashDueNanos = step.flashRate() > 0 ? endNanos - step.measured().toNanos() / 2 : endNanos;
        }

        void tick() {
            try {
                long nowNanos = System.nanoTime();
                boolean arriving = nowNanos - endNanos < GRACE_NANOS && arrive(nowNanos);
                if (!traffic.announceDue(nowNanos) && !arriving && outstanding == 0) {
                    tally.unsent = unsent(dueNanos, step.rate()) + unsent(flashDueNanos, step.flashRate());
                    tally.resends += sender.resends();
                    done.complete(tally);
                }
            } catch (RuntimeException e) {
                done.completeExceptionally(e);
            }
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
