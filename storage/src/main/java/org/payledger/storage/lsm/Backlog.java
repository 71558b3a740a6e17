package org.payledger.storage.lsm;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.work.Workers;

/**
 * The memory that a store no longer writes to and cannot yet free: memtables that wait for their flush, and whatever
 * views keep alive. Past its limit the writer waits, and if views are to blame, the oldest is taken back. Thread-safe.
 */
final class Backlog {
    private final Workers workers;
    private final AtomicLong frozenBytes = new AtomicLong();
    private final AtomicLong unflushedBytes = new AtomicLong();
    private final Queue<PinnedView> views = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Runnable> waiting = new AtomicReference<>();

    Backlog(Workers workers) {
        this.workers = workers;
    }

    /** The size of the frozen memtables that are still in memory, for whatever reason. */
    long frozenBytes() {
        return frozenBytes.get();
    }

    void frozen(long bytes) {
        frozenBytes.addAndGet(bytes);
        unflushedBytes.addAndGet(bytes);
    }

    void flushed(long bytes) {
        unflushedBytes.addAndGet(-bytes);
        wake();
    }

    void freed(long bytes) {
        frozenBytes.addAndGet(-bytes);
        wake();
    }

    void opened(PinnedView view) {
        views.add(view);
    }

    void released(PinnedView view) {
        views.remove(view);
        // Its layers are released by a worker too.
        if (waiting.get() != null) workers.once(this::wake);
    }

    /** Asks for a task to be run on the owner's thread when anything has changed. */
    void await(Runnable wake) {
        waiting.set(wake);
    }

    /** Takes back the oldest view, unless most of so many bytes will go with their flushes. */
    void relieve(long heldBytes) {
        PinnedView oldest = views.peek();
        if (oldest != null && unflushedBytes.get() < heldBytes / 2) oldest.takeBack();
    }

    void wake() {
        Runnable task = waiting.getAndSet(null);
        if (task != null) workers.onOwner(task);
    }
}
