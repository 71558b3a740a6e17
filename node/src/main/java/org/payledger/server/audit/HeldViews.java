package org.payledger.server.audit;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.payledger.server.audit.findings.Unchecked;
import org.payledger.storage.StoreView;

/** Views of this node's replicas as of given ledger times, which it keeps briefly for a comparison. Thread-safe. */
final class HeldViews {
    /** A view pins memory and files, so one whose comparison has died must go. */
    private static final Duration LIFE = Duration.ofSeconds(30);
    /** An idle shard's clock moves once a second. */
    private static final Duration ARRIVAL = Duration.ofSeconds(10);

    private record Moment(int shard, long time) {}

    private final Site site;
    private final Map<Moment, CompletableFuture<StoreView>> views = new ConcurrentHashMap<>();
    /** For each shard, the latest time that was asked for. */
    private final Map<Integer, Long> latest = new ConcurrentHashMap<>();
    /** For each shard, the time up to which its views showed a state that has since been given up. */
    private final Map<Integer, Long> disowned = new HashMap<>();

    HeldViews(Site site) {
        this.site = site;
    }

    /** Returns false if the replica has already passed the time. */
    boolean hold(int shard, long time) {
        CompletableFuture<StoreView> view = new CompletableFuture<>();
        if (views.putIfAbsent(new Moment(shard, time), view) != null) throw new Unchecked("that time is in use");
        latest.merge(shard, time, Math::max);
        view.orTimeout(ARRIVAL.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture.delayedExecutor(LIFE.toMillis(), TimeUnit.MILLISECONDS, Thread.ofPlatform().daemon()::start)
                .execute(() -> release(shard, time));
        return site.viewAt(shard, time, taken -> {
            if (!view.complete(taken)) taken.close();
        }).join();
    }

    /** Waits until the replica has passed the time. */
    <T> T read(int shard, long time, Function<StoreView, T> reader) {
        Moment moment = new Moment(shard, time);
        CompletableFuture<StoreView> held = views.get(moment);
        StoreView view = held == null ? null : held.exceptionally(_ -> null).join();
        if (view == null) throw new Unchecked("the replica did not reach the time of the comparison");
        synchronized (view) {
            if (!views.containsKey(moment)) throw new Unchecked("the comparison took too long");
            return reader.apply(view);
        }
    }

    /** Gives up the state that all views so far have shown. Returns false if that of a time was given up already. */
    synchronized boolean disown(int shard, long time) {
        if (time <= disowned.getOrDefault(shard, Long.MIN_VALUE)) return false;
        disowned.put(shard, latest.getOrDefault(shard, time));
        return true;
    }

    void release(int shard, long time) {
        CompletableFuture<StoreView> held = views.remove(new Moment(shard, time));
        if (held == null || held.cancel(false)) return;
        held.thenAccept(view -> {
            synchronized (view) {
                view.close();
            }
        });
    }

    void releaseAll() {
        views.keySet().forEach(moment -> release(moment.shard, moment.time));
    }
}
