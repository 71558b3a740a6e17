package org.payledger.tools.cli;

import java.io.Console;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * A count of work done, shown on standard error: one line that is redrawn at a terminal, and a line every five seconds
 * elsewhere. Any thread may add to it.
 */
public final class Progress implements AutoCloseable {
    private final PrintWriter err;
    private final String unit;
    private final boolean terminal = Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private final long startNanos = System.nanoTime();
    private final LongAdder count = new LongAdder();
    private final ScheduledExecutorService timer = Executors
            .newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().name("progress").factory());

    /** Starts showing progress. {@code unit} is what is counted, such as "accounts". */
    public Progress(PrintWriter err, String unit) {
        this.err = err;
        this.unit = unit;
        long periodMillis = terminal ? 250 : 5_000;
        timer.scheduleAtFixedRate(() -> show(!terminal), periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }

    public void add(long done) {
        count.add(done);
    }

    public long count() {
        return count.sum();
    }

    /** Shows the final count. */
    @Override
    public void close() {
        timer.close();
        show(true);
    }

    private void show(boolean endLine) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long done = count();
        err.printf(Locale.ROOT, "%s%,d %s in %.1f s (%,.0f/s)%s", terminal ? "\r\033[K" : "", done, unit, seconds,
                done / seconds, endLine ? "\n" : "");
        err.flush();
    }
}
