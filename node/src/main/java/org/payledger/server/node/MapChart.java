package org.payledger.server.node;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.routing.Layout;
import org.payledger.server.routing.Routing;

/** Gives routing what it needs of the latest cluster map. Thread-safe. */
public final class MapChart implements Routing.Chart {
    private record Drawn(long version, Layout layout) {}

    /** Among so few shards, a read's calls ride in frames that leave anyway, and sharing a sweep only adds a trip. */
    private static final int FEW_SHARDS = 12;
    private static final int SHARED_FROM_PARTS = 4;

    private final Maps maps;
    private final IntUnaryOperator sharedFromParts;
    private volatile Drawn drawn;

    public MapChart(Maps maps) {
        this(maps, shards -> shards <= FEW_SHARDS ? Integer.MAX_VALUE : SHARED_FROM_PARTS);
    }

    /** @param sharedFromParts for each number of shards */
    public MapChart(Maps maps, IntUnaryOperator sharedFromParts) {
        this.sharedFromParts = sharedFromParts;
        this.maps = maps;
        drawn = draw(maps.current());
    }

    @Override
    public List<Integer> holdersOf(int shard) {
        return maps.current().holdersOf(shard);
    }

    @Override
    public int preferredLeaderOf(int shard) {
        return maps.current().preferredLeaderOf(shard);
    }

    @Override
    public int sharedFromParts() {
        return sharedFromParts.applyAsInt(maps.current().placements().size());
    }

    @Override
    public Layout layout() {
        return latest().layout();
    }

    private Drawn latest() {
        ClusterMap map = maps.current();
        Drawn latest = drawn;
        if (latest.version() != map.version()) {
            latest = draw(map);
            drawn = latest;
        }
        return latest;
    }

    private static Drawn draw(ClusterMap map) {
        return new Drawn(map.version(),
                new Layout(map.members().stream().filter(node -> node.state() == Member.State.ACTIVE)
                        .map(node -> new Layout.Node(node.id(), node.zone(), node.cell(), map.isFar(node.id())))
                        .toList(),
                        map.leadersFirst(), map.gateways(), map.clusterVersion() >= Gateway.VERSION_8));
    }
}
