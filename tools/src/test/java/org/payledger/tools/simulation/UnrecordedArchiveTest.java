package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.testkit.KnownIssue;

/** As {@link PartedFencesTest}, but the nodes are lost before the cluster map has recorded the archive's identity. */
final class UnrecordedArchiveTest {
    @Test
    @KnownIssue(symptom = "the leaders of the fenced shard.*Expecting empty")
    void theLostNodesWaitForAnArchiveThatHoldsAFence() {
        try (var archive = new ArchiveScript(Plan.calm(3, 3, 2))) {
            Script script = archive.script;
            Cluster cluster = archive.cluster;
            cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            archive.deposit();
            script.runFor(2);
            assertThat(requireNonNull(cluster.map().archive()).identity()).isNull();
            script.kill(0, 1);
            archive.bucket.failing.clear();
            script.terms = ArchiveTerms.WITHOUT;
            script.requestForceWithMap(2, 0, 1);
            cluster.demand("one forced quorum", () -> unforced(cluster).size() == 1);
            script.kill(2);
            int other = unforced(cluster).getFirst();
            assertThat(archive.store.namesWith("/claims/shard-" + other)).isNotEmpty();

            cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            script.start(0, 1, 2);
            cluster.await(() -> !cluster.leadersOf(other).isEmpty(), Duration.ofSeconds(30));

            assertThat(cluster.leadersOf(other)).as("the leaders of the fenced shard").isEmpty();
        }
    }

    private static List<Integer> unforced(Cluster cluster) {
        return IntStream.of(0, 1)
                .filter(shard -> cluster.lineages.logOf(new Holder(2, shard)).lineage().forcedQuorums() == 0).boxed()
                .toList();
    }
}
