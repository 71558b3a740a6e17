package org.payledger.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out why all streams are silent. They may lead through a load balancer to one paused node, or their calls may still be on
 * their way up a slow line, which copies would fill. So only one stream's oldest call is copied, to one of the {@link Detours}. On a
 * slow line the copy cannot overtake that call. If it does, the silent streams are given up. Only the ticks of {@link Streams} use it.
 */
final class Bypass {
    private static final int MOST_SCOUT_BYTES = 2 * 1024;

    private final Transport transport;
    private final Detours detours;
    /** The calls that have been copied in this silence. */
    private final List<Call<?>> scouts = new ArrayList<>();
    private long nextScoutNanos = System.nanoTime();
    private @Nullable Long overtakenNanos;

    Bypass(Transport transport, Detours detours) {
        this.transport = transport;
        this.detours = detours;
    }

    /** @param open every stream that takes calls */
    void tend(List<Stream> open) {
        long nowNanos = System.nanoTime();
        long silenceNanos = transport.silence().toNanos();
        List<Stream> silent = open.stream().filter(Stream::hasFallenSilent).toList();
        if (silent.isEmpty() || !open.stream().allMatch(Stream::isSilent)) {
            scouts.clear();
            overtakenNanos = null;
        } else if (overtakenNanos != null) {
            // If they had only waited for a shard, they will answer about as soon as the copy was.
            if (nowNanos - overtakenNanos >= silenceNanos) silent.forEach(this::giveUp);
        } else if (scouts.stream().anyMatch(Call::isSettled)) {
            overtakenNanos = nowNanos;
        } else if (nowNanos - nextScoutNanos >= 0 && sendScout(silent)) {
            nextScoutNanos = nowNanos + silenceNanos;
        }
    }

    private void giveUp(Stream stream) {
        transport.surroundings().avoidOldConnections(stream.node);
        stream.abandon();
    }

    private boolean sendScout(List<Stream> silent) {
        Stream usual = silent.get(0);
        Stream detour = detours.insteadOf(usual);
        if (detour.isSilent()) return false;
        scouts.removeIf(Call::hasEnded);
        for (Stream stream : silent) {
            Call<?> scout = stream.copyOldestTo(detour, MOST_SCOUT_BYTES);
            if (scout != null) return scouts.add(scout);
        }
        return false;
    }
}
