package org.payledger.tools.everyday;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.client.LedgerClient;
import org.payledger.client.WebhookSigner;
import org.payledger.client.model.Account;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.cluster.TestCluster;

/** Runs each example twice, as its comment says to. It must pay once. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
record ExamplesTest(TestCluster cluster) {
    @Test
    void java() throws Exception {
        String[] command = {System.getProperty("java.home") + "/bin/java", "-XX:TieredStopAtLevel=1", "--source", "17",
                "-cp", System.getProperty("java.class.path"), "../examples/Pay.java"};
        assertThat(run(command)).contains("paid pay_", "balance 2425").doesNotContain("already");
        assertThat(run(command)).contains("already paid pay_", "balance 2425");
    }

    @Test
    void node() throws Exception {
        String[] command = {Programs.find("node").toString(), "../examples/pay.mjs"};
        assertThat(run(command)).contains("paid pay_", "balance 2425").doesNotContain("already");
        // This takes the balance to 2^53 + 1, which no double holds.
        cluster.run("transfer", "funding:USD", "node-shop", "9007199254738568", "USD");
        assertThat(run(command)).contains("already paid pay_", "balance 9007199254740993");
    }

    @Test
    void nodeOnAStream() throws Exception {
        String[] command = {Programs.find("node").toString(), "../examples/stream.mjs", "300"};
        assertThat(run(command)).contains("300 payments, 0 of them already paid", "balance 29100");
        assertThat(run(command)).contains("300 payments, 300 of them already paid", "balance 29100");
    }

    @Test
    void nodeOnAStreamPassesASilentNode() throws Exception {
        try (var silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            String urls = "http://127.0.0.1:" + silent.getLocalPort() + "," + cluster.nodes().urls().getFirst();
            assertThat(run("env", "PAYLEDGER_URL=" + urls, Programs.find("node").toString(), "../examples/stream.mjs",
                    "50", "silent"))
                    .contains("50 payments, 0 of them already paid", "balance 4850");
        }
    }

    @Test
    void haproxyPassesOnSignedNotificationsAndNoOthers() throws Exception {
        LedgerClient ledger = LedgerClient.builder(cluster.nodes().urls(), cluster.nodes().apiKey()).build();
        ledger.createAccount(NewAccount.customer("proxy-customer", "USD", 100)).join().orThrow();
        ledger.createAccount(NewAccount.merchant("proxy-shop", "USD")).join().orThrow();
        String payment = ledger.payForId("proxy-order", new NewPayment("proxy-customer", "proxy-shop", 100, 0, "USD"))
                .join().orThrow();
        byte[] body = ("{\n\t\"id\": \"evt_proxy\", \"type\": \"payment.succeeded\", \"payment\": \"" + payment + "\"}")
                .getBytes(UTF_8);
        String address;
        try (var free = new ServerSocket(0)) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        var builder = new ProcessBuilder(Programs.find("haproxy").toString(), "-f", "haproxy.cfg")
                .directory(new File("../examples/haproxy")).redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        String node = cluster.nodes().urls().getFirst().getAuthority();
        builder.environment().putAll(Map.of("LISTEN", address, "NODE_1", node, "NODE_2", node, "NODE_3", node,
                "PAYLEDGER_API_KEY", cluster.nodes().apiKey()));
        Process proxy = builder.start();
        try {
            var signer = new WebhookSigner(cluster.nodes().webhookSecret());
            long now = Instant.now().getEpochSecond();
            assertThat(notify(proxy, address, signer.headers("msg", now, new byte[1]), body)).isEqualTo(401);
            assertThat(ledger.payment(payment).orElseThrow().status()).isEqualTo(Payment.Status.PENDING);
            assertThat(notify(proxy, address, signer.headers("msg", now, body), body)).isEqualTo(200);
            assertThat(ledger.payment(payment).orElseThrow().status()).isEqualTo(Payment.Status.SUCCEEDED);
            byte[] notAscii = "{\"id\":\"evt_💳\"}".getBytes(UTF_8);
            assertThat(notify(proxy, address, signer.headers("msg", now, notAscii), notAscii))
                    .as("its signature holds, and its fields do not").isEqualTo(400);
        } finally {
            proxy.destroyForcibly();
        }
    }

    /** Sends again until the proxy has started and opened a stream, as a processor would. */
    private static int notify(Process proxy, String address, Map<String, String> headers, byte[] body)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/notifications"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach(request::header);
        try (HttpClient http = HttpClients.direct(null)) {
            for (int attempt = 0; attempt < 300 && proxy.isAlive(); attempt++, Thread.sleep(100)) {
                int status = http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                        .thenApply(HttpResponse::statusCode).exceptionally(_ -> 503).join();
                if (status != 503) return status;
            }
        }
        throw new IOException("HAProxy gave no answer");
    }

    @Test
    void curl() throws Exception {
        Programs.find("curl");
        assertThat(run("bash", "../examples/pay.sh")).contains("\"balance\":2425")
                .isEqualTo(run("bash", "../examples/pay.sh"));
    }

    @Test
    void aBlockedCustomersPaymentIsCalledRefused(@TempDir Path dir) throws Exception {
        String node = Programs.find("node").toString();
        Programs.find("curl");
        try (var own = TestCluster.start(dir, 1, 1)) {
            LedgerClient ledger = own.client().build();
            Map.of("curl-customer", 10_000, "node-customer", 10_000, "stream-customer-0", 1_000_000_000)
                    .forEach((id, funds) -> {
                        ledger.createAccount(NewAccount.customer(id, "USD", funds)).join().orThrow();
                        ledger.setStatus("block-" + id, id, Account.Status.DEBITS_BLOCKED).join().orThrow();
                    });
            for (List<String> command : List.of(List.of("bash", "../examples/pay.sh"),
                    List.of(node, "../examples/pay.mjs"),
                    List.of(node, "../examples/stream.mjs", "1"))) {
                var builder = new ProcessBuilder(command).redirectErrorStream(true);
                builder.environment().putAll(Map.of("PAYLEDGER_URL", own.nodes().urls().getFirst().toString(),
                        "PAYLEDGER_API_KEY", own.nodes().apiKey()));
                assertThat(builder.start().getInputStream()).asString(UTF_8)
                        .containsPattern("refused: .*account_blocked");
            }
        }
    }

    @Test
    void curlTakesNoGatewaysErrorForAPayment() throws Exception {
        Programs.find("curl");
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            byte[] body = "{\"id\":\"req-7f3a\",\"error\":\"forbidden\"}".getBytes(UTF_8);
            exchange.sendResponseHeaders(403, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        gateway.start();
        try {
            Process script = new ProcessBuilder("env", "PAYLEDGER_API_KEY=none",
                    "PAYLEDGER_URL=http://127.0.0.1:" + gateway.getAddress().getPort(), "bash", "../examples/pay.sh")
                    .redirectErrorStream(true).start();
            assertThat(script.getInputStream()).asString(UTF_8).startsWith("unknown (403");
            assertThat(script.waitFor()).isEqualTo(3);
        } finally {
            gateway.stop(0);
        }
    }

    private String run(String... command) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().remove("PAYLEDGER_CA");
        // The first URL has a path that leads nowhere, so the example must keep it, and go on to the second.
        URI url = cluster.nodes().urls().getFirst();
        builder.environment().put("PAYLEDGER_URL", url + "/elsewhere," + url + "/");
        builder.environment().put("PAYLEDGER_API_KEY", cluster.nodes().apiKey());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
