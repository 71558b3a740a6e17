package org.payledger.server.host.log;

/**
 * Whether a replica's state holds an outcome that nothing has vouched for: no replica of another origin, no clean check of the rows, and
 * no rehearsal. An entry is applied before it is confirmed, so such an outcome may come of a wrong row, and cannot be taken back.
 *
 * <p>An outcome counts as unvouched from the moment it is applied until there is word to the contrary, so a lost message or a crash can
 * only make a replica more careful. Only the leader hears that word, and each of its {@linkplain Batch entries} passes it on. A checkpoint says
 * whether it holds such an outcome. All times are the shard's after an entry, and rise with each. It belongs to the thread that applies the log.
 */
public final class UnvouchedWrites {
    /** Of the latest entry that made an outcome and was not rehearsed here. */
    private long writtenTime = -1;
    private long vouchedTime = -1;
    /** The latest state that was confirmed while it led. No entry may tell of that yet, so it is kept for a replay that comes to the same state. */
    private long confirmedTime = -1;
    private long confirmedDigest;

    /** Takes the state of a checkpoint. */
    public void restored(long time, long digest, boolean isUnvouched) {
        writtenTime = -1;
        vouchedTime = -1;
        applied(time, digest, isUnvouched);
    }

    /** @param isUnvouched whether the entry has made a transaction or a refusal, and was not rehearsed here */
    public void applied(long time, long digest, boolean isUnvouched) {
        if (isUnvouched) writtenTime = time;
        if (!exist() || (time == confirmedTime && digest == confirmedDigest)) vouchedFor(time);
    }

    /** Takes the confirmation of one of its own entries. */
    public void confirmed(long time, long digest) {
        if (time > confirmedTime) {
            confirmedTime = time;
            confirmedDigest = digest;
        }
        vouchedFor(time);
    }

    /** Takes the word of a leader whose state is known to be the same as this replica's up to that time. */
    public void vouchedFor(long time) {
        vouchedTime = Math.max(vouchedTime, time);
    }

    /** Up to when every outcome is vouched for, or -1. */
    public long vouchedTime() {
        return vouchedTime;
    }

    /** A time before which the state has no such outcome. */
    public long beforeTime() {
        return exist() ? vouchedTime + 1 : Long.MAX_VALUE;
    }

    public boolean exist() {
        return writtenTime > vouchedTime;
    }
}
