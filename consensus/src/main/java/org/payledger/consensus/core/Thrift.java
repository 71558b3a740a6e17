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

    Thrift(Raft raft, Collection<Progress> followers) {
        this.raft = raft;
        this.followers = followers;
    }

    /** Chooses the spares, keeping the present ones where it can. */
    void review(boolean membersAreSettled) {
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

    /** @param spreads whether the spares are to get each entry at once. They still get no message without one */
    boolean holdsBack(Progress follower, boolean spreads) {
        return follower.spare && !late && follower.unsentBytes() < (spreads ? 1 : SPARE_BYTES);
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
