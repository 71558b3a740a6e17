package org.payledger.tools.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.tools.cli.CommandFailure;

/**
 * Has a node bring its replicas up to their shards' archives, before they are ordered to force a quorum. An archive that does not
 * answer holds no order up, since it may have been lost with the other nodes.
 */
final class ArchiveCopies {
    /** Which copy the operator says is from the later forced quorum. */
    enum Preference {
        REPLICA, ARCHIVE
    }

    private static final Duration TO_TAKE = Duration.ofSeconds(4);
    private static final Duration TO_LOOK = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(50);

    private ArchiveCopies() {}

    /** @param runs whether the node still does */
    static void fetch(NodeDirectory directory, ClusterMap map, List<Integer> shards, @Nullable Preference preference,
            BooleanSupplier runs, Consumer<String> say)
            throws IOException, InterruptedException {
        List<CopyRequest> requests = shards.stream().distinct().map(shard -> new CopyRequest(directory, shard))
                .toList();
        for (CopyRequest request : requests)
            request.make(map, preference == Preference.ARCHIVE);
        long start = System.nanoTime();
        List<Integer> undecided = new ArrayList<>();
        for (CopyRequest request : requests) {
            await(request, start, runs, say);
            if (request.answer().filter(answer -> answer.stage() == CopyRequest.Stage.UNDECIDED).isPresent())
                undecided.add(request.shard());
            request.withdraw();
        }
        if (!undecided.isEmpty() && preference == null) {
            throw new CommandFailure("the archive holds the shards " + undecided
                    + " from another forced quorum than this"
                    + " node does, and cannot show which came later. No order has been given. Add `--prefer replica` if this"
                    + " node's copy served last, or else `--prefer archive`");
        }
    }

    private static void await(CopyRequest request, long start, BooleanSupplier runs, Consumer<String> say)
            throws IOException, InterruptedException {
        for (boolean isFetching = false;; Thread.sleep(POLL)) {
            CopyRequest.Answer answer = request.answer().orElse(null);
            CopyRequest.Stage stage = answer == null ? null : answer.stage();
            if (answer != null && (stage == CopyRequest.Stage.DONE || stage == CopyRequest.Stage.UNDECIDED)) {
                answer.news().forEach(say);
                return;
            }
            if (stage == CopyRequest.Stage.FETCHING && !isFetching) {
                say.accept("The archive holds more of shard " + request.shard()
                        + " than this replica, which is fetching it.");
                isFetching = true;
            }
            if (isFetching && !runs.getAsBoolean())
                throw new CommandFailure("the node has stopped. Start it, and give the order again",
                        CommandFailure.UNKNOWN);
            if (!isFetching && (!runs.getAsBoolean()
                    || System.nanoTime() - start > (stage == null ? TO_TAKE : TO_LOOK).toNanos())) {
                say.accept("The node has not said what the archive holds of shard " + request.shard()
                        + ", so the order is for its replica as it is.");
                return;
            }
        }
    }
}
