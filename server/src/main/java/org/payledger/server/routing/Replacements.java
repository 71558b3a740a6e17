package org.payledger.server.routing;

import java.util.LinkedHashMap;

/**
 * The latest frames that came through another relay because the first had fallen silent. The first copy may still come,
 * and nobody hears its replies. If it ran, it could execute a request whose caller would then be told of a replay.
 * Thread-safe.
 */
final class Replacements {
    private static final int FRAMES = 16_384;

    private final LinkedHashMap<Long, Integer> copies = new LinkedHashMap<>();
    private volatile boolean any;

    /** Returns false for a {@linkplain Shipment#copy copy} that has been replaced. */
    boolean admit(long frame, int copy) {
        return (copy == 0 && !any) || isLatest(frame, copy);
    }

    private synchronized boolean isLatest(long frame, int copy) {
        any = true;
        if (copy < copies.getOrDefault(frame, 0)) return false;
        if (copy > 0) copies.put(frame, copy);
        if (copies.size() > FRAMES) copies.pollFirstEntry();
        return true;
    }
}
