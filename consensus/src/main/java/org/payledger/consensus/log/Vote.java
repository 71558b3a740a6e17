package org.payledger.consensus.log;

import org.jspecify.annotations.Nullable;

/** The highest term that a replica has seen, and whom it voted for in that term. */
public record Vote(long term, @Nullable Member candidate) {
    public static final Vote NONE = new Vote(0, null);
}
