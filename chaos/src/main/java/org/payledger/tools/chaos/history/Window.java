package org.payledger.tools.chaos.history;

import java.util.Locale;

/** Something happened no earlier than {@code start} and no later than {@code end}. */
public record Window(long start, long end) {
    public static final Window ANY_TIME = new Window(0, Long.MAX_VALUE);

    /** When something that several requests asked for happened: after the first was sent, before the first answer. */
    public Window firstOf(Window other) {
        return new Window(Math.min(start, other.start), Math.min(end, other.end));
    }

    /** Whether this was certainly over when the other began. */
    public boolean before(Window other) {
        return end < other.start;
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "[%.6f s, %s]", start / 1e9,
                end == Long.MAX_VALUE ? "never" : String.format(Locale.ROOT, "%.6f s", end / 1e9));
    }
}
