package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.tools.cli.HttpClients;

class CutClientTest {
    @Test
    @Timeout(90)
    void anAnswerThatStopsHalfwayIsAskedForAgain() throws Exception {
        var requests = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write(requests.getAndIncrement() == 0 ? new byte[]{1} : new byte[]{1, 2});
            exchange.getResponseBody().flush();
        });
        node.start();
        try (var client = new CutClient(HttpClients.direct(null), "key")) {
            assertThat(client.read("http://localhost:" + node.getAddress().getPort(), "0-1", "a.run", 0))
                    .containsExactly(1, 2);
        } finally {
            node.stop(0);
        }
    }
}
