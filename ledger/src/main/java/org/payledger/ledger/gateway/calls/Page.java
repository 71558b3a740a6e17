package org.payledger.ledger.gateway.calls;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** @param nextCursor null on the last page */
public record Page<T>(List<T> data, @Nullable String nextCursor) {}
