package org.payledger.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a list. The cursor is null on the last page; the change feed has no last page. */
public record Page<T>(List<T> data, @Nullable String nextCursor) {}
