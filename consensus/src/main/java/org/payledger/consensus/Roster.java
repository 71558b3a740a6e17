package org.payledger.consensus;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster as one node knows it now. A replica that may have missed changes of members cannot tell which of its nodes
 * hold the group, so it asks them all before it goes on alone. Any loop may call it.
 */
public interface Roster {
    /** The nodes that have not been removed. */
    List<Integer> nodes();

    /** How many nodes the cluster has ever had. A peer that counts more knows of nodes that this one does not. */
    int numbered();

    /** How many voters each group is meant to have. */
    int replicas();

    /**
     * Completes once the peers given to {@link Consensus#create} include every node that was a member of their group when
     * this was called. It fails if that cannot be found out now.
     */
    CompletableFuture<?> confirmPeers();

    /** The version that the cluster has agreed on, as far as this node knows. It only rises. */
    int clusterVersion();

    /** The latest cluster version that this node's release can serve. */
    int newestVersion();

    /**
     * Whether the cluster has yet to reach that version. A request to force a quorum takes it there, so it must then hear even
     * from nodes that are known to have no part in the group.
     */
    default boolean isUnfinalized() {
        return false;
    }

    /** Whether the cluster's data is so old that no group is served, or can answer a force request, until the upgrade is finalized. */
    default boolean awaitsFinalizing() {
        return false;
    }

    /** Completes once this node durably goes by this release's rules. It then takes the cluster to them. */
    default CompletableFuture<?> finalizeUpgrade() {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Takes in the map of a {@link ForceRequest}. It completes once this node durably knows all that the map does, and fails if the
     * map is not of this cluster.
     */
    CompletableFuture<?> learn(String map);

    /** How many voters of a group should succeed its leader rather than this node. It only delays this node's candidacy. */
    default int betterHeirs(int leader) {
        return 0;
    }

    /** Why this node's replica, whose log has these voters, must count for no majority. It is part of a sentence. */
    default Optional<String> objectionToCounting(int group, List<Integer> voters) {
        return Optional.empty();
    }

    /**
     * Why this node's replica must not be elected, since another group has been forced on the strength of a copy that held less. It is
     * part of a sentence, and does not fail.
     */
    default CompletableFuture<Optional<String>> objectionOfOtherGroups(int group) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    default Arbiter arbiter() {
        return Arbiter.NONE;
    }
}
