package org.payledger.server.objects;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** How a store tells {@link GuardedStore} that a long call is moving, and learns that its caller has given up. */
final class Progress implements AutoCloseable {
    private static final ScopedValue<Progress> CURRENT = ScopedValue.newInstance();

    private final AtomicBoolean made = new AtomicBoolean();
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();

    /**
     * Throws if the caller has gone on. That may be using its file for something else by now, so call this between reading bytes
     * and passing them on.
     */
    static void report() throws InterruptedIOException {
        if (!CURRENT.isBound()) return;
        if (CURRENT.get().over.isDone()) throw new InterruptedIOException("the caller has given up");
        CURRENT.get().made.set(true);
    }

    /** Has something run once the present call's caller has gone on. It must not block. */
    static void onEnd(Runnable action) {
        CURRENT.get().over.thenRun(action);
    }

    /** Reports after each block. */
    static InputStream of(InputStream source) {
        return new FilterInputStream(source) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = in.read(into, offset, length);
                report();
                return count;
            }
        };
    }

    <T> T during(ScopedValue.CallableOp<T, IOException> call) throws IOException {
        return ScopedValue.where(CURRENT, this).call(call);
    }

    /** Since this was last asked. */
    boolean wasMade() {
        return made.getAndSet(false);
    }

    @Override
    public void close() {
        over.complete(true);
    }
}
