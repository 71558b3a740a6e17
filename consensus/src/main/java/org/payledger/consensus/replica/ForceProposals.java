package org.payledger.consensus.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.replica.Request.Answer;
import org.payledger.net.CallFailed;
import org.payledger.runtime.Loop;

/**
 * Both ends of a replica's proposal to go on alone. A node agrees only on what it can see: files that it cannot read hold an
 * unknown amount, and a node that anybody still hears is not gone. It all runs on the site's loop.
 */
final class ForceProposals {
    /** What a node has of a group, whether or not it can use it. */
    record Found(boolean log, boolean leftovers) {}

    /** In election timeouts. It is well within the time that the proposer waits for the verdict. */
    private static final int PROBE_TIMEOUTS = 2;
    private static final String STILL_HEARS = "still hears node ";

    private ForceProposals() {}

    /** The nodes that the proposer knows to have a part in the group. */
    static List<Integer> peers(Site site, Run<?> run) {
        return site.peersWith(run.raft.log().members().all());
    }

    /** The nodes that a proposal is put to. The group may have moved to any of them without the proposer's knowledge. */
    static List<Integer> jury(Site site, Run<?> run) {
        return site.peersWith(Stream.concat(peers(site, run).stream(), site.roster().nodes().stream()).toList());
    }

    /** The jury, and the nodes that have been removed. One of those may still run, with files that it has yet to delete. */
    static List<Integer> audience(Site site, Run<?> run) {
        return site.peersWith(
                Stream.concat(jury(site, run).stream(), IntStream.range(0, site.roster().numbered()).boxed()).toList());
    }

    /** Puts a proposal to a node. The future fails unless that node has shown that it runs. */
    static CompletableFuture<Verdict> put(Site site, Run<?> run, int node, Request.Terms terms) {
        return site.ask(node, new Request.ForceProposal(run.lineage, run.raft.log().last(), terms))
                .thenApply(Verdict::decode)
                .thenApply(verdict -> weigh(site, verdict, peers(site, run).contains(node)))
                .exceptionallyCompose(failure -> CallFailed.is(failure, CallFailed.Reason.REFUSED)
                        ? CompletableFuture.completedFuture(Verdict.of(site, Answer.NOT_YET))
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * Answers another node's proposal.
     *
     * @param replica gives this node's replica of the group, if it has opened one
     */
    static CompletableFuture<byte[]> hear(Site site, int from, Request.ForceProposal proposal,
            Supplier<@Nullable LocalReplica<?>> replica) {
        List<Integer> gone = proposal.gone().stream().filter(node -> node != site.self()).toList();
        List<CompletableFuture<Boolean>> probes = gone.stream().map(node -> answers(site, node)).toList();
        return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> site.loop().offload(Loop.Workers.URGENT,
                        () -> new Found(site.directory().hasLog(), site.directory().hasLeftovers())))
                .handle((found, failure) -> {
                    if (found == null) return unreadable(site, Halt.of(failure).reason());
                    LocalReplica<?> local = replica.get();
                    Run<?> run = local == null ? null : local.run();
                    for (int i = 0; i < gone.size(); i++) {
                        if (probes.get(i).resultNow() || (run != null && run.raft.hears(gone.get(i)))) {
                            return Verdict.objecting(site, STILL_HEARS + gone.get(i)
                                    + ", which was taken for gone. Repair the network, or stop that node");
                        }
                    }
                    if (local != null) return local.peers.judge(from, proposal, found);
                    return Verdict.of(site, found.log || found.leftovers ? Answer.NOT_YET : Answer.HAS_NOTHING);
                }).thenApply(Verdict::encode);
    }

    static boolean stillHears(Verdict verdict) {
        return String.valueOf(verdict.objection()).startsWith(STILL_HEARS);
    }

    static Verdict unreadable(Site site, String why) {
        return Verdict.objecting(site, "has files that it cannot use (" + why + "), and they may hold more of the log."
                + " Repair that node, or stop it to go on without them");
    }

    private static Verdict weigh(Site site, Verdict verdict, boolean fromPeer) {
        Verdict.Grounds grounds = verdict.grounds();
        if (grounds == null) {
            return fromPeer && verdict.answer() == Answer.HAS_NOTHING
                    ? Verdict.objecting(site, "runs a release that cannot tell an empty disk from a halted replica."
                            + " Upgrade that node, or stop it to go on without its files")
                    : verdict;
        }
        // This node learns of the others with the next map, and then asks them too.
        boolean knowsOthers = grounds.numbered() > site.roster().numbered();
        return verdict.agrees() && knowsOthers ? Verdict.of(site, Answer.NOT_YET) : verdict;
    }

    private static CompletableFuture<Boolean> answers(Site site, int node) {
        return site.ask(node, new Request.Compare(), PROBE_TIMEOUTS * site.options().electionTimeout().toMillis())
                .handle((_, failure) -> failure == null || CallFailed.is(failure, CallFailed.Reason.REFUSED));
    }
}
