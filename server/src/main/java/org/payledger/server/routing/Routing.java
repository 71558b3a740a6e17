package org.payledger.server.routing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Tag;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.Frame;
import org.payledger.server.host.ShardHost;

/**
 * A node's ways to the shards, and its work as a relay for other nodes. In a large cluster only relays find leaders and
 * talk to them, so that neither a leader's links nor the search for its successor grow with the number of senders.
 * Thread-safe.
 */
public final class Routing {
    /** What the latest cluster map says. */
    public interface Chart {
        /** The nodes that run a replica of the shard. */
        List<Integer> holdersOf(int shard);

        /** The node that should lead the shard, or -1. */
        int preferredLeaderOf(int shard);

        Layout layout();
    }

    /** How long a reply may take before the shard's other holders are asked whether one of them has taken over. */
    private static final long SILENCE_MILLIS = 100;
    /** A large cluster is slower, and asking as soon would add to its load just when it has too much. */
    private static final long RELAY_SILENCE_MILLIS = 300;
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);

    private sealed interface Request {
        @Tag(1)
        record Deliver(Shipment shipment) implements Request {}

        @Tag(2)
        record Sweep(int slot, byte[] request) implements Request {}
    }

    private final int self;
    private final Chart chart;
    private final Leaders leaders;
    private final Delegates relays;
    private final Delegates sweepers;
    private final Detours detours;

    /** @param thread has one thread, on which relaying is done: best the network's own */
    public Routing(Network network, ScheduledExecutorService thread, IntFunction<@Nullable ShardHost> hosts,
            Chart chart) {
        this(network, new Loop(thread), new NetworkCourier(network, hosts, () -> chart.layout().lane()), chart);
    }

    Routing(Network network, Loop loop, Courier courier, Chart chart) {
        self = network.self();
        this.chart = chart;
        leaders = new Leaders(courier, chart::holdersOf, chart::preferredLeaderOf);
        relays = new Delegates(network, Service.RELAY, loop);
        sweepers = new Delegates(network, Service.SWEEP, loop);
        detours = new Detours(loop, this::scout);
        var routes = new Routes(loop, leaders, RELAY_SILENCE_MILLIS);
        relays.serve(request -> switch (REQUESTS.decode(request)) {
            case Request.Deliver(Shipment shipment) -> routes.send(shipment);
            case Request.Sweep(int slot, byte[] read) -> askSweeper(slot, read);
        });
    }

    /** Makes a port for a gateway. The executor must have exactly one thread. */
    public ShardPort portOn(ScheduledExecutorService thread) {
        var loop = new Loop(thread);
        return new Port(this, loop, new Routes(loop, leaders, SILENCE_MILLIS));
    }

    /** Starts to sweep for other nodes. */
    public void serveSweeps(BackgroundGateway background) {
        sweepers.serve(request -> background.call(gateway -> gateway.sweep(request)));
    }

    /** A shard's own nodes are in touch with its leader anyway. */
    boolean isDirect(int shard) {
        return !chart.layout().isRelayed() || chart.holdersOf(shard).contains(self);
    }

    CompletableFuture<byte[]> relay(Shipment shipment) {
        return detours.send(shipment.shard(), chart.layout().relays(self, shipment.shard()),
                way -> relay(shipment, way));
    }

    CompletableFuture<byte[]> sweep(int slot, byte[] request) {
        Layout layout = chart.layout();
        return layout.isRelayed()
                ? relays.call(layout.relays(self, layout.sweeperColumn(slot)),
                        _ -> REQUESTS.encode(new Request.Sweep(slot, request)))
                : askSweeper(slot, request);
    }

    private CompletableFuture<byte[]> relay(Shipment shipment, List<Integer> way) {
        return relays.call(way, copy -> REQUESTS.encode(new Request.Deliver(shipment.asCopy(copy))));
    }

    private CompletableFuture<?> scout(int shard) {
        Layout layout = chart.layout();
        if (!layout.isRelayed()) return CompletableFuture.completedFuture(true);
        return relay(new Shipment(shard, ShardPort.Access.READ, new Frame(0, ShardPort.emptyFrame()), 0),
                layout.relays(self, shard));
    }

    private CompletableFuture<byte[]> askSweeper(int slot, byte[] request) {
        return sweepers.call(chart.layout().sweepers(slot), _ -> request);
    }
}
