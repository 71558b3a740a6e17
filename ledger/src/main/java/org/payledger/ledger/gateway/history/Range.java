package org.payledger.ledger.gateway.history;

import org.jspecify.annotations.Nullable;

/** The times after {@code from}, up to and including {@code to} or the present, and the end at which a list of them starts. */
public record Range(@Nullable Long from, @Nullable Long to, boolean newestFirst) {}
