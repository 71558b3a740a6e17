package org.payledger.ledger.protocol;

/**
 * The passing of the slots from {@code from} up to but not including {@code to} between two shards.
 *
 * @param started the source's clock when it began, which orders the moves of a slot
 */
public record Move(int from, int to, int source, int target, long started) {
    public boolean overlaps(Move other) {
        return from < other.to && other.from < to;
    }

    /** Whether the other is this move, or the same for fewer slots. */
    public boolean includes(Move other) {
        return started == other.started && target == other.target && from <= other.from && other.to <= to;
    }

    public boolean covers(int slot) {
        return slot >= from && slot < to;
    }
}
