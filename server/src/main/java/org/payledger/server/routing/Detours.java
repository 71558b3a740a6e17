package org.payledger.server.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.payledger.ledger.gateway.Unavailable;

/**
 * Steers a shard's frames around a relay that answers but cannot reach the shard's leader. The frame that showed this is
 * not sent again, since a slow leader looks the same: only later ones take the next relay. Thread-safe.
 */
final class Detours {
    /** More failing shards mean that the cluster is slow, and the links that detours open would make it slower. */
    private static final int MAX_SHARDS = 4;
    private static final long SCOUT_MILLIS = 1000;

    private final Loop loop;
    private final IntFunction<CompletableFuture<?>> scout;
    /** For each shard on a detour, how many relays have been given up. */
    private final Map<Integer, Integer> skipped = new ConcurrentHashMap<>();

    /** @param scout tries a shard's usual way, with a frame that nobody waits for */
    Detours(Loop loop, IntFunction<CompletableFuture<?>> scout) {
        this.loop = loop;
        this.scout = scout;
    }

    /** Calls {@code send} once, with the relays in the order in which to try them. */
    CompletableFuture<byte[]> send(int shard, List<Integer> relays,
            Function<List<Integer>, CompletableFuture<byte[]>> send) {
        int skip = skipped.getOrDefault(shard, 0);
        List<Integer> way = relays;
        if (skip > 0) {
            way = new ArrayList<>(relays);
            Collections.rotate(way, -skip);
        }
        return send.apply(way).whenComplete((_, failure) -> {
            if (failure instanceof Unavailable unavailable && !unavailable.overloaded()) giveUp(shard, skip);
        });
    }

    private synchronized void giveUp(int shard, int skip) {
        if (skip > 0) {
            skipped.replace(shard, skip, skip + 1);
        } else if (skipped.size() < MAX_SHARDS && skipped.putIfAbsent(shard, 1) == null) {
            scoutLater(shard);
        }
    }

    private void scoutLater(int shard) {
        loop.after(SCOUT_MILLIS, () -> scout.apply(shard).whenComplete((_, failure) -> {
            if (failure == null) {
                skipped.remove(shard);
            } else {
                scoutLater(shard);
            }
        }));
    }
}
