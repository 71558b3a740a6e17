package org.payledger.ledger.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A stretch of ledger time that a shard did not see pass, since it was down or the clocks jumped. It ages no key. */
public record Gap(long from, long to) {
    public long length() {
        return to - from;
    }

    /** Its part between two times, which may be empty. */
    public Gap within(long first, long last) {
        return new Gap(Math.clamp(from, first, last), Math.clamp(to, first, last));
    }

    public static long lengthAfter(List<Gap> gaps, long time) {
        long length = 0;
        for (Gap gap : gaps) {
            length += Math.max(0, gap.to() - Math.max(gap.from(), time));
        }
        return length;
    }

    /** Gaps that leave as much unseen after each time as either of these does. Separate stops thus do not add up. */
    public static List<Gap> mostOf(List<Gap> one, List<Gap> other) {
        long[] edges = Stream.concat(one.stream(), other.stream())
                .flatMapToLong(gap -> LongStream.of(gap.from(), gap.to())).distinct().sorted().toArray();
        LongUnaryOperator unseenAfter = time -> Math.max(lengthAfter(one, time), lengthAfter(other, time));
        List<Gap> most = new ArrayList<>();
        for (int i = 1; i < edges.length; i++) {
            long from = edges[i] - (unseenAfter.applyAsLong(edges[i - 1]) - unseenAfter.applyAsLong(edges[i]));
            if (from == edges[i]) continue;
            if (!most.isEmpty() && most.getLast().to() == from) from = most.removeLast().from();
            most.add(new Gap(from, edges[i]));
        }
        return most;
    }
}
