package org.payledger.consensus.replica;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.codec.Decoder;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.Roster;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Timing;
import org.payledger.consensus.log.DiskFreshnessMarker;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;

/** What stays the same from one run of a replica to the next. */
record Site(int group, ConsensusOptions options, Network network, Loop loop, int cores,
        DiskFreshnessMarker freshnessMarker,
        Supplier<? extends Collection<Integer>> hint, Roster roster, SharedRoom room, CopyBudget copies, Timing timing,
        ReplicaDirectory directory, WriteTotals written) {
    /** Each hop may first need a handshake between two cold nodes. */
    private static final long GRID_TIMEOUT_MILLIS = 3_000;

    Site(int group, ConsensusOptions options, Network network, Loop loop, int cores,
            DiskFreshnessMarker freshnessMarker,
            Supplier<? extends Collection<Integer>> hint, Roster roster, SharedRoom room, CopyBudget copies) {
        this(group, options, network, loop, cores, freshnessMarker, hint, roster, room, copies,
                new Timing(options.electionTimeout().toNanos(), options.deactivateAfter().toNanos(),
                        roster::betterHeirs),
                new ReplicaDirectory(options.directory(), group), new WriteTotals());
    }

    int self() {
        return network.self();
    }

    /** The other nodes that may hold the group, given some that are known to have. */
    List<Integer> peersWith(List<Integer> known) {
        Set<Integer> nodes = new TreeSet<>(known);
        nodes.addAll(hint.get());
        nodes.remove(self());
        return List.copyOf(nodes);
    }

    void send(int node, Lineage lineage, Message message) {
        send(node, Wire.Packet.of(lineage, message));
    }

    void send(int node, Wire.Packet packet) {
        network.send(node, Service.RAFT, Wire.encode(group, packet));
    }

    /** Makes a request of a peer. The future completes on the loop. */
    CompletableFuture<byte[]> ask(int node, Request request) {
        return ask(node, request,
                request instanceof Request.OfCheckpoint ? 10_000 : 5 * options.electionTimeout().toMillis());
    }

    CompletableFuture<byte[]> ask(int node, Request request, long timeoutMillis) {
        return ask(node, request, request instanceof Request.OfCheckpoint ? Lane.BULK : Lane.CONTROL, timeoutMillis);
    }

    /**
     * The same for a request that goes to every node of a large cluster, and may arrive twice. It takes the grid, since a handshake with
     * each node would cost seconds. Only a node that cannot be reached that way is asked directly.
     */
    CompletableFuture<byte[]> askThroughGrid(int node, Request request) {
        return ask(node, request, Lane.ROUTED, GRID_TIMEOUT_MILLIS).exceptionallyCompose(
                failure -> CallFailed.is(failure, CallFailed.Reason.REFUSED)
                        ? CompletableFuture.failedFuture(failure)
                        : ask(node, request));
    }

    private CompletableFuture<byte[]> ask(int node, Request request, Lane lane, long timeoutMillis) {
        return network.call(node, Service.RECOVERY, lane, Wire.encode(group, request), timeoutMillis)
                .whenCompleteAsync((_, _) -> {}, loop);
    }

    /** The same, for a request whose answer is a word. */
    CompletableFuture<Request.Answer> askFor(int node, Request request) {
        return ask(node, request).thenApply(answer -> Wire.ANSWERS.read(new Decoder(answer)));
    }
}
