package org.payledger.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Money moved from one account to another. */
public record Transfer(String id, String from, String to, long amount, String currency, Map<String, String> metadata,
        Instant created, List<Net> entries, @Nullable String reference) {}
