package org.payledger.consensus.core;

import java.util.Collection;

/**
 * Chooses when a leader tries to spread an entry, and so to {@linkplain RaftLog#secured secure} it with one fsync instead of two.
 * While it tries, every follower gets each entry at once, and no write is begun and no follower is told for the sake of a commit
 * alone. If the last follower is late, the commit is recorded after all. None of this is needed for safety.
 */
final class Shortcut {
    /** The cluster version from which a spread entry is secured. */
    static final int VERSION = 8;
    /** After it has stopped paying, it is left alone for this many ticks, doubled for each time in a row. */
    private static final int REST_TICKS = 10;
    private static final int MAX_DOUBLINGS = 5;
    private static final int FADING = 32;
    private static final long NEVER = Long.MAX_VALUE;

    private final Raft raft;
    private final RaftLog log;
    private final Collection<Progress> followers;
    private boolean open;
    private long spread;
    /** The commit that was last given up on. The followers are not waited for again until they have it. */
    private long missed;
    /** The commit that has waited longest to be spread, and since when. */
    private long awaited;
    private long awaitedSince = NEVER;
    private long usualWaitNanos;
    private int restingTicks;
    private int openTicks;
    private int doublings;

    Shortcut(Raft raft, Collection<Progress> followers) {
        this.raft = raft;
        this.followers = followers;
        log = raft.log;
    }

    /** The last entry that has been spread under this leader, or 0. */
    long spread() {
        return spread;
    }

    boolean isTaken() {
        return open && spread >= missed;
    }

    /** Called with each tick. */
    void review(boolean maySpread) {
        if (usualWaitNanos > raft.usualWriteNanos) {
            doublings = openTicks > REST_TICKS << MAX_DOUBLINGS ? 0 : Math.min(doublings + 1, MAX_DOUBLINGS);
            restingTicks = REST_TICKS << doublings;
            usualWaitNanos = 0;
            openTicks = 0;
        }
        if (restingTicks > 0) restingTicks--;
        open = maySpread && restingTicks == 0 && !raft.settings.isBusy().getAsBoolean()
                && Quorum.isSpread(log.members(), node -> node == raft.self || isNear(node));
        if (open) openTicks++;
    }

    /** Stops until the next review. */
    void close() {
        open = false;
    }

    void spreadUpTo(long index) {
        Invariant.check(index <= log.commit(), "a spread entry is committed", index, log.commit());
        spread = index;
        log.secureUpTo(spread);
    }

    /** Times the wait between a commit and its securing. Call it at the end of each turn. */
    void watch() {
        if (awaitedSince != NEVER && log.secured() >= awaited) endWait();
        if (!isTaken()) {
            awaitedSince = NEVER;
        } else if (awaitedSince == NEVER && log.commit() > awaited) {
            awaited = log.commit();
            awaitedSince = raft.now;
            if (log.secured() >= awaited) endWait();
        }
    }

    long deadline() {
        return awaitedSince == NEVER || log.secured() >= awaited ? NEVER : awaitedSince + patience();
    }

    void expire() {
        missed = log.commit();
        endWait();
    }

    private long patience() {
        return 2 * raft.usualWriteNanos + raft.timing.heartbeat() / 50;
    }

    private void endWait() {
        usualWaitNanos += (Math.min(raft.now - awaitedSince, patience()) - usualWaitNanos) / FADING;
        awaitedSince = NEVER;
    }

    /** Telling the followers takes a round trip, which must be shorter than the fsync that it saves. An answer may include one. */
    private boolean isNear(int node) {
        for (Progress follower : followers) {
            if (follower.node == node) {
                return follower.isSure() && follower.wasHeardWithin(raft.timing.timeout())
                        && follower.quickestNanos <= 2 * raft.usualWriteNanos && follower.match >= log.base().index()
                        && log.bytesBetween(follower.match, log.commit()) < Leader.NEAR_BYTES;
            }
        }
        return false;
    }
}
