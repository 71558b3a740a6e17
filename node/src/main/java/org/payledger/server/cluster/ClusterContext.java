package org.payledger.server.cluster;

import java.time.Duration;
import org.payledger.runtime.Loop;

/**
 * What the parts that look after the cluster share on one node.
 *
 * @param loop the loop that they all run on
 * @param rebuildAfter how long a node may be silent before its replicas are rebuilt elsewhere
 */
public record ClusterContext(int self, Loop loop, Maps maps, MapRegister register, Gossip gossip, RoomWatch room,
        Duration rebuildAfter) {
    public ClusterContext(int self, Loop loop, Maps maps, MapRegister register, Gossip gossip, Duration rebuildAfter) {
        this(self, loop, maps, register, gossip, new RoomWatch(loop, gossip), rebuildAfter);
    }

    public ClusterMap map() {
        return maps.current();
    }
}
