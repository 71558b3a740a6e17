package org.payledger.server.volumes;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.payledger.ledger.model.Digest;

/** The roots, heads and blocks that were read last, by their digests. Threads that want the same one share a read. */
public final class VolumeCache {
    interface Loader<T> {
        T load() throws IOException;
    }

    private static final class Cached {
        final CompletableFuture<Object> value = new CompletableFuture<>();
        final long bytes;

        Cached(long bytes) {
            this.bytes = bytes;
        }
    }

    private final long mostBytes;
    private final SequencedMap<Digest, Cached> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    public VolumeCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** @param weight about how much memory the value takes */
    <T> T get(Digest digest, Class<T> type, long weight, Loader<T> loader) throws IOException {
        var own = new Cached(weight);
        Cached found = enter(digest, own);
        if (found.equals(own)) {
            try {
                own.value.complete(loader.load());
            } catch (IOException | RuntimeException e) {
                forget(digest, own);
                own.value.completeExceptionally(e);
            }
        }
        try {
            return type.cast(found.value.join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException failure) throw failure;
            throw e;
        }
    }

    private synchronized Cached enter(Digest digest, Cached own) {
        Cached known = entries.putIfAbsent(digest, own);
        if (known != null) return known;
        bytes += own.bytes;
        while (bytes > mostBytes)
            bytes -= entries.pollFirstEntry().getValue().bytes;
        return own;
    }

    private synchronized void forget(Digest digest, Cached own) {
        if (entries.remove(digest, own)) bytes -= own.bytes;
    }
}
