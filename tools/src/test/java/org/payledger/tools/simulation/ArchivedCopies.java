package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.payledger.server.shipping.CopyRequest;

/** Before an order, has one of a shard's replicas take whatever more the archive holds, as {@code force-quorum} does. */
final class ArchivedCopies {
    private record Asked(NodeProcess node, CopyRequest request) {}

    private final Cluster cluster;
    private final RandomGenerator random;
    private final Map<Integer, Asked> asked = new HashMap<>();

    ArchivedCopies(Cluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Call it until it says that the order may be given. Half of the time the node cannot be asked. */
    boolean areFetched(int shard, List<Holder> copies) {
        if (cluster.map().archive() == null || copies.isEmpty()) return true;
        try {
            Asked open = asked.get(shard);
            if (open == null) {
                if (cluster.lineages.hasARivalThatLooksLater(shard))
                    cluster.diary.reached.add(Rare.ARCHIVE_ASKED_BESIDE_A_RIVAL);
                else if (random.nextBoolean()) return true;
                NodeProcess node = cluster.process(copies.get(random.nextInt(copies.size())).node());
                var request = new CopyRequest(NodeProcess.directoryOn(node.machine.disk()), shard);
                request.make(cluster.map(), false);
                asked.put(shard, new Asked(node, request));
                return false;
            }
            if (open.node.isUp()) {
                CopyRequest.Answer answer = open.request.answer().orElse(null);
                if (answer == null || answer.stage().compareTo(CopyRequest.Stage.DONE) < 0) return false;
                if (answer.stage() == CopyRequest.Stage.UNDECIDED
                        && !cluster.lineages.isOfTheLatest(new Holder(open.node.id, shard))) {
                    open.request.make(cluster.map(), true);
                    return false;
                }
                if (wasTaken(answer)) cluster.diary.reached.add(Rare.COPY_FROM_THE_ARCHIVE);
                // The command dies with its machine, and its request then stays.
                open.request.withdraw();
            }
            asked.remove(shard);
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Says, only once, that a replica is taking or has taken the archive's copy for a request that a dead command had left. */
    boolean endIfServedLate(Holder copy) {
        var request = new CopyRequest(cluster.directoryOf(copy), copy.shard());
        try {
            boolean served = request.answer()
                    .filter(answer -> wasTaken(answer) || answer.stage() == CopyRequest.Stage.FETCHING).isPresent();
            request.withdraw();
            return served;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean wasTaken(CopyRequest.Answer answer) {
        return answer.news().toString().contains("now has");
    }
}
