package org.payledger.server.http;

import org.jspecify.annotations.Nullable;

/**
 * Roughly the last million idempotency keys that this node has worked on. A request that repeats one needs no new
 * claim, and its caller is waiting to learn an outcome, so under overload it goes first. This is only a hint, so the
 * event loops share it without locks.
 */
final class RecentKeys {
    /** The mark of a request with no key. */
    static final int NONE = 0;
    private static final int SLOTS = 1 << 20;

    private final int[] marks = new int[SLOTS];

    static int mark(@Nullable String key) {
        return key == null ? NONE : (int) ((key.hashCode() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }

    boolean contains(int mark) {
        return mark != NONE && marks[mark & (SLOTS - 1)] == mark;
    }

    void add(int mark) {
        if (mark != NONE) marks[mark & (SLOTS - 1)] = mark;
    }
}
