package org.payledger.consensus.core;

/**
 * Which of a group's histories a replica belongs to. Each forced quorum begins a new one, which overrules those before
 * it. Terms and positions can be compared only within a lineage.
 *
 * @param id rises with the date of the force request, and decides between quorums that were forced out of each other's reach
 * @param fromIndex the last entry that the latest forced quorum kept
 */
public record Lineage(int forcedQuorums, long id, long fromIndex) {
    public static final Lineage FIRST = new Lineage(0, 0, 0);
    /** Stands for a lineage of which only is known that it was forced. Any real one of those overrules it. */
    public static final Lineage EARLIEST_FORCED = new Lineage(1, 0, 0);

    /** The id of an order of this date. */
    public static long idAt(long dateMicros, long nonce) {
        return dateMicros << 10 | (nonce & 1023);
    }

    /** The date of its force request, by the survivor's clock. */
    public long dateMicros() {
        return id >> 10;
    }

    public boolean overrules(Lineage other) {
        return forcedQuorums != other.forcedQuorums ? forcedQuorums > other.forcedQuorums : id > other.id;
    }

    /**
     * Whether it overrules the other only by having been forced more often, though the other's force request is the later. The operator
     * has then most likely given it up for the other.
     */
    public boolean disputes(Lineage other) {
        return overrules(other) && other.id > id && id != EARLIEST_FORCED.id;
    }
}
