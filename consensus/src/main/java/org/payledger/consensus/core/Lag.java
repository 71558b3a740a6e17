package org.payledger.consensus.core;

/**
 * Keeps a follower that has been far behind from helping to commit anything, until it has a <b>landmark</b>: an entry that repeats the
 * members. If the leader is put back with its memory, only that follower may know of the later commits. A checkpoint keeps the hashes
 * of the entries just after where a member was, and of all landmarks, so the follower can tell in either case.
 */
public final class Lag {
    public static final int VERSION_OF_LANDMARKS = 9;
    /** In entries. */
    public static final int FAR = 4096;
    private static final long NEVER = Long.MAX_VALUE;

    private final Raft raft;
    /** How far the follower had the log, when it was last seen at an entry whose hash was still known. */
    private long seenAt;
    private long countsFrom;

    Lag(Raft raft, int node) {
        this.raft = raft;
        long held = raft.holdings.of(node);
        seenAt = held > 0 ? held : raft.log.last().index();
    }

    /** Takes the follower's word of where its log ends. */
    void isAt(long index) {
        if (isFar()) countsFrom = NEVER;
        if (index >= raft.log.base().index() || index < seenAt) seenAt = index;
    }

    /** The first entry that the follower may help to commit. */
    long countsFrom() {
        return isFar() ? NEVER : countsFrom;
    }

    /** It must have come well within the limit, so that one which hovers there causes few. */
    boolean needsLandmark() {
        return countsFrom == NEVER && raft.log.last().index() - seenAt <= FAR / 2;
    }

    void marked(long index) {
        countsFrom = index;
    }

    private boolean isFar() {
        return raft.log.last().index() - seenAt > FAR
                && raft.settings.clusterVersion().getAsInt() >= VERSION_OF_LANDMARKS;
    }
}
