package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.Tls;
import org.payledger.client.model.NewAccount;

/** The JDK's client shares no code with the server's codec. */
@Timeout(300)
class Http2OverTlsTest {
    private static final int PAYMENTS = 500;
    private static final int WARM_UP_ROUNDS = 6;

    @Test
    void aStockClientGetsHttp2AndEachPaymentItsOwnAnswer(@TempDir Path dir) throws Exception {
        int port = LocalCluster.freePorts(2);
        assertThat(TestCluster.command("init", "--tls", "--dir", dir.toString(), "localhost:" + port).status())
                .isZero();
        SSLContext tls = Tls.trusting(dir.resolve("ca.pem"));
        try (var cluster = TestCluster.start(dir);
                HttpClient stock = HttpClient.newBuilder().sslContext(tls).build();
                HttpClient old = HttpClient.newBuilder().sslContext(tls).version(HttpClient.Version.HTTP_1_1).build()) {
            var ledger = cluster.client().trust(dir.resolve("ca.pem")).build();
            ledger.createAccount(NewAccount.customer("ann", "USD", 1_000_000)).join();
            ledger.createAccount(NewAccount.merchant("shop", "USD")).join();
            ledger.createAccount(NewAccount.merchant("rehearsal", "USD")).join();
            for (int round = 0; round < WARM_UP_ROUNDS; round++) {
                // The client learns the protocol from its first connection.
                List<HttpRequest> rehearsal = payments(cluster, port, "warm-up-" + round, "rehearsal");
                untilDecided(stock, rehearsal.getFirst()).join();
                rehearsal.stream().map(payment -> untilDecided(stock, payment)).toList()
                        .forEach(CompletableFuture::join);
            }
            List<HttpRequest> payments = payments(cluster, port, "order", "shop");
            stock.send(payments.getFirst(), HttpResponse.BodyHandlers.discarding());

            List<CompletableFuture<HttpResponse<String>>> answers = payments.stream()
                    .map(payment -> stock.sendAsync(payment, HttpResponse.BodyHandlers.ofString())).toList();

            for (int i = 0; i < PAYMENTS; i++) {
                HttpResponse<String> answer = answers.get(i).get();
                assertThat(answer.version()).isEqualTo(HttpClient.Version.HTTP_2);
                assertThat(answer.statusCode()).isEqualTo(201);
                assertThat(answer.headers().firstValue("Idempotent-Replayed").isPresent()).isEqualTo(i == 0);
                HttpResponse<String> replay = old.send(payments.get(i), HttpResponse.BodyHandlers.ofString());
                assertThat(replay.version()).isEqualTo(HttpClient.Version.HTTP_1_1);
                assertThat(replay.body()).isEqualTo(answer.body());
            }
            assertThat(ledger.account("shop").orElseThrow().balance()).isEqualTo(PAYMENTS * (PAYMENTS + 1) / 2);
        }
    }

    private static List<HttpRequest> payments(TestCluster cluster, int port, String keys, String merchant) {
        return IntStream.rangeClosed(1, PAYMENTS).mapToObj(amount -> HttpRequest
                .newBuilder(URI.create("https://localhost:" + port + "/v1/payments"))
                .header("Authorization", "Bearer " + cluster.nodes().apiKey())
                .header("Idempotency-Key", keys + "-" + amount).POST(HttpRequest.BodyPublishers.ofString("""
                        {"customer":"ann","merchant":"%s","amount":%d,"fee":0,"currency":"USD"}"""
                        .formatted(merchant, amount)))
                .build()).toList();
    }

    /** A cold node that is short of time asks for part of a burst again. */
    private static CompletableFuture<HttpResponse<String>> untilDecided(HttpClient client, HttpRequest request) {
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenCompose(answer -> {
            return answer.statusCode() == 429 || answer.statusCode() == 503
                    ? untilDecided(client, request)
                    : CompletableFuture.completedFuture(answer);
        });
    }
}
