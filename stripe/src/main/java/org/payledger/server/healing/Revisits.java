package org.payledger.server.healing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.payledger.server.healing.EventList.Window;

/**
 * The windows that have events about payments which a restore or a forced quorum lost. There may be any number of such
 * events, and their payments come back only if callers send them again. So the events are not kept, and their windows
 * are read again. The saved position stays before the oldest. Any thread may use it.
 */
final class Revisits {
    /** These take about an hour. */
    private static final int MAX_ATTEMPTS = 18;

    private record Revisit(Wait reason, long events, Reading next) {
        Revisit(Wait reason, long events) {
            this(reason, events, Reading.again(reason.window(), reason.attempts() >= MAX_ATTEMPTS));
        }
    }

    private final Map<Window, Revisit> windows = new HashMap<>();

    /** A window that waits already keeps its turn. */
    synchronized void add(Wait reason, long events) {
        windows.putIfAbsent(reason.window(), new Revisit(reason, events));
    }

    /** The readings whose pause is over, those that have waited longest first. */
    synchronized List<Reading> due(int most) {
        long now = System.nanoTime();
        return windows.values().stream().filter(revisit -> revisit.reason.isOver())
                .sorted(Comparator.comparingLong(revisit -> revisit.reason.last().nanos() - now))
                .limit(most).map(Revisit::next).toList();
    }

    /** Notes what came of a reading that was due. One that is not finished goes on later from the same page. */
    synchronized void note(Reading reading) {
        Wait lost = reading.lost;
        windows.computeIfPresent(reading.window, (_, revisit) -> {
            Wait reason = revisit.reason;
            if (!reading.finished) {
                return new Revisit(reason.prolong(reason.event(), reason.cause()), revisit.events, reading);
            }
            return lost == null ? null : new Revisit(reason.prolong(lost.event(), lost.cause()), reading.lostEvents);
        });
    }

    synchronized long events() {
        return windows.values().stream().mapToLong(Revisit::events).sum();
    }

    synchronized Optional<Wait> oldest() {
        return windows.values().stream().map(Revisit::reason)
                .min(Comparator.comparingLong(reason -> reason.window().from()));
    }

    synchronized void clear() {
        windows.clear();
    }
}
