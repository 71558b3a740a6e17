package org.payledger.ledger.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one sale. A card's hold and its capture are the same sale, so a processor's label may be the id or the key of
 * either. An id shows its key, even once that has expired.
 *
 * @param id that of the payment, or of a card's hold that has no capture
 * @param hold that of the card's hold which the payment captured
 */
public record SaleIds(String id, @Nullable String hold) {
    public static SaleIds of(Ids ids, Recorded sale) {
        Cause.Earlier hold = sale.cause() instanceof Cause.Payment made && made.processor() != null
                ? made.hold()
                : null;
        return new SaleIds(ids.format(sale), hold == null ? null : ids.format(Ids.HOLD, sale.resolve(hold)));
    }

    /** The {@linkplain Ids#partThatShows traces} of its keys. An id from before 0.4.0 has none, and stands for itself. */
    public List<String> keyTraces() {
        return Stream.concat(Stream.of(id), Stream.ofNullable(hold)).map(Ids::partThatSurvivesALoss).toList();
    }

    public boolean hasKey(String key) {
        return keyTraces().contains(Ids.partThatShows(KeyHash.of(Hashes.sha256(), key)));
    }
}
