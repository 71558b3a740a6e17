package org.payledger.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * A client's retry budget. Each call that the ledger settles earns one resend, and time earns a few more. So a cluster
 * that falls behind is not given ever more copies of its backlog, and one that recovers gets the retries as fast as it
 * answers them. A retry that finds the budget spent waits its turn, and a copy is not made.
 */
final class Resends {
    static final int MOST_SAVED = 10_000;
    static final int EARNED_IN_SECOND = 1_000;

    private static final Duration TURN = Duration.ofMillis(10);

    private record Retry(Call<?> call, Runnable send) {}

    private final Surroundings surroundings;
    private final LongAdder made = new LongAdder();
    private final LongAdder settled = new LongAdder();
    /**
     * First retries and later ones, of look-ups and of other calls. The four take turns, so that the calls of a shard that is down do
     * not keep all others from a second try, and no payment waits behind a backlog of reads.
     */
    private final List<Deque<Retry>> lines = List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>(),
            new ArrayDeque<>());
    private int turn;
    private double saved = MOST_SAVED;
    private long earnedNanos;

    Resends(Surroundings surroundings) {
        this.surroundings = surroundings;
        earnedNanos = surroundings.nanoTime();
    }

    /** How many times a call was sent again after an attempt that may have been applied. */
    long made() {
        return made.sum();
    }

    void earn(int settledCalls) {
        settled.add(settledCalls);
    }

    synchronized int available() {
        long nowNanos = surroundings.nanoTime();
        saved = Math.min(MOST_SAVED,
                saved + settled.sumThenReset() + (nowNanos - earnedNanos) / 1e9 * EARNED_IN_SECOND);
        earnedNanos = nowNanos;
        return (int) Math.max(0, saved);
    }

    synchronized void spend(int resends) {
        saved -= resends;
        made.add(resends);
    }

    /** Runs {@code send} once the budget allows, unless the call has ended by then. */
    void retry(Call<?> call, Runnable send) {
        synchronized (this) {
            if (anyWaits() || available() == 0) {
                if (!anyWaits()) surroundings.after(TURN, this::release);
                lines.get((call.isLookUp ? 2 : 0) + (call.unsettledAttempts() > 1 ? 1 : 0)).add(new Retry(call, send));
                return;
            }
            spend(1);
        }
        send.run();
    }

    private boolean anyWaits() {
        for (Deque<Retry> line : lines) {
            if (!line.isEmpty()) return true;
        }
        return false;
    }

    private void release() {
        List<Retry> due = new ArrayList<>();
        synchronized (this) {
            int most = available();
            for (; due.size() < most && anyWaits(); turn = (turn + 1) % lines.size()) {
                Retry retry = lines.get(turn).poll();
                if (retry != null && !retry.call().hasEnded()) due.add(retry);
            }
            spend(due.size());
            if (anyWaits()) surroundings.after(TURN, this::release);
        }
        due.forEach(retry -> retry.send().run());
    }
}
