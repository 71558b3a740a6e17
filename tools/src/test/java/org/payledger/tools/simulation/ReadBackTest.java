package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.shard.state.Catalogue;

final class ReadBackTest {
    @Test
    void nothingLeavesTheNodesUntilAnotherReplicaHasReadItsVolumeBack() {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.deposit();
            archive.bucket.evictAfter = Duration.ofSeconds(1);
            // Each node then has a store of its own, like a directory that was never mounted.
            archive.bucket.elsewhere.addAll(List.of(1, 2));
            archive.passDays(0, 0);
            archive.script.runFor(40);

            assertThat(floorsOf(archive)).containsOnly(0L);
            assertThat(archive.problems())
                    .anyMatch(problem -> problem.matches(".*does not confirm its volume, since .* is missing"));

            archive.bucket.elsewhere.clear();
            archive.passDays(0, 0);
            assertThat(floorsOf(archive)).hasSize(3).doesNotContain(0L);
            assertThat(archive.status().status().evictedUntil()).isNotNull();
            assertThat(archive.problems()).isEmpty();
        }
    }

    private static List<Long> floorsOf(ArchiveScript archive) {
        List<CompletableFuture<Long>> floors = archive.cluster.running().stream().flatMap(node -> node.hosts().stream())
                .map(host -> host.locally((_, rows) -> new Catalogue(rows).floor())).toList();
        archive.script.runFor(1);
        return floors.stream().map(CompletableFuture::resultNow).toList();
    }
}
