package org.payledger.server.http;

/** What a route asks of its caller, and what an API key grants. Each level includes those before it. */
public enum Permission {
    /** No API key. The route is harmless, or checks a signature itself. */
    PUBLIC, READ, WRITE, ADMIN,
    /** A checkout's, which lies between {@link #READ} and {@link #WRITE}. It comes last since keys are stored by ordinal. */
    PAYMENTS;

    public boolean includes(Permission needed) {
        return rank() >= needed.rank();
    }

    /** The refusal of a key that grants less than this. */
    Problem lacking(String hint) {
        return new Problem(403, "forbidden",
                "this request needs " + (this == ADMIN ? "an admin" : "a read-write") + " API key" + hint);
    }

    private int rank() {
        return this == PAYMENTS ? 2 * READ.ordinal() + 1 : 2 * ordinal();
    }
}
