package org.payledger.client.model;

import java.util.Map;

/** The part of a hold to pay. The rest is released. */
public record Capture(long amount, long fee, Map<String, String> metadata) {
    public Capture(long amount, long fee) {
        this(amount, fee, Map.of());
    }
}
