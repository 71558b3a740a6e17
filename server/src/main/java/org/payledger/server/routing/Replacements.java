package org.payledger.server.routing;

import java.util.LinkedHashMap;

/**
 * The latest frames that came directly because their relay had fallen silent. The relay's copy may still come, and
 * nobody hears its replies. If it ran, it could execute a request whose caller would then be told of a replay.
 * Thread-safe.
 */
final class Replacements {
    private static final int FRAMES = 16_384;

    private final LinkedHashMap<Long, Long> copies = new LinkedHashMap<>();

    /**
     * Returns false for a copy that has been replaced.
     *
     * @param copy rises with each request of the frame's sender
     */
    synchronized boolean admit(long frame, long copy, boolean replaces) {
        if (copy < copies.getOrDefault(frame, Long.MIN_VALUE)) return false;
        if (replaces) copies.put(frame, copy);
        if (copies.size() > FRAMES) copies.pollFirstEntry();
        return true;
    }
}
