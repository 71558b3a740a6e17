package org.payledger.ledger.model;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The uncaptured rest of a charge, which a processor may report as a refund. The captured total already leaves it out, so
 * nobody may record it as one.
 *
 * @param amount 0 unless the processor is known to have reported it so
 * @param suspects the ids and labels of the refunds that have been taken for it, in order. One that the payment has heard
 *        of since is a suspect no longer, so none has to be taken back, and notices may come in any order
 */
public record Release(long amount, List<Suspect> suspects) {
    public static final Release NONE_KNOWN = new Release(0, List.of());
    /** The capture is known to have made none. No refund has the empty id. */
    public static final Release NONE_MADE = new Release(0, List.of(new Suspect("", Proof.CERTAIN)));

    private static final int MOST_SUSPECTS = 16;

    /** Stored by ordinal, and a later constant is the better evidence. */
    public enum Proof {
        /** It is only the earliest so far of the refunds that look like the release. */
        NONE,
        /** It is the release, unless it is a refund that was made in the very second of the capture. */
        BY_ITS_SECOND,
        CERTAIN
    }

    public record Suspect(String id, Proof proof) {}

    /** Keeps the best proof of each id. */
    public static Release of(long amount, Stream<Suspect> suspects) {
        return new Release(amount,
                suspects.collect(Collectors.toMap(Suspect::id, one -> one,
                        BinaryOperator.maxBy(Comparator.comparing(Suspect::proof)), TreeMap::new)).values().stream()
                        .limit(MOST_SUSPECTS).toList());
    }

    Release join(@Nullable Release other) {
        return other == null
                ? this
                : of(Math.max(amount, other.amount), Stream.concat(suspects.stream(), other.suspects.stream()));
    }

    /** Null if the id is no suspect's. */
    public @Nullable Proof proofOf(String id) {
        return suspects.stream().filter(one -> one.id.equals(id)).findAny().map(Suspect::proof).orElse(null);
    }

    /** Whether there is one, whose id no event may have given yet. */
    public boolean isMissing() {
        return amount > 0 && !isKnown();
    }

    /** Whether an id has the form of Stripe's, as those do that the ledger makes up. */
    public static boolean mayHaveId(String id) {
        return id.startsWith("re_") || id.startsWith("pyr_");
    }

    /** Whether it is known which refund it is, or that there is none. */
    public boolean isKnown() {
        return suspects.stream().anyMatch(one -> one.proof != Proof.NONE && (amount == 0 || !one.id.isEmpty()));
    }
}
