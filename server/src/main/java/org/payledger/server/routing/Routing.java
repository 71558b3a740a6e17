package org.payledger.server.routing;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.net.Network;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loops;
import org.payledger.server.host.ShardHost;

/** A node's ways to the shards, and other nodes' way to its replicas. Thread-safe. */
public final class Routing {
    /** What the latest cluster map says. */
    public interface Chart {
        /** The nodes that run a replica of the shard. */
        List<Integer> holdersOf(int shard);

        /** The node that should lead the shard, or -1. */
        int preferredLeaderOf(int shard);

        Layout layout();

        /** See {@link ShardPort#sharedFromParts}. */
        int sharedFromParts();
    }

    private final Network network;
    private final Chart chart;
    private final LeaderCache leaders;
    private final Seniority seniority = new Seniority();

    /** @param served the replicas that other nodes may reach */
    public Routing(Network network, Loops loops, IntFunction<@Nullable ShardHost> hosts,
            IntFunction<@Nullable ShardHost> served, Chart chart) {
        this(network, new LocalReplicas(loops, hosts), new LocalReplicas(loops, served), chart,
                shard -> hosts.apply(shard) != null);
    }

    /** @param held whether this node has a replica of a shard */
    Routing(Network network, Replicas local, Replicas served, Chart chart, IntPredicate held) {
        this.network = network;
        this.chart = chart;
        leaders = new LeaderCache(new NetworkReplicas(network, local, served),
                shard -> mayLead(shard, held.test(shard)), chart::preferredLeaderOf);
    }

    /** A replica that the map has elsewhere leads once it is forced, and the map can only be corrected through shard 0. */
    private List<Integer> mayLead(int shard, boolean held) {
        List<Integer> holders = chart.holdersOf(shard);
        return !held || holders.contains(network.self())
                ? holders
                : Stream.concat(holders.stream(), Stream.of(network.self())).toList();
    }

    /** Makes a port for a gateway that runs on a loop. */
    public ShardPort portOn(Loop loop) {
        return new LoopPort(loop, new FrameSender(loop, leaders, seniority), network, chart);
    }

    /** Makes a port that reaches only some replicas of this node, whoever else may reach them. */
    public ShardPort localPortOn(Loop loop, Loops loops, IntFunction<@Nullable ShardHost> hosts) {
        var own = new LeaderCache(new LocalReplicas(loops, hosts), _ -> List.of(network.self()), _ -> network.self());
        return new LoopPort(loop, new FrameSender(loop, own, seniority), network, chart);
    }

    /** Starts to sweep for other nodes. */
    public void serveSweeps(BackgroundGateway background) {
        SweepSender.serve(network, request -> background.call(gateway -> gateway.sweep(request)));
    }
}
