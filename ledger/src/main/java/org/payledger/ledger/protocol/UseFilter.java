package org.payledger.ledger.protocol;

import java.util.BitSet;
import java.util.stream.LongStream;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;

/**
 * Rules out all but one in 4,096 of the keys that are not among some uses, in 14 bits a use. It holds their sorted prints
 * in the Elias-Fano code. Any bytes are a valid filter.
 *
 * @param highs for each print, the bit at its rank plus its high part
 * @param lows the low part of each print, one after another
 */
public record UseFilter(byte[] highs, byte[] lows) {
    private static final int LOW_BITS = 12;

    public static UseFilter of(long[] keyHighs) {
        long[] prints = LongStream.of(keyHighs).map(key -> print(key, keyHighs.length)).sorted().toArray();
        var highs = new BitSet(2 * prints.length);
        var lows = new BitSet(LOW_BITS * prints.length);
        for (int rank = 0; rank < prints.length; rank++) {
            highs.set(rank + (int) (prints[rank] >>> LOW_BITS));
            for (long ones = lowOf(prints[rank]); ones != 0; ones &= ones - 1)
                lows.set(rank * LOW_BITS + Long.numberOfTrailingZeros(ones));
        }
        return new UseFilter(highs.toByteArray(), lows.toByteArray());
    }

    public boolean mayHave(long keyHigh) {
        BitSet bits = BitSet.valueOf(highs);
        long print = print(keyHigh, bits.cardinality());
        long high = print >>> LOW_BITS;
        int bit = 0;
        int rank = 0;
        for (long word : bits.toLongArray()) {
            if (bit - rank + Long.bitCount(~word) >= high) break;
            bit += Long.SIZE;
            rank += Long.bitCount(word);
        }
        for (bit = bits.nextSetBit(bit); bit >= 0 && bit - rank <= high; bit = bits.nextSetBit(bit + 1), rank++) {
            if (bit - rank == high && lowAt(rank) == lowOf(print)) return true;
        }
        return false;
    }

    private long lowAt(int rank) {
        int first = rank * LOW_BITS / Byte.SIZE;
        long window = 0;
        for (int at = first; at < Math.min(first + Integer.BYTES, lows.length); at++)
            window |= Byte.toUnsignedLong(lows[at]) << (Byte.SIZE * (at - first));
        return lowOf(window >>> (rank * LOW_BITS % Byte.SIZE));
    }

    private static long lowOf(long print) {
        return print & ((1L << LOW_BITS) - 1);
    }

    /** Of a use from before cluster version 5, only the key's prefix is known. */
    private static long print(long keyHigh, int count) {
        return Math.unsignedMultiplyHigh(Hashes.mix(KeyHash.prefix(0, keyHigh)), (long) count << LOW_BITS);
    }
}
