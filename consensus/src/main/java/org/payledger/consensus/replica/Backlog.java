package org.payledger.consensus.replica;

import java.util.concurrent.TimeUnit;

/**
 * Whether a follower has applied enough to count as caught up. If another replica then fails, every answer waits for this one to
 * confirm it, and so for its backlog. It must therefore come close to count, and may then fall further behind before it ceases to.
 */
final class Backlog {
    private static final long CLOSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long FAR_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** One that has been neither close nor far for this long is as close as it will get. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long targetIndex = -1;
    private long targetAt;
    private long reachedAt = -FAR_NANOS;
    private long farAt;
    private boolean caughtUp;

    /** @param commit what a present leader has called committed, or -1 if none has said */
    void note(long applied, long commit, long now) {
        if (now - reachedAt >= FAR_NANOS) {
            caughtUp = false;
            farAt = now;
        }
        // Until a leader has said what is committed now, an older target says nothing.
        if (commit < 0 || targetIndex < 0) aimAt(commit, now);
        if (targetIndex < 0 || applied < targetIndex) return;
        caughtUp |= applied >= commit || now - targetAt < CLOSE_NANOS || now - farAt >= PATIENCE_NANOS;
        reachedAt = now;
        aimAt(Math.max(applied, commit), now);
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    private void aimAt(long index, long now) {
        targetIndex = index;
        targetAt = now;
    }
}
