package org.payledger.server.http;

/** What a route asks of its caller, and what an API key grants. Each level includes those before it. */
public enum Permission {
    /** No API key. The route is harmless, or checks a signature itself. */
    PUBLIC, READ, WRITE, ADMIN;

    public boolean includes(Permission needed) {
        return compareTo(needed) >= 0;
    }
}
