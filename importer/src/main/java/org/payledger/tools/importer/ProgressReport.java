package org.payledger.tools.importer;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import org.payledger.server.api.Times;
import org.payledger.tools.cli.Output;

/** Tells the operator how far the import is, and what it waits for. */
final class ProgressReport {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private final PrintWriter err;
    private long shownNanos = System.nanoTime();
    private long workedNanos;
    private long bytesDone;
    private long recordsDone;
    private String awaited = "";

    ProgressReport(PrintWriter err) {
        this.err = err;
    }

    /** A line of an export may have anything in it, and is quoted in complaints. */
    void say(String sentence) {
        err.println(Output.text(sentence));
        err.flush();
    }

    /** Says it only if it is not what was said last. */
    void waiting(String sentence) {
        if (!sentence.equals(awaited)) say(sentence);
        awaited = sentence;
    }

    /** Counts work towards the rate, which leaves out the time spent waiting for files. */
    void worked(long nanos, long bytes, long records) {
        workedNanos += nanos;
        bytesDone += bytes;
        recordsDone += records;
    }

    /** Shows the progress, if it has not lately. */
    void applying(int file, int lastListed, long bytesLeft, Tally tally) {
        if (System.nanoTime() - shownNanos < PERIOD.toNanos() || bytesDone == 0) return;
        shownNanos = System.nanoTime();
        Duration left = Duration.ofNanos((long) ((double) Math.max(0, bytesLeft) / bytesDone * workedNanos));
        say(String.format(Locale.ROOT, "File %,d of %,d: %s, %,.0f a second. About %d:%02d:%02d is left.", file,
                lastListed,
                describe(tally), recordsDone * 1e9 / workedNanos, left.toHours(), left.toMinutesPart(),
                left.toSecondsPart()));
    }

    static String describe(Tally tally) {
        return String.format(Locale.ROOT, "%,d records", tally.records())
                + (tally.records() == 0 ? "" : " up to " + Times.format(tally.timeMicros()));
    }
}
