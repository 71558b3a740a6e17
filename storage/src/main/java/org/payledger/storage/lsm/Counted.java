package org.payledger.storage.lsm;

import java.util.concurrent.atomic.AtomicInteger;

/** Something that is disposed of when its last user releases it. Its creator is its first user. Thread-safe. */
abstract class Counted {
    private final AtomicInteger users = new AtomicInteger(1);

    final void retain() {
        users.incrementAndGet();
    }

    final void release() {
        int left = users.decrementAndGet();
        if (left < 0) throw new IllegalStateException("released once too often: " + this);
        if (left == 0) dispose();
    }

    final boolean unused() {
        return users.get() == 0;
    }

    abstract void dispose();
}
