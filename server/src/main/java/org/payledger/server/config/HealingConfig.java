package org.payledger.server.config;

import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;

/**
 * The {@code healing} section of {@code node.json}. Its timings also apply to Stripe's list.
 *
 * @param url a processor that lists events in the ledger's own format; none is called if absent
 * @param quickSeconds the age at which events that were never delivered are read
 * @param thoroughSeconds the age at which all events are read
 * @param backfillSeconds how far back the very first reading starts
 * @param readers how many windows of time are read at once
 */
public record HealingConfig(@Nullable URI url, @Nullable String apiKey, @Nullable Integer quickSeconds,
        @Nullable Integer thoroughSeconds, @Nullable Integer backfillSeconds, @Nullable Integer readers) {
    public static final HealingConfig DEFAULT = new HealingConfig(null, null, null, null, null, null);

    public HealingConfig {
        checkAccess(url, apiKey);
        for (int value : new int[]{requireNonNullElse(quickSeconds, 1), requireNonNullElse(thoroughSeconds, 1),
                requireNonNullElse(backfillSeconds, 1), requireNonNullElse(readers, 1)}) {
            if (value < 1) throw new IllegalArgumentException("every number must be at least 1");
        }
        if (readers != null && readers > 256) throw new IllegalArgumentException("readers is at most 256");
    }

    /** What is read from a processor moves money, so beyond this machine it must come over TLS. */
    static void checkAccess(@Nullable URI url, @Nullable String apiKey) {
        if (apiKey != null && !apiKey.matches("[!-~]+")) {
            throw new IllegalArgumentException("api_key must be printable ASCII without spaces");
        }
        if (url == null) return;
        if (url.getHost() == null || url.getRawQuery() != null || url.getRawFragment() != null
                || url.toString().contains("@")
                || !("https".equals(url.getScheme()) || ("http".equals(url.getScheme())
                        && new Address(url.getHost().replaceAll("[\\[\\]]", ""), 1).isLoopback()))) {
            throw new IllegalArgumentException(
                    "url must be https, or http on loopback, with no user, query or fragment");
        }
    }

    public int quickSecondsOrDefault() {
        return requireNonNullElse(quickSeconds, 10);
    }

    public int thoroughSecondsOrDefault() {
        return requireNonNullElse(thoroughSeconds, 300);
    }

    public int backfillSecondsOrDefault() {
        return requireNonNullElse(backfillSeconds, 86_400);
    }

    public int readersOrDefault() {
        return requireNonNullElse(readers, 8);
    }

    /** Leaves the key out. */
    @Override
    public String toString() {
        return "healing from " + url;
    }
}
