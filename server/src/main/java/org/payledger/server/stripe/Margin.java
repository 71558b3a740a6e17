package org.payledger.server.stripe;

import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.payledger.ledger.codec.Codec;
import org.payledger.server.stripe.Adjustment.Nature;
import org.payledger.server.stripe.Adjustment.Origin;
import org.payledger.server.stripe.ChargeFile.Entry;

/**
 * The part of a charge's file that release 0.4.0 does not know. That release drops an added field when it rewrites the
 * file, but it keeps a refund that has moved nothing, and makes nothing of it. So this is stored as such a refund's id.
 *
 * @param listed the exceptions that may be open, of the kinds that only this release can judge
 * @param settled see {@link ChargeFile#settled}
 */
record Margin(RefundNotes notes, List<String> listed, List<String> settled, Moves moves) {
    static final Margin EMPTY = new Margin(RefundNotes.NONE, List.of(), List.of(), Moves.NONE);

    private static final Codec<Margin> CODEC = Codec.of(Margin.class);

    /** No refund is for 0. */
    static boolean isIn(Entry entry) {
        return entry.adjustment().type() == null && entry.adjustment().amount() == 0;
    }

    static Margin of(List<Entry> entries) {
        return entries.stream().filter(Margin::isIn).findFirst()
                .map(entry -> CODEC.decode(Base64.getDecoder().decode(entry.adjustment().id()))).orElse(EMPTY);
    }

    Optional<Entry> entry() {
        if (equals(EMPTY)) return Optional.empty();
        return Optional.of(new Entry(new Adjustment(Base64.getEncoder().encodeToString(CODEC.encode(this)), null, 0, "",
                0, "", 0, new Origin(Nature.GENUINE, Long.MAX_VALUE, "", "")), false, false));
    }
}
