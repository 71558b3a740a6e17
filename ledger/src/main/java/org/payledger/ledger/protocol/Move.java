package org.payledger.ledger.protocol;

/**
 * The passing of the slots from {@code from} up to but not including {@code to} between two shards.
 *
 * @param started the source's clock when it began, which tells this move from any other
 */
public record Move(int from, int to, int source, int target, long started) {
    public boolean overlaps(Move other) {
        return from < other.to && other.from < to;
    }

    public boolean covers(int slot) {
        return slot >= from && slot < to;
    }
}
