package org.payledger.ledger.gateway;

import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.calls.ShardPort;

/** A port whose subclasses decide what becomes of frames, and leave the rest to another port. */
abstract class ForwardingPort implements ShardPort {
    final ShardPort next;

    ForwardingPort(ShardPort next) {
        this.next = next;
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return next.delegate(slot, request);
    }

    @Override
    public void soon(Runnable task) {
        next.soon(task);
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        next.after(delayMillis, task);
    }
}
