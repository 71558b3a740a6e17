package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.calls.ShardPort;

/** The port of a node that may stand still for any time, and then goes on with whatever it had in hand. */
final class PausingPort implements ShardPort {
    private final World world;
    private final ShardPort port;
    private final List<Runnable> held = new ArrayList<>();
    private boolean paused;
    private int unheard = -1;

    PausingPort(World world) {
        this.world = world;
        port = world.newPort();
    }

    void pause() {
        paused = true;
    }

    /** No frame reaches that shard any more, and none of them fails. */
    void neverHear(int shard) {
        unheard = shard;
    }

    /** New answers may overtake the old ones, so the node's clock says nothing of how old its knowledge is. */
    void resume() {
        paused = false;
        held.forEach(task -> world.scheduler.after(world.random.nextLong(10_000), task));
        held.clear();
    }

    @Override
    public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        if (shard == unheard) return reply;
        port.send(shard, access, frame).whenComplete((answer, failure) -> whenAwake(() -> {
            if (failure == null) {
                reply.complete(answer);
            } else {
                reply.completeExceptionally(failure);
            }
        }));
        return reply;
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return port.delegate(slot, request);
    }

    @Override
    public void soon(Runnable task) {
        port.soon(() -> whenAwake(task));
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        port.after(delayMillis, () -> whenAwake(task));
    }

    private void whenAwake(Runnable task) {
        if (paused) {
            held.add(task);
        } else {
            task.run();
        }
    }
}
