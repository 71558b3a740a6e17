package org.payledger.server.host.verification;

import java.nio.ByteBuffer;
import java.util.OptionalLong;

/** A replica's {@linkplain org.payledger.ledger.shard.Shard#digest digests} after its latest log entries, by ledger time. */
public final class Digests {
    /** Replicas that are further apart than this many entries can compare once the later one has caught up. */
    private static final int KEPT = 512;

    private final long[] times = new long[KEPT];
    private final long[] digests = new long[KEPT];
    private long added;

    public void add(long time, long digest) {
        int place = (int) (added++ % KEPT);
        times[place] = time;
        digests[place] = digest;
    }

    public int size() {
        return (int) Math.min(added, KEPT);
    }

    /** The time of the entry that so many others have followed. */
    public long time(int age) {
        return times[place(age)];
    }

    long digest(int age) {
        return digests[place(age)];
    }

    public OptionalLong at(long time) {
        for (int age = 0; age < size() && time(age) >= time; age++) {
            if (time(age) == time) return OptionalLong.of(digest(age));
        }
        return OptionalLong.empty();
    }

    /** Whether another replica has had the same digest at some time after a given one. */
    boolean agreesAfter(long time, Digests other) {
        for (int age = 0; age < size() && time(age) > time; age++) {
            OptionalLong theirs = other.at(time(age));
            if (theirs.isPresent()) return theirs.getAsLong() == digest(age);
        }
        return false;
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(size() * 2 * Long.BYTES);
        for (int age = size() - 1; age >= 0; age--)
            out.putLong(time(age)).putLong(digest(age));
        return out.array();
    }

    static Digests decode(byte[] bytes) {
        Digests decoded = new Digests();
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining();)
            decoded.add(in.getLong(), in.getLong());
        return decoded;
    }

    private int place(int age) {
        return (int) ((added - 1 - age) % KEPT);
    }
}
