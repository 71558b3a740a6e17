package org.payledger.consensus.core;

/**
 * Names a log entry and the whole history before it.
 *
 * @param hash of this entry and the hash before it; 0 for a group's first entries and for those that 0.3.0 wrote
 */
public record Position(long term, long index, long hash) {
    public static final Position START = new Position(0, 0, 0);
    /** The index of the founding entry of a group that starts from a checkpoint. It is 1 otherwise. */
    public static final long LAST_FOUNDING_INDEX = 3;

    /** Orders logs as elections do: by term, then by index. */
    public boolean isBehind(Position other) {
        return term != other.term ? term < other.term : index < other.index;
    }

    /** Whether a log that ends here holds only what its group was founded with. */
    public boolean isFounding() {
        return term <= 1 && index <= LAST_FOUNDING_INDEX && hash == 0;
    }

    @Override
    public String toString() {
        return "entry " + index + " of term " + term;
    }
}
