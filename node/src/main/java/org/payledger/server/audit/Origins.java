package org.payledger.server.audit;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Origin;
import org.payledger.server.host.verification.Majority;

/** The origins of the replicas in one {@link RowComparison}. A copy that agrees with its source shows nothing by that. */
final class Origins {
    private final Map<Integer, Origin> origins = new TreeMap<>();
    /** The nodes that were copied anew during the comparison, so that only some of their rows have been in it. */
    private final Set<Integer> changed = new HashSet<>();

    /** @param origin null from release 0.4.0 */
    void note(int node, @Nullable Origin origin) {
        if (origin == null) return;
        Origin before = origins.put(node, origin);
        if (before != null && origin.isCopy() && !before.equals(origin)) changed.add(node);
    }

    /** Whether some replicas that agree are a majority of so many. */
    boolean areMajority(Collection<Integer> nodes, int replicas) {
        Majority majority = new Majority(replicas);
        return nodes.stream().anyMatch(node -> majority.add(origins.getOrDefault(node, Origin.own(node)).node()));
    }

    /** One of some nodes that is known to be of another origin than a copy. */
    Optional<Integer> strangerTo(int copy, Collection<Integer> nodes) {
        Origin own = origins.get(copy);
        return nodes.stream().filter(node -> {
            Origin other = origins.get(node);
            // A copy that names itself does not know its source.
            return own != null && own.node() != copy && other != null && other.node() != own.node()
                    && !(other.isCopy() && other.node() == node);
        }).findFirst();
    }

    /** The copies, by node, if every replica has kept one state throughout. */
    Map<Integer, Origin> steadyCopies() {
        Map<Integer, Origin> copies = new TreeMap<>(origins);
        copies.values().removeIf(origin -> !origin.isCopy() || !changed.isEmpty());
        return copies;
    }
}
