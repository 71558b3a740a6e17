package org.payledger.server.cluster;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;

/**
 * How much a node's machine has lately held it up. Only a comparison with another node means anything, since all of them may
 * be on slow disks or share a few cores.
 *
 * @param stalledPercent of the time in which its loop wanted to run, the share that the machine withheld
 * @param writeMillis how long even the quickest write of its logs took
 * @param harmed see {@link #stallsHarm}
 * @param frozenPercent the same share, counting only stalls far longer than a wait for a crowded core
 */
record Hindrance(int stalledPercent, int writeMillis, @Since(value = 7, ignorable = true) @Nullable Boolean harmed,
        @Since(value = 9, ignorable = true) @Nullable Integer frozenPercent) {
    static final Hindrance NONE = new Hindrance(0, 0, false, 0);
    static final int HARMFUL_PERCENT = 20;

    /** A node that gets more than half of its time still helps with the callers. */
    private static final int USELESS_PERCENT = 50;
    /** Beyond this, two machines differ only by chance. */
    private static final int MOST_PERCENT = 80;
    private static final int HARMFUL_MILLIS = 30;
    /** No change of role makes so large a difference, so one move of leadership cannot cause the next. */
    private static final int FAR_WORSE = 4;

    /** Whether the stalls have been long enough to hold up callers. Release 0.6.0 tells only of stalls that have lasted. */
    boolean stallsHarm() {
        return harmed == null ? stalledPercent >= HARMFUL_PERCENT : harmed;
    }

    boolean harms() {
        return stallsHarm() || writesHarm();
    }

    boolean writesHarm() {
        return writeMillis >= HARMFUL_MILLIS;
    }

    boolean isFarWorseThan(Hindrance other) {
        return harms() && severity() >= FAR_WORSE * other.severity();
    }

    /** Whether the node's own callers would do better at the other. A slow disk holds up only the shards that a node leads. */
    boolean stallsFarMoreThan(Hindrance other) {
        return stallsHarm() && (isFarMore(stalledPercent, other.stalledPercent)
                || (frozenPercent != null && other.frozenPercent != null
                        && isFarMore(frozenPercent, other.frozenPercent)));
    }

    private static boolean isFarMore(int percent, int otherPercent) {
        return percent >= USELESS_PERCENT && delayOf(percent) >= FAR_WORSE * delayOf(otherPercent);
    }

    /** A sentence for an operator. Stalls come first, since they make writes look slow too. */
    String describe() {
        return (stallsHarm()
                ? "its machine is slow: it has lately stalled for " + stalledPercent
                        + "% of the time in which it had work"
                : "its disk is slow: every write has lately taken " + writeMillis + " ms or more")
                + ", so it leaves the lead to other nodes";
    }

    private double severity() {
        return Math.max(delayOf(stalledPercent) / delayOf(HARMFUL_PERCENT), (double) writeMillis / HARMFUL_MILLIS);
    }

    /** How long the stalls are beside the work. */
    private static double delayOf(int stalledPercent) {
        int percent = Math.min(stalledPercent, MOST_PERCENT);
        return percent / (100.0 - percent);
    }
}
