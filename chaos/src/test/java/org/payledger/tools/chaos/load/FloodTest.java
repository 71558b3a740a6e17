package org.payledger.tools.chaos.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.payledger.tools.load.LoadSettings;

final class FloodTest {
    @Test
    void aNodeThatHangsTakesNoLoadOffTheOthers() throws IOException, InterruptedException {
        var payments = new CountDownLatch(200);
        HttpServer sound = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        sound.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            payments.countDown();
            exchange.sendResponseHeaders(201, -1);
        });
        sound.start();
        try (var hung = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                var flood = new Flood(
                        LoadSettings.of(List.of(url(hung.getLocalPort()), url(sound.getAddress().getPort())), null)
                                .withConnections(4, 1).withTimeout(Duration.ofHours(1)),
                        null, new Population(10, 10), 1)) {
            flood.setRate(1000);
            assertThat(payments.await(30, SECONDS)).as("the sound node has had its payments").isTrue();
        } finally {
            sound.stop(0);
        }
    }

    private static URI url(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }
}
