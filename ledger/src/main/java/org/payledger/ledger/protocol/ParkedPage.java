package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Notice;

/**
 * Some of the notices that wait under a key, in order of arrival.
 *
 * @param since when the latest of all that wait under it came
 * @param arrivals when each of these came, or null if all count from {@code since}
 */
public record ParkedPage(String key, long since, List<Notice> notices, @Since(5) @Nullable List<Long> arrivals) {
    public ParkedPage(String key, long since, List<Notice> notices) {
        this(key, since, notices, null);
    }

    public long arrival(int index) {
        return arrivals == null ? since : arrivals.get(index);
    }
}
