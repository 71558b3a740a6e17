package org.payledger.ledger.gateway.accounts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Outline;

/**
 * The shards whose silence has just failed a read of a split account. Only one read at a time tries such a shard. The others fail
 * before any part is asked, or their retries would keep all the other shards busy with answers that nobody can use.
 */
final class SilentShards {
    private static final long REMEMBERED_MILLIS = 500;

    /** It is replaced by each further failure. */
    private static final class Silence {
        boolean isTried;
    }

    private final Calls calls;
    private final Map<Integer, Silence> silences = new HashMap<>();

    SilentShards(Calls calls) {
        this.calls = calls;
    }

    boolean isEmpty() {
        return silences.isEmpty();
    }

    /** Makes a read of the parts that an outline names, unless it is bound to fail. */
    <T> CompletableFuture<T> unlessHopeless(Outline outline, Supplier<CompletableFuture<T>> read) {
        if (silences.isEmpty()) return read.get();
        List<Integer> needed = outline.stops().stream().map(Outline.Stop::shard).filter(silences::containsKey).toList();
        List<Silence> tried = needed.stream().map(silences::get).toList();
        for (int i = 0; i < tried.size(); i++) {
            if (tried.get(i).isTried) return CompletableFuture.failedFuture(Unavailable.ofSilent(needed.get(i)));
        }
        tried.forEach(silence -> silence.isTried = true);
        return Futures.attempt(read).whenComplete((_, failure) -> {
            tried.forEach(silence -> silence.isTried = false);
            if (failure == null) needed.forEach(silences::remove);
        });
    }

    /** Learns from the failure of a read that has begun. A sweep for another node reports only its words. */
    void note(Throwable failure) {
        if (!(failure instanceof Unavailable unavailable) || !unavailable.isSilence()) return;
        for (int shard = 0; shard < calls.shards(); shard++) {
            if (unavailable.isSilenceOf(shard)) remember(shard);
        }
    }

    private void remember(int shard) {
        Silence silence = new Silence();
        silences.put(shard, silence);
        calls.after(REMEMBERED_MILLIS, () -> silences.remove(shard, silence));
    }
}
