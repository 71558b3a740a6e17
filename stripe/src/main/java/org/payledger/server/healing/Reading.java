package org.payledger.server.healing;

import org.jspecify.annotations.Nullable;
import org.payledger.server.healing.EventList.Page;
import org.payledger.server.healing.EventList.Window;
import org.payledger.server.http.Problem;

/** How far one window has been read. It outlives a failure, so that no page is read twice. */
final class Reading {
    /** A window with more events is given up and split, since only a finished window moves the position. */
    private static final int MAX_EVENTS = 4_000;
    private static final int SHRINKING = 8;

    final Window window;
    /** Whether the window has been read to its end before. */
    final boolean isRepeat;
    /** Whether it will not be read again for the events that name lost payments. */
    final boolean isLast;
    @Nullable
    String cursor;
    long events;
    /** One of the events that name lost payments. */
    @Nullable
    Wait lost;
    long lostEvents;
    /** The processor's time at the first page, which cannot have held later events. */
    long listedAt = Long.MAX_VALUE;
    boolean finished;
    /** Whether even a page of one event is too large to read. */
    boolean blocked;

    /** Those of the events that may be from outside the window. */
    private long overrun;
    private long largestPage = Integer.MAX_VALUE;

    private Reading(Window window, boolean isRepeat, boolean isLast) {
        this.window = window;
        this.isRepeat = isRepeat;
        this.isLast = isLast;
    }

    static Reading first(Window window) {
        return new Reading(window, false, false);
    }

    static Reading again(Window window, boolean isLast) {
        return new Reading(window, true, isLast);
    }

    long seconds() {
        return window.to() - window.from();
    }

    boolean isTooWide() {
        return !finished && (events - overrun > MAX_EVENTS || blocked) && seconds() > 1 && !isRepeat;
    }

    /** How many events to ask for next. */
    int limit(int wanted) {
        return (int) Math.min(wanted, largestPage);
    }

    /** Notes that a page of so many events was too large or too slow. Pages grow again as they succeed. */
    void shrink(int limit) {
        largestPage = Math.max(1, limit / SHRINKING);
    }

    void noteLost(Wait reason) {
        lost = reason;
        lostEvents++;
    }

    void restart() {
        cursor = null;
        events = 0;
        overrun = 0;
        lostEvents = 0;
    }

    void advance(Page page) {
        if (cursor != null && cursor.equals(page.next())) throw Problem.unavailable("the list repeats its cursor");
        if (page.date() != null) listedAt = Math.min(listedAt, page.date().getEpochSecond());
        events += page.events().size();
        if (page.overruns()) overrun += page.events().size();
        cursor = page.next();
        finished = cursor == null;
        largestPage = Math.min(Integer.MAX_VALUE, 2 * largestPage);
    }
}
