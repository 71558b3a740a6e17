package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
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

    /** Calls an election, if this is a follower in the given term. It may wait for the disk. */
    void stand(long term) {
        String self = getServerId().toString();
        handleTimeoutNowRequest(
                TimeoutNowRequest.newBuilder().setGroupId(getGroupId()).setServerId(self).setPeerId(self).setTerm(term)
                        .build(),
                new RpcRequestClosure(null) {
                    @Override
                    public void sendResponse(Message unheard) {}
                });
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
