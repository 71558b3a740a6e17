package org.payledger.server.routing;

import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.server.host.Frame;

/** One gateway's way to the shards. All state belongs to the gateway's thread. */
final class Port implements ShardPort {
    private final Routing routing;
    private final Loop loop;
    private final Routes routes;
    private long lastId = new SecureRandom().nextLong();

    Port(Routing routing, Loop loop, Routes routes) {
        this.routing = routing;
        this.loop = loop;
        this.routes = routes;
    }

    @Override
    public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
        var shipment = new Shipment(shard, access, new Frame(++lastId, frame), 0);
        return routing.isDirect(shard) ? routes.send(shipment) : onOwnThread(routing.relay(shipment));
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return onOwnThread(routing.sweep(slot, request));
    }

    @Override
    public void soon(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        loop.after(delayMillis, task);
    }

    private CompletableFuture<byte[]> onOwnThread(CompletableFuture<byte[]> reply) {
        return reply.whenCompleteAsync((_, _) -> {}, loop);
    }
}
