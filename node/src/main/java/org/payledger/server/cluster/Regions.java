package org.payledger.server.cluster;

import java.util.List;

/**
 * The zones over which a cluster is stretched. Each holds exactly one replica of every shard, and the first that is fit leads. No
 * quorum depends on this, so a node that goes by an old list loses only time.
 *
 * @param order the zones, with those first that should lead
 * @param leading the one that was last seen to lead most shards. It has the gateways, relays and sweepers
 */
public record Regions(List<String> order, String leading) {
    public Regions {
        order = List.copyOf(order);
        if (order.contains("") || order.stream().distinct().count() < order.size())
            throw new IllegalArgumentException("each region needs a name of its own, and " + order + " has not");
        if (!order.contains(leading)) throw new IllegalArgumentException(leading + " is not one of " + order);
    }

    /** The one that would lead if the leading one were lost, and all others were fit. */
    public String successor() {
        return order.get(order.getFirst().equals(leading) ? 1 : 0);
    }

    /** A zone's place in the order. Those that are not listed come last. */
    int rankOf(String zone) {
        return order.contains(zone) ? order.indexOf(zone) : order.size();
    }
}
