package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Makes the library offer a checkpoint again to a follower that it has forgotten. If an append is rejected while an
 * install is on its way, the library drops the install but goes on waiting for it, and sends only heartbeats for the rest
 * of its term. A failed heartbeat ends that wait, and a rejected one then makes it start over. Thread-safe.
 */
final class Prod {
    private final long quietNanos;
    private final Map<Integer, Long> offeredAtNanos = new ConcurrentHashMap<>();

    /** @param quietMillis more than can pass between two offers while the library is at work on an install */
    Prod(long quietMillis) {
        quietNanos = TimeUnit.MILLISECONDS.toNanos(quietMillis);
    }

    void offered(int node) {
        offeredAtNanos.put(node, System.nanoTime());
    }

    /** What the library is told of a follower's reply. */
    Message reply(int node, Message request, Message reply) {
        // A heartbeat names no entry while the follower's next one has left the log.
        if (!(request instanceof AppendEntriesRequest append) || append.hasData() || append.getEntriesCount() > 0
                || append.getPrevLogIndex() != 0
                || !(reply instanceof AppendEntriesResponse answer) || !answer.getSuccess())
            return reply;
        Long offered = offeredAtNanos.get(node);
        if (offered == null || System.nanoTime() - offered < quietNanos) return reply;
        // Reads send heartbeats too, whose replies change nothing, so taking turns could miss for ever.
        return ThreadLocalRandom.current().nextBoolean()
                ? Answer.error(RaftError.EAGAIN, "no checkpoint is on its way")
                : answer.toBuilder().setSuccess(false).setLastLogIndex(0).build();
    }
}
