package org.payledger.storage.lsm.run;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.payledger.storage.lsm.bytes.Bytes;

/** A key that is being looked for or written, with what each layer would otherwise work out again. It is reused. */
public final class Probe {
    /**
     * How one tree's keys get their places in memtables. Callers choose keys, and must not be able to choose places.
     *
     * @param secret an odd number
     * @param prefixBits the bits of a tag that only the key's prefix decides
     */
    public record Placing(Hasher64 hasher, long secret, int prefixBits) {
        /** These choose a page of the index, so the results of one moment's reservations share theirs. */
        private static final int PAGE_BITS = -1 << 20;

        public static Placing of(Shape shape, long secret) {
            // Keys that hold callers' text could be made to share a public hash, and no index could split them.
            boolean text = shape.use() == Shape.Use.REWRITTEN || shape.use() == Shape.Use.RANGES
                    || shape.use() == Shape.Use.PERIODIC;
            return new Placing(text ? Hashing.xxh3_64(secret * secret) : Bytes.HASHER, secret,
                    shape.use() == Shape.Use.TIMED ? PAGE_BITS : 0);
        }
    }

    /** Whether {@link #hash} is also the hash that filters use. */
    public final boolean hashSuitsFilters;
    public byte[] bytes = Bytes.NONE;
    public int offset;
    public int length;
    public long hash;
    public long prefix;
    /** See {@code HashIndex}. */
    public int tag;

    private final Hasher64 hasher;
    private final long secret;
    private final int prefixBits;

    @SuppressWarnings("ReferenceEquality")
    public Probe(Placing placing) {
        hasher = placing.hasher;
        secret = placing.secret;
        prefixBits = placing.prefixBits;
        hashSuitsFilters = hasher == Bytes.HASHER;
    }

    public Probe set(byte[] array, int from, int keyLength) {
        return point(array, from, keyLength).hashed();
    }

    /** Takes a key, but leaves its hash and tag to {@link #hashed}. */
    public Probe point(byte[] array, int from, int keyLength) {
        bytes = array;
        offset = from;
        length = keyLength;
        prefix = Bytes.prefix(array, from, keyLength);
        return this;
    }

    public Probe hashed() {
        hash = hasher.hashBytesToLong(bytes, offset, length);
        tag = (scramble(hash) & ~prefixBits) | (scramble(prefix) & prefixBits);
        return this;
    }

    private int scramble(long number) {
        return (int) ((number * secret) >>> Integer.SIZE);
    }

    public long filterHash() {
        return hashSuitsFilters ? hash : Bytes.hash(bytes, offset, length);
    }
}
