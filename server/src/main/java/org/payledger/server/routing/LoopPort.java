package org.payledger.server.routing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Applicant;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.net.Network;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Frame;

/** The way to the shards for the gateway of one loop. */
final class LoopPort implements ShardPort {
    private final Loop loop;
    private final FrameSender frames;
    private final Network network;
    private final Routing.Chart chart;
    private final SweepSender sweeps;
    private final Queue<Runnable> gathered = new ArrayDeque<>();
    private final Runnable dispatch = this::dispatch;
    private boolean dispatchDue;
    private long lastId;

    LoopPort(Loop loop, FrameSender frames, Network network, Routing.Chart chart) {
        this.loop = loop;
        this.frames = frames;
        this.network = network;
        this.chart = chart;
        sweeps = new SweepSender(network, loop);
    }

    @Override
    public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
        return send(shard, access, frame, access == Access.READ);
    }

    @Override
    public CompletableFuture<byte[]> sendToFinish(int shard, byte[] queries) {
        return send(shard, Access.READ, queries, false);
    }

    private CompletableFuture<byte[]> send(int shard, Access access, byte[] frame, boolean mayBeShed) {
        lastId = lastId == 0 ? loop.random().nextLong() : lastId + 1;
        return frames.send(new ShardRequest.Submit(shard, access, new Frame(lastId, frame)), mayBeShed);
    }

    @Override
    public Applicant.@Nullable Ticket admit(int shard, int other, int bytes, Applicant applicant) {
        return frames.bulkheads().admit(shard, other, bytes, applicant);
    }

    @Override
    public boolean hasTroubledShard() {
        return frames.bulkheads().hasTroubledShard();
    }

    @Override
    public int sharedFromParts() {
        return chart.layout().sweepsAlone(network.self()) ? Integer.MAX_VALUE : chart.sharedFromParts();
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return sweeps.send(chart.layout().sweepers(slot, loop.wallMicros()), request);
    }

    @Override
    public void soon(Runnable task) {
        gathered.add(task);
        if (!dispatchDue) loop.defer(Loop.Stage.DISPATCH, dispatch);
        dispatchDue = true;
    }

    @Override
    public void whenWritable(int shard, Runnable task) {
        int leader = frames.leaderOf(shard);
        if (leader == LeaderCache.UNKNOWN) task.run();
        else
            network.whenWritable(leader, task);
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
    }

    /** One task may lead to another, as shared reads lead to their frames, and all of them belong in this turn. */
    private void dispatch() {
        try {
            for (Runnable task; (task = gathered.poll()) != null;)
                task.run();
        } finally {
            dispatchDue = !gathered.isEmpty();
            if (dispatchDue) loop.defer(Loop.Stage.DISPATCH, dispatch);
        }
    }
}
