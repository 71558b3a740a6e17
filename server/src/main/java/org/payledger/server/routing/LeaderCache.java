package org.payledger.server.routing;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * Which node is thought to lead each shard. A wrong guess costs only time, since a leader proves itself for every
 * frame. To find one, it asks the shard's holders to answer as soon as they lead, so it learns of an election as it
 * ends without polling. Thread-safe.
 */
final class LeaderCache {
    static final int UNKNOWN = -1;

    private record Search(int shard, int node) {}

    private final Replicas replicas;
    private final IntFunction<List<Integer>> holders;
    private final Function<Integer, Integer> preferred;
    private final Map<Integer, Integer> known = new ConcurrentHashMap<>();
    private final Set<Search> searches = ConcurrentHashMap.newKeySet();
    private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

    /** @param preferred the first guess for a shard, so that a starting node need not ask every other; may be -1 */
    LeaderCache(Replicas replicas, IntFunction<List<Integer>> holders, IntUnaryOperator preferred) {
        this.preferred = preferred::applyAsInt;
        this.replicas = replicas;
        this.holders = holders;
    }

    Replicas replicas() {
        return replicas;
    }

    int of(int shard) {
        return known.computeIfAbsent(shard, preferred);
    }

    /** The listener is told the shard whenever a leader is found, on any thread. */
    void onFound(IntConsumer listener) {
        listeners.add(listener);
    }

    void lost(int shard, int node) {
        known.replace(shard, node, UNKNOWN);
    }

    /** Asks every holder but the supposed leader, unless it is being asked already. */
    void search(int shard) {
        for (int node : holders.apply(shard)) {
            var search = new Search(shard, node);
            if (node == of(shard) || !searches.add(search)) continue;
            replicas.whenLeading(node, shard).thenAccept(leading -> {
                if (leading) known.put(shard, node);
                searches.remove(search);
                if (leading) listeners.forEach(listener -> listener.accept(shard));
            });
        }
    }
}
