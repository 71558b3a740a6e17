package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandTest {
    /** The answer is shaped as that of a node of 0.4.0, which lists no problem in either case. */
    @ParameterizedTest
    @CsvSource({"up, 0", "catching_up, 1"})
    void aNodeThatIsCatchingUpIsAProblemThoughTheReleaseBeforeAnswers(String state, int exit)
            throws IOException {
        byte[] answer = """
                {"version":"0.4.0","shards":[],"problems":[],"nodes":[{"id":0,"state":"up"},{"id":1,"state":"%s"}]}"""
                .formatted(state).getBytes(StandardCharsets.UTF_8);
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/v1/status", exchange -> {
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
            exchange.close();
        });
        node.start();
        try {
            TestCluster.Run run = TestCluster.command("status", "--json",
                    "--url=http://127.0.0.1:" + node.getAddress().getPort(),
                    "--api-key=any");
            assertThat(run.status()).as(run.err()).isEqualTo(exit);
            assertThat(run.out().contains("Node 1 has not caught up")).isEqualTo(exit == 1);
        } finally {
            node.stop(0);
        }
    }
}
