package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/**
 * The library's node, for callers that must not wait for the disk. The node's lock is held while a vote is written, so
 * they give up on it after a moment.
 */
final class ImpatientNode extends NodeImpl {
    private static final long WAIT_MICROS = 500;

    ImpatientNode(String name, PeerId self) {
        super(name, self);
    }

    /** Runs a task that only looks at the node, and says whether it ran. */
    boolean tryLooking(Runnable task) {
        return tryHolding(readLock, task);
    }

    /** Runs a task that changes the node, and says whether it ran. */
    boolean tryChanging(Runnable task) {
        return tryHolding(writeLock, task);
    }

    private static boolean tryHolding(Lock lock, Runnable task) {
        try {
            if (!lock.tryLock(WAIT_MICROS, TimeUnit.MICROSECONDS)) return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
        try {
            task.run();
            return true;
        } finally {
            lock.unlock();
        }
    }
}
