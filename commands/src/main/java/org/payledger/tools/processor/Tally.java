package org.payledger.tools.processor;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** How often the processor did each thing. It belongs to the processor's loop. */
final class Tally {
    enum Count {
        CHARGES, CHARGES_REFUSED, EVENTS, SECOND_IDS, NEVER_PUSHED, DUPLICATED, REORDERED, DELAYED, LOST_REQUESTS,
        LOST_REPLIES, OUTAGES, SENT, ACKNOWLEDGED, EARLY, REJECTED, REDELIVERED, GIVEN_UP
    }

    private final long[] counts = new long[Count.values().length];

    void add(Count count) {
        counts[count.ordinal()]++;
    }

    Map<String, Long> byName() {
        var named = new LinkedHashMap<String, Long>();
        for (Count count : Count.values()) {
            named.put(count.name().toLowerCase(Locale.ROOT), counts[count.ordinal()]);
        }
        return named;
    }
}
