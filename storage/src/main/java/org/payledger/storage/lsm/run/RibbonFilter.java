package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Prefetch;

/**
 * A ribbon filter (Dillinger and Walzer, 2021), which takes within a tenth of the least memory that its rate of false
 * positives allows. Each key gives a linear equation over 64 neighbouring slots, and the filter is a solution to them
 * all. Each <b>partition</b>, a range of keys, is solved by itself, so that a merge can build the filter as it goes.
 * The equations are salted with the file's random name, so callers cannot choose keys that are hard to solve.
 *
 * <pre>
 * for each group of 64 slots, one word for each bit of a slot | an empty group
 * each partition's lowest prefix | each one's first group * 256 + its attempt | all groups * 256
 * the bits in a slot | the number of partitions
 * </pre>
 */
final class RibbonFilter implements Filter {
    private static final int ATTEMPT_BITS = 8;
    private static final int ATTEMPT_MASK = (1 << ATTEMPT_BITS) - 1;
    /** These settle fifteen of sixteen misses, so the branch after them predicts well. */
    private static final int FIRST_BITS = 4;

    private final Region words;
    private final long salt;
    private final int bits;
    private final long[] lowestPrefixes;
    private final long[] places;

    RibbonFilter(Region words, String file) {
        this.words = words;
        salt = saltOf(file);
        long end = words.bytes() / Long.BYTES - 2;
        bits = (int) word(end);
        int partitions = (int) word(end + 1);
        long first = end - 2L * partitions - 1;
        lowestPrefixes = LongStream.range(first, first + partitions).map(this::word).toArray();
        places = LongStream.range(first + partitions, end).map(this::word).toArray();
    }

    @Override
    public boolean mayHold(long prefix, long hash) {
        int partition = 0;
        for (int left = lowestPrefixes.length; left > 1; left -= left / 2)
            partition = narrow(partition, left / 2, prefix);
        long place = locate(partition, hash);
        return solves(place >>> ATTEMPT_BITS, salted(hash, salt, (int) place & ATTEMPT_MASK));
    }

    @Override
    public long mayHold(long[] prefixes, long[] hashes, int count, long[] scratch) {
        // The searches advance together, since each step of one depends on its step before.
        Arrays.fill(scratch, 0, count, 0);
        for (int left = lowestPrefixes.length; left > 1; left -= left / 2) {
            for (int i = 0; i < count; i++)
                scratch[i] = narrow((int) scratch[i], left / 2, prefixes[i]);
        }
        // After two words to load, the scratch has four words for each key: its group's offset, its terms there and in the next, and its side.
        int equations = 2 * count;
        for (int i = 0, at = equations; i < count; i++, at += 4) {
            long place = locate((int) scratch[i], hashes[i]);
            long salted = salted(hashes[i], salt, (int) place & ATTEMPT_MASK);
            long slot = place >>> ATTEMPT_BITS;
            scratch[at] = slot / Long.SIZE * bits * Long.BYTES;
            scratch[at + 1] = low(terms(salted), slot);
            scratch[at + 2] = high(terms(salted), slot);
            scratch[at + 3] = salted;
        }
        // Each bit rules out half of the keys that are left. Only the first waits for memory.
        long held = Prefetch.firstBits(count);
        for (int bit = 0; bit < bits && held != 0; bit++) {
            int next = 0;
            for (long left = held; left != 0; left &= left - 1) {
                long offset = scratch[equations + 4 * Long.numberOfTrailingZeros(left)] + (long) bit * Long.BYTES;
                scratch[next++] = offset;
                scratch[next++] = offset + (long) bits * Long.BYTES;
            }
            words.gather(scratch, next);
            next = 0;
            for (long left = held; left != 0; left &= left - 1, next += 2) {
                int i = Long.numberOfTrailingZeros(left);
                int at = equations + 4 * i;
                held ^= mismatch(scratch[next] & scratch[at + 1], scratch[next + 1] & scratch[at + 2],
                        scratch[at + 3] >>> bit) << i;
            }
        }
        return held;
    }

    /** One step of a binary search, with arithmetic in place of a branch that would be mispredicted half of the time. */
    private int narrow(int partition, int half, long prefix) {
        long below = ((prefix >> 1) - (lowestPrefixes[partition + half] >> 1)) >> 63;
        return partition + (half & ~(int) below);
    }

    /** The first slot of a key's equation, above its partition's attempt. */
    private long locate(int partition, long hash) {
        long first = places[partition] >>> ATTEMPT_BITS;
        int attempt = (int) places[partition] & ATTEMPT_MASK;
        int groups = (int) ((places[partition + 1] >>> ATTEMPT_BITS) - first);
        return (first * Long.SIZE + firstSlot(salted(hash, salt, attempt), groups)) << ATTEMPT_BITS | attempt;
    }

    private boolean solves(long slot, long salted) {
        long at = slot / Long.SIZE * bits;
        long low = low(terms(salted), slot);
        long high = high(terms(salted), slot);
        return mismatches(at, low, high, salted, 0, FIRST_BITS) == 0
                && mismatches(at, low, high, salted, FIRST_BITS, bits) == 0;
    }

    /** The terms that lie in a slot's own group. */
    private static long low(long terms, long slot) {
        return terms << (slot % Long.SIZE);
    }

    /** Those in the next group. */
    private static long high(long terms, long slot) {
        return terms >>> 1 >>> (Long.SIZE - 1 - slot % Long.SIZE);
    }

    private long mismatches(long at, long low, long high, long expected, int fromBit, int toBit) {
        long wrong = 0;
        for (int bit = fromBit; bit < toBit; bit++)
            wrong |= mismatch(word(at + bit) & low, word(at + bits + bit) & high, expected >>> bit);
        return wrong;
    }

    /** 0 if some terms add up to a number's lowest bit, and otherwise 1. */
    private static long mismatch(long low, long high, long expected) {
        return (Long.bitCount(low ^ high) ^ expected) & 1;
    }

    private long word(long index) {
        return words.getLong(index * Long.BYTES);
    }

    private static long saltOf(String file) {
        byte[] name = file.getBytes(StandardCharsets.UTF_8);
        return Bytes.hash(name, 0, name.length);
    }

    /** Its high bits choose the equation's first slot, and its low bits are the right-hand side. */
    private static long salted(long hash, long salt, int attempt) {
        return mix(hash + salt * (2L * attempt + 1));
    }

    private static int firstSlot(long salted, int groups) {
        return (int) Math.unsignedMultiplyHigh(salted, (groups - 1L) * Long.SIZE + 1);
    }

    private static long terms(long salted) {
        return mix(salted) | 1;
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ mixed >>> 29) * 0xD1B54A32D192ED03L;
        return mixed ^ mixed >>> 32;
    }

    static final class Solver implements Builder {
        /** Smaller partitions need fewer spare slots, but make the search for a key's partition longer. */
        private static final int PARTITION_KEYS = 1 << 14;
        private static final int KEYS_PER_SPARE_SLOT = 16;

        private record Partition(long lowestPrefix, int attempt, int groups) {}

        private final int bits;
        private final long salt;
        private final List<Partition> partitions = new ArrayList<>();
        private final Spool solved;
        private long[] hashes = new long[2 * PARTITION_KEYS];
        private long[] terms = {};
        private int[] sides = {};
        private int keys;
        private long lowestPrefix;
        private long lastPrefix;

        Solver(int bits, String file, Spool solved) {
            this.solved = solved;
            this.bits = bits;
            salt = saltOf(file);
        }

        @Override
        public void add(long prefix, long hash) throws IOException {
            // The search ignores a prefix's lowest bit, so keys that differ only there must stay together.
            if (keys >= PARTITION_KEYS && prefix >> 1 != lastPrefix >> 1) solve();
            if (keys == 0) lowestPrefix = prefix;
            if (keys == hashes.length) hashes = Arrays.copyOf(hashes, 2 * keys);
            hashes[keys++] = hash;
            lastPrefix = prefix;
        }

        /** Each attempt has other equations and more slots than the one before. */
        private void solve() throws IOException {
            int groups = (keys + keys / KEYS_PER_SPARE_SLOT) / Long.SIZE + 1;
            int attempt = 0;
            for (; !eliminate(groups, attempt); groups += 1 + groups / 256) {
                if (++attempt > ATTEMPT_MASK) throw new IllegalStateException("no filter fits " + keys + " keys");
            }
            partitions.add(new Partition(lowestPrefix, attempt, groups));
            solved.add(bytesOf(substitute(groups)));
            keys = 0;
        }

        /** Leaves at most one equation that starts at each slot. Returns false if they contradict each other. */
        private boolean eliminate(int groups, int attempt) {
            if (terms.length < groups * Long.SIZE) {
                terms = new long[2 * groups * Long.SIZE];
                sides = new int[terms.length];
            }
            Arrays.fill(terms, 0, groups * Long.SIZE, 0);
            for (int key = 0; key < keys; key++) {
                long salted = salted(hashes[key], salt, attempt);
                int slot = firstSlot(salted, groups);
                long own = terms(salted);
                int side = (int) salted & ((1 << bits) - 1);
                while (own != 0 && terms[slot] != 0) {
                    own ^= terms[slot];
                    side ^= sides[slot];
                    int skipped = Long.numberOfTrailingZeros(own);
                    slot += skipped;
                    own >>>= skipped;
                }
                if (own == 0) {
                    if (side != 0) return false;
                    continue;
                }
                terms[slot] = own;
                sides[slot] = side;
            }
            return true;
        }

        /** A slot that starts no equation may hold anything. */
        private long[] substitute(int groups) {
            long[] words = new long[groups * bits];
            long[] later = new long[bits];
            for (int slot = groups * Long.SIZE - 1; slot >= 0; slot--) {
                long own = terms[slot];
                int side = own == 0 ? 0 : sides[slot];
                for (int bit = 0; bit < bits; bit++) {
                    long shifted = later[bit] << 1;
                    later[bit] = shifted | ((Long.bitCount(shifted & own) ^ (side >>> bit)) & 1);
                }
                if (slot % Long.SIZE == 0) System.arraycopy(later, 0, words, slot / Long.SIZE * bits, bits);
            }
            return words;
        }

        @Override
        public long writeTo(OutputStream out) throws IOException {
            if (keys > 0) solve();
            int count = partitions.size();
            long[] table = new long[bits + 2 * count + 3];
            long groups = 0;
            for (int i = 0; i < count; i++) {
                Partition partition = partitions.get(i);
                table[bits + i] = partition.lowestPrefix;
                table[bits + count + i] = groups << ATTEMPT_BITS | partition.attempt;
                groups += partition.groups;
            }
            table[table.length - 3] = groups << ATTEMPT_BITS;
            table[table.length - 2] = bits;
            table[table.length - 1] = count;
            solved.writeTo(out);
            out.write(bytesOf(table));
            return (groups * bits + table.length) * Long.BYTES;
        }

        private static byte[] bytesOf(long[] words) {
            ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asLongBuffer().put(words);
            return bytes.array();
        }

        @Override
        public void close() throws IOException {
            solved.close();
        }
    }
}
