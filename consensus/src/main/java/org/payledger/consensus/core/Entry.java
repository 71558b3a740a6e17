package org.payledger.consensus.core;

import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One entry of a replicated log. Its data never changes. */
public record Entry(Position position, Kind kind, byte[] data) {
    /** What an entry's data is. The log and the wire carry the ordinal. */
    public enum Kind {
        /** Bytes for the state machine. */
        DATA,
        /** A {@link Membership}, which takes effect as soon as it is in a log. */
        MEMBERS,
        /** The nonces of replicas that ask to become sure. Every leader begins with one, which may be empty. */
        WELCOME
    }

    private static final long ODD_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** Makes the entry that follows a position. */
    public static Entry after(Position previous, long term, Kind kind, byte[] data) {
        CRC32C checksum = new CRC32C();
        checksum.update(kind.ordinal());
        checksum.update(data);
        long mixed = (Long.rotateLeft(previous.hash(), 29) + (term << 32) + checksum.getValue()) * ODD_MULTIPLIER;
        return new Entry(new Position(term, previous.index() + 1, mixed == 0 ? 1 : mixed), kind, data);
    }

    /** Whether it comes straight after a position. An entry with no hash shows that by its index alone. */
    public boolean follows(Position previous) {
        return position.hash() == 0
                ? index() == previous.index() + 1
                : position.equals(after(previous, position.term(), kind, data).position());
    }

    public long index() {
        return position.index();
    }

    public Summary summary() {
        return new Summary(position, data.length, kind == Kind.MEMBERS ? Membership.decode(data) : null);
    }

    /** What is kept in memory of every entry, however old. */
    public record Summary(Position position, int bytes, @Nullable Membership members) {}
}
