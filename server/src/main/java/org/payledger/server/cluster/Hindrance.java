package org.payledger.server.cluster;

/**
 * How much a node's machine has lately held it up. Only a comparison with another node means anything, since all of them may
 * be on slow disks or share a few cores.
 *
 * @param stalledPercent the share of the time in which its loop was due and was not run
 * @param writeMillis how long even the quickest write of its logs took
 */
record Hindrance(int stalledPercent, int writeMillis) {
    static final Hindrance NONE = new Hindrance(0, 0);
    private static final int HARMFUL_PERCENT = 20;
    private static final int HARMFUL_MILLIS = 30;
    /** No change of role makes so large a difference, so one move of leadership cannot cause the next. */
    private static final int FAR_WORSE = 4;

    boolean isFarWorseThan(Hindrance other) {
        return severity() >= 1 && severity() >= FAR_WORSE * other.severity();
    }

    /** Whether the node's own callers would do better at the other. A slow disk holds up only the shards that a node leads. */
    boolean stallsFarMoreThan(Hindrance other) {
        return new Hindrance(stalledPercent, 0).isFarWorseThan(new Hindrance(other.stalledPercent, 0));
    }

    Hindrance orWorse(Hindrance other) {
        return other.severity() > severity() ? other : this;
    }

    /** A sentence for an operator. Stalls come first, since they make writes look slow too. */
    String describe() {
        return (stalledPercent >= HARMFUL_PERCENT
                ? "its machine is slow: it has lately stalled for at least " + stalledPercent + "% of the time"
                : "its disk is slow: every write has lately taken " + writeMillis + " ms or more")
                + ", so it leaves the lead to other nodes";
    }

    private double severity() {
        return Math.max((double) stalledPercent / HARMFUL_PERCENT, (double) writeMillis / HARMFUL_MILLIS);
    }
}
