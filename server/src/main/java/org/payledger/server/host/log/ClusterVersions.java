package org.payledger.server.host.log;

import org.payledger.ledger.shard.state.RuleVersion;

/** The cluster versions that a release can serve, from the oldest to the newest. */
public record ClusterVersions(int oldest, int newest) {
    /** The first version that a cluster could agree on. The maps of earlier releases count as being at it. */
    public static final int FIRST = RuleVersion.V0_4.number();
    public static final ClusterVersions THIS_RELEASE = new ClusterVersions(RuleVersion.OLDEST_SERVED.number(),
            RuleVersion.LATEST.number());

    public boolean includes(int version) {
        return oldest <= version && version <= newest;
    }

    /** Tells an operator why a node with this range cannot serve a cluster that is at a later version. */
    public String refusalOf(int version) {
        return "the cluster is at version " + version + ", and this release supports " + this
                + ": run a later release on this node";
    }

    @Override
    public String toString() {
        return oldest == newest ? "only version " + oldest : "versions " + oldest + " to " + newest;
    }
}
