package org.payledger.ledger.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.calls.ShardPort;

/** A port to a ledger of one shard, which serves its calls in order and with no faults when {@link #runTasks} is called. */
abstract class LonePort implements ShardPort {
    private final Deque<Runnable> tasks = new ArrayDeque<>();

    abstract byte[] answer(Access access, byte[] frame);

    final void runTasks() {
        while (!tasks.isEmpty())
            tasks.remove().run();
    }

    @Override
    public final CompletableFuture<byte[]> send(int number, Access access, byte[] frame) {
        var reply = new CompletableFuture<byte[]>();
        tasks.add(() -> reply.complete(answer(access, frame)));
        return reply;
    }

    @Override
    public final void soon(Runnable task) {
        tasks.add(task);
    }

    @Override
    public final void after(long delayMillis, Runnable task) {
        tasks.add(task);
    }
}
