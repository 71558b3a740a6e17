package org.payledger.consensus.replica;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;

/**
 * Looks after a replica whose log has one voter, in a group that is meant to have more, as after a forced quorum. If that
 * voter is unsure, its disk may be from before others joined, and none of those that it knows of need have a part in the
 * group's later life. So its vote counts only once every node of the cluster has said that it holds no more of the log.
 */
final class SoleVoter {
    private static final Request.Terms INQUIRY = new Request.Terms(Request.Purpose.INQUIRE, List.of());

    private final Site site;
    private List<Integer> awaited = List.of();
    private boolean asking;
    private long askAt;

    SoleVoter(Site site) {
        this.site = site;
    }

    /** The nodes that did not agree when they were last asked, while their word is needed. */
    List<Integer> awaited() {
        return awaited;
    }

    void tend(Run<?> run, long now) {
        Raft raft = run.raft;
        if (!raft.mayLackSoleVoter()) awaited = List.of();
        if (!raft.mayLackSoleVoter() || asking || now < askAt) return;
        asking = true;
        askAt = now + site.timing().solitude() / 2;
        int generation = site.freshnessMarker().generation();
        Position proposed = raft.log().last();
        Set<Integer> agreed = new TreeSet<>();
        CompletableFuture.allOf(ForceProposals.jury(site, run).stream()
                .map(node -> ForceProposals.put(site, run, node, INQUIRY).thenAccept(verdict -> {
                    if (verdict.agrees()) agreed.add(node);
                })).toArray(CompletableFuture<?>[]::new)).whenComplete((_, _) -> run.handle(() -> {
                    asking = false;
                    awaited = ForceProposals.jury(site, run).stream().filter(node -> !agreed.contains(node)).toList();
                    if (awaited.isEmpty() && generation == site.freshnessMarker().generation()
                            && proposed.equals(raft.log().last())) {
                        raft.trustSoleVoter();
                    }
                }));
    }
}
