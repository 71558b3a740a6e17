package org.payledger.net;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The routed requests that a node is working on, by which it answers {@linkplain PendingCalls inquiries}. One that it has declared lost is
 * dropped if it comes after all: nobody would hear its answer, and it could do work that its successor then finds done.
 * Thread-safe.
 */
final class RoutedRequests {
    private static final int REMEMBERED_LOSSES = 16_384;

    private final Set<Long> unanswered = new HashSet<>();
    private final SequencedSet<Long> declaredLost = new LinkedHashSet<>();

    /** Returns false if the request is to be dropped. */
    synchronized boolean arrived(long id) {
        return !declaredLost.contains(id) && unanswered.add(id);
    }

    synchronized void answered(long id) {
        unanswered.remove(id);
    }

    /** Answers an inquiry with those of its ids that this node is not working on. */
    synchronized byte[] declareLost(byte[] inquiry) {
        List<Long> lost = unpack(inquiry).stream().filter(id -> !unanswered.contains(id)).toList();
        declaredLost.addAll(lost);
        while (declaredLost.size() > REMEMBERED_LOSSES)
            declaredLost.removeFirst();
        return pack(lost);
    }

    static byte[] pack(List<Long> ids) {
        ByteBuffer bytes = ByteBuffer.allocate(ids.size() * Long.BYTES);
        ids.forEach(bytes::putLong);
        return bytes.array();
    }

    static List<Long> unpack(byte[] bytes) {
        List<Long> ids = new ArrayList<>();
        for (LongBuffer longs = ByteBuffer.wrap(bytes).asLongBuffer(); longs.hasRemaining();)
            ids.add(longs.get());
        return ids;
    }
}
