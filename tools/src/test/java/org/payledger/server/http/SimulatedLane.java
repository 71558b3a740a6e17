package org.payledger.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The production rule of admission for one lane of a simulated loop, in front of work that has no HTTP. */
public final class SimulatedLane {
    private static final int COST = 1 << 10;
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final org.payledger.runtime.Loop loop;
    private final Admission admission;
    private long turnNanos;
    private boolean turnDue;
    private boolean ticking;

    /** @param room how many requests may be under way, however few it has finished lately */
    public SimulatedLane(org.payledger.runtime.Loop loop, Lane lane, int room) {
        this.loop = loop;
        admission = new Admission(lane, (long) room * COST, 16L * room * COST, loop::nanoTime);
        turnNanos = loop.nanoTime();
    }

    /** Call it on the loop. If the caller gives up while it waits, the future never completes. */
    public <T> CompletableFuture<T> admit(BooleanSupplier waiting, Supplier<CompletableFuture<T>> work,
            Predicate<T> served, T refusal) {
        var answer = new CompletableFuture<T>();
        advance();
        admission.join(this, new Admission.Waiter() {
            @Override
            public boolean isWaiting() {
                return waiting.getAsBoolean();
            }

            @Override
            public void start() {
                admission.started(COST);
                work.get().whenComplete((result, failure) -> {
                    admission.finished(COST, 0, failure == null && served.test(result));
                    wake();
                    if (failure == null) answer.complete(result);
                    else
                        answer.completeExceptionally(failure);
                });
            }

            @Override
            public void refuse() {
                answer.complete(refusal);
            }
        });
        wake();
        return answer;
    }

    private void wake() {
        if (turnDue || !admission.hasWaiters()) return;
        turnDue = true;
        loop.execute(this::turn);
    }

    private void turn() {
        turnDue = false;
        advance();
        admission.refuseSome();
        if (admission.startSome()) wake();
        if (ticking || !admission.hasWaiters()) return;
        ticking = true;
        loop.schedule(TICK_NANOS, () -> {
            ticking = false;
            wake();
        });
    }

    private void advance() {
        long now = loop.nanoTime();
        admission.advance(now - turnNanos);
        turnNanos = now;
    }
}
