package org.payledger.tools.cluster;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.tools.cli.CommandFailure;

/**
 * Has a node bring its replicas up to their shards' archives, before they are asked to force a quorum. It asks each new process
 * of a node that restarts.
 *
 * @param patience how long it waits, apart from the time in which the node fetches
 */
record ArchiveCopies(NodeDirectory directory, Starts starts, Duration patience, Consumer<String> say) {
    /** Tells the node's processes apart. */
    interface Starts {
        /** Empty while none runs. */
        Optional<Instant> present() throws IOException;
    }

    static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int MOST_STARTS = 20;

    /** Fails unless each replica has said that it needs nothing more of the archive. */
    void fetch(ClusterMap map, List<Integer> shards, ArchiveTerms terms) throws IOException, InterruptedException {
        List<CopyRequest> open = new ArrayList<>(
                shards.stream().distinct().map(shard -> new CopyRequest(directory, shard)).toList());
        List<String> failures = new ArrayList<>();
        Set<Integer> fetching = new HashSet<>();
        Set<Instant> asked = new HashSet<>();
        for (long polls = patience.dividedBy(POLL); !open.isEmpty() && polls > 0
                && asked.size() < MOST_STARTS; Thread.sleep(POLL)) {
            Optional<Instant> start = starts.present();
            boolean isNew = start.isPresent() && asked.add(start.get());
            boolean isAtWork = false;
            for (CopyRequest request : List.copyOf(open)) {
                if (isNew) request.make(map, terms);
                CopyRequest.Answer outcome = request.outcome().orElse(null);
                if (outcome != null) {
                    outcome.news().forEach(outcome.stage() == CopyRequest.Stage.DONE ? say : failures::add);
                    open.remove(request);
                } else if (start.isPresent() && isFetching(request)) {
                    isAtWork = true;
                    if (fetching.add(request.shard())) {
                        say.accept("The archive holds more of shard " + request.shard()
                                + " than this replica, which is fetching it.");
                    }
                }
            }
            if (!isAtWork) polls--;
        }
        for (CopyRequest request : open) {
            request.withdraw();
            failures.add("The node has not said what the archive holds of shard " + request.shard()
                    + ". It may be stopped or paused, run an older release, or wait for the archive. Put that right, and"
                    + " give the command again.");
        }
        if (!failures.isEmpty())
            throw new CommandFailure(
                    "no force request has been given. " + String.join(System.lineSeparator(), failures));
    }

    private static boolean isFetching(CopyRequest request) throws IOException {
        return request.answer().filter(answer -> answer.stage() == CopyRequest.Stage.FETCHING).isPresent();
    }
}
