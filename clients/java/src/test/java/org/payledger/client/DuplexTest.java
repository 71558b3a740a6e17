package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DuplexTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestToAChosenAddressCarriesLongBodiesWhetherOrNotItsAnswerIsChunked(boolean chunked) throws IOException {
        byte[] body = ("\"" + "é".repeat(100_000) + "\"").getBytes(UTF_8);
        try (var node = new FakeNode(Certificate.LOCALHOST.server(), (asked, exchange) -> {
            exchange.getResponseHeaders().add("Retry-After", "7");
            exchange.sendResponseHeaders(429, chunked ? 0 : body.length);
            exchange.getResponseBody().write(Json.MAPPER.writeValueAsBytes(asked.body()));
        })) {
            var socket = new Duplex(Transport.locate(node.url(), "/echo?a=b%20c"));
            socket.connect(InetAddress.getLoopbackAddress(), () -> Tls.trusting(Certificate.LOCALHOST.pem()));
            var answer = socket
                    .exchange(Request.of("POST", "", Map.of("Authorization", "Bearer k"), body, json -> true, false));
            socket.close();
            assertThat(answer).usingRecursiveComparison().isEqualTo(new Surroundings.Answer(429, "7", false, body));
            assertThat(node.asked.get(0).target()).isEqualTo("/echo?a=b%20c");
            assertThat(node.asked.get(0).headers()).containsEntry("Authorization", List.of("Bearer k"))
                    .containsEntry("Host", List.of(node.url().getAuthority()));
        }
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSmallTlsRecordThatWaitsBehindTheOneJustReadCountsAsInput() throws Exception {
        try (var node = Certificate.LOCALHOST.context().getServerSocketFactory().createServerSocket(0, 1,
                InetAddress.getLoopbackAddress())) {
            var answered = new FutureTask<>(() -> {
                var caller = node.accept();
                for (String text : List.of("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", "1\r\na\r\n",
                        "1\r\nb\r\n"))
                    caller.getOutputStream().write(text.getBytes(UTF_8));
                return caller;
            });
            new Thread(answered).start();
            var socket = new Duplex(URI.create("https://localhost:" + node.getLocalPort() + "/lines"));
            socket.connect(InetAddress.getLoopbackAddress(), () -> Tls.trusting(Certificate.LOCALHOST.pem()));
            socket.post("Bearer k");
            socket.readHead();
            assertThat(socket.read(new byte[100], 0)).isOne();
            for (int waits = 0; waits < 300 && !socket.hasInput(); waits++)
                Thread.sleep(10);
            assertThat(socket.hasInput()).isTrue();
            socket.close();
            answered.get().close();
        }
    }
}
