package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandTest {
    /** The answer is shaped as that of a node of 0.4.0, which lists no problem in either case. */
    @ParameterizedTest
    @CsvSource({"up, 0", "catching_up, 1"})
    void aNodeThatIsCatchingUpIsAProblemThoughTheReleaseBeforeAnswers(String state, int exit)
            throws IOException {
        String answer = """
                {"version":"0.4.0","shards":[],"problems":[],"nodes":[{"id":0,"state":"up"},{"id":1,"state":"%s"}]}"""
                .formatted(state);
        try (var node = new CannedNode(Map.of("/v1/status", answer))) {
            TestCluster.Run run = TestCluster.command("status", "--json", "--url=" + node.url(), "--api-key=any");
            assertThat(run.status()).as(run.err()).isEqualTo(exit);
            assertThat(run.out().contains("Node 1 has not caught up")).isEqualTo(exit == 1);
        }
    }
}
