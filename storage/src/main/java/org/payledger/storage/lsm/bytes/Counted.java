package org.payledger.storage.lsm.bytes;

import java.util.concurrent.atomic.AtomicInteger;

/** Something that is disposed of when its last user releases it. Its creator is its first user. Thread-safe. */
public abstract class Counted {
    private final AtomicInteger users = new AtomicInteger(1);

    public final void retain() {
        users.incrementAndGet();
    }

    public final void release() {
        int left = users.decrementAndGet();
        if (left < 0) throw new IllegalStateException("released once too often: " + this);
        if (left == 0) dispose();
    }

    public final boolean unused() {
        return users.get() == 0;
    }

    protected abstract void dispose();
}
