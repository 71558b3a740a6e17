package org.payledger.server.stripe;

import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.server.stripe.Adjustment.Nature;
import org.payledger.server.stripe.Adjustment.Origin;
import org.payledger.server.stripe.ChargeFile.Entry;

/**
 * The part of a charge's file that came after release 0.4.0. It is stored as the id of a refund that has moved nothing,
 * which is where release 0.5.0 looks for it.
 *
 * @param listed more of the exceptions that may be open, in a file that release 0.5.0 wrote
 * @param settled see {@link ChargeFile#settled}
 * @param closed see {@link ChargeFile#closed}, or null if there are none
 * @param guess see {@link ChargeFile#guess}
 * @param notified see {@link ChargeFile#notified}
 * @param inList see {@link ChargeFile#inList}, or null if there are none
 * @param unlisted see {@link ChargeFile#unlisted}
 */
record Margin(RefundNotes notes, List<String> listed, List<String> settled, Moves moves,
        @Since(6) @Nullable Labels labels, @Since(8) @Nullable List<String> closed,
        @Since(8) @Nullable PaymentName guess, @Since(9) @Nullable PaymentName notified,
        @Since(9) @Nullable List<String> inList, @Since(9) @Nullable UnlistedRefunds unlisted) {
    static final Margin EMPTY = new Margin(RefundNotes.NONE, List.of(), List.of(), Moves.NONE, null, null, null, null,
            null, null);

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
