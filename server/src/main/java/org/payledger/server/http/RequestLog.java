package org.payledger.server.http;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Unavailable.Blame;

/**
 * Logs the requests of one loop that were slow or failed, with the caller's trace and the time of each step. A line names the
 * route and not the path, so it holds no account, key or other text of a caller's.
 */
final class RequestLog {
    static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Under overload most requests fail, and their lines must cost next to nothing. */
    static final int LINES_PER_SECOND = 5;

    /** The time of a step that was not reached. */
    static final long NEVER = Long.MIN_VALUE;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Pattern TRACEPARENT = Pattern.compile("[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");

    /** When a request reached each step, by {@link System#nanoTime}. */
    record Steps(long arrivedNanos, long startedNanos, long keyReservedNanos, long answeredNanos) {}

    private final Consumer<String> lines;
    private long windowNanos;
    private int inWindow;
    private long leftOut;

    RequestLog(Consumer<String> lines) {
        this.lines = lines;
    }

    /** Pages and operators' requests may wait by design, and a failed health check is an answer like any other. */
    static boolean isNotable(Lane lane, int status, long tookNanos) {
        if (status == 429 || status >= 500) return lane != Lane.PUBLIC;
        return tookNanos >= SLOW_NANOS && (lane == Lane.WRITES || lane == Lane.NOTIFICATIONS || lane == Lane.READS);
    }

    /** Whether one more line may be written now. If not, the next line counts it. */
    boolean admits(long nowNanos) {
        if (inWindow == 0 || nowNanos - windowNanos >= SECOND_NANOS) {
            windowNanos = nowNanos;
            inWindow = 0;
        }
        if (inWindow == LINES_PER_SECOND) {
            leftOut++;
            return false;
        }
        inWindow++;
        return true;
    }

    /** @param traceparent is left out unless it has the form of W3C Trace Context */
    void write(String route, int status, String traceparent, Steps steps, @Nullable Blame blame) {
        var line = new StringBuilder(status == 429 || status >= 500 ? "Failed" : "Slow").append(" request: route=\"")
                .append(route).append("\" status=").append(status);
        if (TRACEPARENT.matcher(traceparent).matches()) line.append(" traceparent=").append(traceparent);
        add(line, "total", steps.arrivedNanos, steps.answeredNanos);
        if (steps.startedNanos == NEVER) {
            add(line, "queue", steps.arrivedNanos, steps.answeredNanos);
        } else {
            add(line, "queue", steps.arrivedNanos, steps.startedNanos);
            boolean apart = steps.keyReservedNanos != NEVER;
            if (apart) add(line, "reserve_key", steps.startedNanos, steps.keyReservedNanos);
            add(line, "execute", apart ? steps.keyReservedNanos : steps.startedNanos, steps.answeredNanos);
        }
        if (blame != null) {
            line.append(" shard=").append(blame.shard()).append(" reason=shard_")
                    .append(blame.trouble().name().toLowerCase(Locale.ROOT));
        } else if (status == 429 && steps.startedNanos == NEVER) {
            line.append(" reason=node_full");
        }
        if (leftOut > 0) line.append(" left_out=").append(leftOut);
        leftOut = 0;
        lines.accept(line.toString());
    }

    private static void add(StringBuilder line, String step, long fromNanos, long toNanos) {
        line.append(String.format(Locale.ROOT, " %s_ms=%.1f", step, (toNanos - fromNanos) / 1e6));
    }
}
