package org.payledger.net;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.payledger.runtime.Loop;

/**
 * Lets the calls of other machines in together, a few milliseconds apart. A leader so makes one log entry and one round of reads for them all.
 * Each of those costs it several packets and a write, however little it holds. A quiet loop holds nothing. Only its loop may use it.
 */
final class Turnstile {
    /** How many packets' time it keeps between openings. */
    private static final int PACKETS_APART = 8;
    private static final int SAVED_OPENINGS = 4;

    private final Loop loop;
    private final long apartNanos;
    private final Runnable open = this::open;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private long opensNanos;
    private boolean due;

    Turnstile(Loop loop, Duration perPacket) {
        this.loop = loop;
        apartNanos = PACKETS_APART * perPacket.toNanos();
        opensNanos = loop.nanoTime();
    }

    void admit(Runnable call) {
        waiting.add(call);
        if (due) return;
        due = true;
        long leftNanos = opensNanos - loop.nanoTime();
        if (leftNanos > 0) loop.schedule(leftNanos, open);
        else
            loop.execute(open);
    }

    private void open() {
        due = false;
        long now = loop.nanoTime();
        opensNanos = now + Math.max(opensNanos - now, -SAVED_OPENINGS * apartNanos) + apartNanos;
        for (Runnable call; (call = waiting.poll()) != null;)
            call.run();
    }
}
