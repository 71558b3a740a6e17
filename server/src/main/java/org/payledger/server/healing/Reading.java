package org.payledger.server.healing;

import org.jspecify.annotations.Nullable;
import org.payledger.server.healing.EventList.Page;
import org.payledger.server.healing.EventList.Window;
import org.payledger.server.http.Problem;

/** How far one window has been read. It outlives a failure, so that no page is read twice. */
final class Reading {
    /** A window with more events is given up and split, since only a finished window moves the position. */
    private static final int MAX_EVENTS = 4_000;

    final Window window;
    @Nullable
    String cursor;
    long events;
    /** The processor's time at the first page, which cannot have held later events. */
    long listedAt = Long.MAX_VALUE;
    boolean finished;

    Reading(Window window) {
        this.window = window;
    }

    long seconds() {
        return window.to() - window.from();
    }

    boolean isTooWide() {
        return !finished && events > MAX_EVENTS && seconds() > 1;
    }

    void restart() {
        cursor = null;
        events = 0;
    }

    void advance(Page page) {
        if (cursor != null && cursor.equals(page.next())) throw Problem.unavailable("the list repeats its cursor");
        if (page.date() != null) listedAt = Math.min(listedAt, page.date().getEpochSecond());
        events += page.events().size();
        cursor = page.next();
        finished = cursor == null;
    }
}
