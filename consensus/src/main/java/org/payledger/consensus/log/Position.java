package org.payledger.consensus.log;

/** Names a log entry. Positions are ordered as elections order logs: by term, then by index. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position START = new Position(0, 0);

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isBehind(Position other) {
        return compareTo(other) < 0;
    }
}
