package org.payledger.consensus.core;

import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Saves a leader packets by sending at once only to a bare majority. Each other voter is a <em>spare</em>, and gets its
 * entries together with its heartbeats. If the majority is late, the spares get them at once, and one that answers
 * first takes the place of a follower that it has overtaken.
 */
final class Thrift {
    private static final int SPARE_BYTES = 64 << 10;
    private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long NEVER = Long.MAX_VALUE;

    private final Raft raft;
    private final Collection<Progress> followers;
    private long waitingSince = NEVER;
    private long usualNanos;
    private boolean late;
    private boolean hasTimeToSpare;

    Thrift(Raft raft, Collection<Progress> followers) {
        this.raft = raft;
        this.followers = followers;
    }

    /** Chooses the spares, keeping the present ones where it can. */
    void review(boolean membersAreSettled) {
        hasTimeToSpare = !raft.settings.isBusy().getAsBoolean();
        Membership members = raft.log.members();
        boolean saves = raft.settings.thrifty() && membersAreSettled && raft.trust() == Trust.SURE;
        int needed = members.voters().size() / 2;

        for (Progress follower : followers) {
            boolean fit = saves && members.isActive(follower.node) && follower.isSure()
                    && follower.wasHeardWithin(raft.timing.timeout());
            follower.spare = fit && (follower.spare || needed-- <= 0);
        }
        for (Progress follower : followers) {
            if (follower.spare && needed-- > 0) follower.spare = false;
        }
    }

    boolean holdsBack(Progress follower) {
        return follower.spare && !late && follower.unsentBytes() < (isPrompt(follower) ? 1 : SPARE_BYTES);
    }

    /**
     * A leader with time to spare sends a near spare each entry at once, though no message without one. It has then most likely synced
     * the entry by the time that the commit is recorded, so that the answer survives a machine that is put back with its memory.
     */
    private boolean isPrompt(Progress spare) {
        return hasTimeToSpare && spare.quickestNanos <= 2 * raft.usualWriteNanos;
    }

    /** Notes whether anything that has been sent waits for a quorum. */
    void waiting(boolean waits) {
        if (!waits) waitingSince = NEVER;
        else if (waitingSince == NEVER) waitingSince = raft.now;
    }

    /** Notes that a quorum has answered. */
    void answered() {
        if (waitingSince != NEVER) {
            usualNanos += (Math.min(raft.now - waitingSince, 2 * usualNanos + SLACK_NANOS) - usualNanos) / 8;
        }
        waitingSince = NEVER;
        late = false;
    }

    /** Lets a spare whose answer has completed a quorum replace a follower that is behind it. */
    void promote(Progress spare) {
        // One that gets each entry at once is often first, without being the better choice.
        if (isPrompt(spare) && !late) return;
        for (Progress other : followers) {
            if (spare.spare && !other.spare && other.isSure() && other.round < spare.round) {
                other.spare = true;
                spare.spare = false;
            }
        }
    }

    long deadline() {
        boolean watched = raft.settings.thrifty() && !late && waitingSince != NEVER;
        return watched ? waitingSince + 2 * usualNanos + SLACK_NANOS : NEVER;
    }

    void expire() {
        late = true;
    }
}
