package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class StopReservationsTest {
    @Test
    void ofThreeNodesThatAskAtOnceOneMayStopAndTheNextOnlyOnceThatHasRestarted(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = TestCluster.start(dir, 3, 1)) {
            String reader = TestCluster.keyIn(cluster.run("keys", "create", "reader", "--role", "read-only"));
            TestCluster.Run refused = TestCluster.command("cluster", "can-stop", "0", "--wait", "--dir", dir.toString(),
                    "--api-key", reader);
            assertThat(refused.status()).as("%s", refused).isNotZero();
            assertThat(refused.err()).contains("admin");

            List<Integer> allowed = List.of();
            while (allowed.isEmpty()) {
                List<CompletableFuture<TestCluster.Run>> asked = IntStream.range(0, 3).mapToObj(
                        node -> CompletableFuture.supplyAsync(() -> ask(cluster, node), Thread::startVirtualThread))
                        .toList();
                allowed = IntStream.range(0, 3).filter(node -> asked.get(node).join().status() == 0).boxed().toList();
            }
            assertThat(allowed).hasSize(1);
            int first = allowed.getFirst();
            int next = (first + 1) % 3;
            cluster.run("cluster", "can-stop", "" + first, "--wait");
            assertThat(ask(cluster, next).status()).isOne();

            cluster.nodes().kill(first);
            cluster.nodes().start(first);
            cluster.run("cluster", "can-stop", "" + next, "--wait");
            assertThat(ask(cluster, first).status()).isOne();
        }
    }

    /** As a job on the node's own machine would. */
    private static TestCluster.Run ask(TestCluster cluster, int node) {
        return TestCluster.command("cluster", "can-stop", "" + node, "--dir", cluster.nodes().root().toString(),
                "--url", cluster.nodes().urls().get(node).toString());
    }
}
