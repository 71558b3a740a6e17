package org.payledger.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The connections of one event loop and the memory that they hold, and who gives way when either runs short. A
 * <b>stranger</b> is a connection that has yet to show a good API key or signature.
 */
final class Occupancy implements Occupant.Roster {
    /** Strangers keep this share of the connections, since every caller begins as one. */
    private static final int STRANGERS_SHARE = 8;
    private static final long QUIET_NANOS = SECONDS.toNanos(1);
    private static final int MOST_LOOKS = 32;

    private record Holder(Occupant connection, double byteNanos) {}

    private final long memoryBytes;
    private final SequencedSet<Occupant> strangers = new LinkedHashSet<>();
    private final SequencedSet<Occupant> known = new LinkedHashSet<>();
    private long heldBytes;

    Occupancy(long memoryBytes) {
        this.memoryBytes = memoryBytes;
    }

    @Override
    public void add(Occupant stranger) {
        strangers.add(stranger);
    }

    @Override
    public void recognize(Occupant connection) {
        if (strangers.remove(connection)) known.add(connection);
    }

    @Override
    public void remove(Occupant connection) {
        if (!strangers.remove(connection)) known.remove(connection);
    }

    /** A copy, which stays as it is when connections close. It has the requests of HTTP/2 too. */
    List<Occupant> all() {
        List<Occupant> all = new ArrayList<>();
        strangers.forEach(occupant -> occupant.addTo(all));
        known.forEach(occupant -> occupant.addTo(all));
        return all;
    }

    /**
     * Closes a quiet connection, and returns whether it did. Strangers gain no more than half the connections in this way, so a
     * flood of them cannot close every quiet one.
     */
    boolean closeQuiet(long nowNanos) {
        if (known.size() <= strangers.size()) return false;
        for (int looks = Math.min(MOST_LOOKS, known.size()); looks > 0; looks--) {
            Occupant next = known.removeFirst();
            if (next.quietNanos(nowNanos) > QUIET_NANOS) {
                next.close();
                return true;
            }
            known.add(next);
        }
        return false;
    }

    /** Closes the oldest stranger if they have more than their share, and returns whether it did. */
    boolean evictStranger() {
        if (strangers.size() <= known.size() / STRANGERS_SHARE) return false;
        strangers.removeFirst().evict();
        return true;
    }

    /** May be stale when read from another thread. */
    long heldBytes() {
        return heldBytes;
    }

    /** Whether there is memory to spare, for what is only useful. */
    boolean hasPlenty() {
        return heldBytes < memoryBytes / 4;
    }

    /** Counts a change in what a connection holds, and returns whether {@link #freeMemory} is due. */
    boolean hold(long bytes) {
        heldBytes += bytes;
        return heldBytes > memoryBytes;
    }

    /** Takes memory from those that have held the most for the longest. It frees a quarter, so that it seldom sorts. */
    void freeMemory(long nowNanos) {
        List<Holder> holders = all().stream().map(connection -> new Holder(connection, connection.byteNanos(nowNanos)))
                .filter(holder -> holder.byteNanos > 0)
                .sorted(Comparator.comparingDouble(Holder::byteNanos).reversed()).toList();
        for (Holder holder : holders) {
            if (heldBytes <= memoryBytes - memoryBytes / 4) return;
            holder.connection.giveWay();
        }
    }
}
