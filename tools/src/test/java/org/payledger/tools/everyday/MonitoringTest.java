package org.payledger.tools.everyday;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.server.config.ConfigFiles;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;

/** What an operator sees of a real node: the dashboard's queries on a real Prometheus, and the log of slow requests. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
@Timeout(120)
class MonitoringTest {
    private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    @TempDir
    Path dir;

    private final String payer = "payer-" + UUID.randomUUID();
    private final String shop = "shop-" + UUID.randomUUID();

    @Test
    void everyQueryOfTheDashboardGivesANumber(TestCluster cluster) throws IOException, InterruptedException {
        List<String> empty = new ArrayList<>(ConfigFiles.MAPPER.readTree(Path.of("../deploy/dashboard.json"))
                .findValuesAsString("expr"));
        assertThat(empty).hasSizeGreaterThan(20);
        // A meter that is wired to nothing would still give a number.
        empty.addAll(List.of("rate(payledger_replica_log_sync_seconds_sum[10s]) > 0 < 1",
                "rate(payledger_replica_log_written_bytes_total[10s]) > 0",
                "delta(payledger_replica_commit_index[10s]) > 0", "delta(payledger_replica_last_index[10s]) > 0",
                "payledger_replica_term > 0", "payledger_replica_sure == 1"));
        Path settings = Files.writeString(dir.resolve("prometheus.yml"), """
                scrape_configs: [{job_name: payledger, scrape_interval: 500ms, static_configs: [{targets: ['%s']}]}]
                """.formatted(cluster.nodes().urls().getFirst().getAuthority()));
        String address = "127.0.0.1:" + LocalCluster.freePorts(1);
        openAccounts(cluster);
        Process prometheus = new ProcessBuilder(Programs.find("prometheus").toString(), "--config.file=" + settings,
                "--storage.tsdb.path=" + dir.resolve("data"), "--web.listen-address=" + address)
                .redirectErrorStream(true).redirectOutput(dir.resolve("log").toFile()).start();
        try {
            for (Instant end = Instant.now().plusSeconds(60); !empty.isEmpty() && Instant.now().isBefore(end);) {
                cluster.run("pay", payer, shop, "1", "USD");
                Thread.sleep(300);
                empty.removeIf(query -> givesANumber(address, query.replace("$__rate_interval", "10s")));
            }
        } finally {
            prometheus.destroyForcibly().waitFor();
        }
        assertThat(empty).isEmpty();
    }

    @Test
    void aSlowPaymentIsLoggedWithItsTraceAndItsSteps(TestCluster cluster) throws IOException, InterruptedException {
        openAccounts(cluster);
        // A key is reserved in a step of its own only if it lives on another shard than the payer.
        while (tracedLines(cluster).stream().noneMatch(line -> line.contains("reserve_key_ms")))
            assertThat(payAfter(cluster, Duration.ofMillis(600))).contains(" 201 ");
        assertThat(tracedLines(cluster)).allSatisfy(line -> assertThat(line).doesNotContain(payer).containsPattern(
                "Slow request: route=..POST ..v1..payments.. status=201 traceparent=" + TRACE
                        + " total_ms=[0-9.]+ queue_ms=[0-9.]+ (reserve_key_ms=[0-9.]+ )?execute_ms=[0-9.]+"));
    }

    private void openAccounts(TestCluster cluster) {
        cluster.run("account", "create", payer, "customer", "USD", "--opening-balance", "100000");
        cluster.run("account", "create", shop, "merchant", "USD");
    }

    private String payAfter(TestCluster cluster, Duration pause) throws IOException, InterruptedException {
        URI node = cluster.nodes().urls().getFirst();
        byte[] body = """
                {"customer":"%s","merchant":"%s","amount":1,"fee":0,"currency":"USD"}""".formatted(payer, shop)
                .getBytes(UTF_8);
        try (var socket = new Socket(node.getHost(), node.getPort())) {
            socket.getOutputStream().write(String.join("\r\n", "POST /v1/payments HTTP/1.1", "Host: node",
                    "Authorization: Bearer " + cluster.nodes().apiKey(), "Idempotency-Key: " + UUID.randomUUID(),
                    "Traceparent: " + TRACE, "Connection: close", "Content-Length: " + body.length, "", "")
                    .getBytes(UTF_8));
            Thread.sleep(pause);
            socket.getOutputStream().write(body);
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static List<String> tracedLines(TestCluster cluster) throws IOException {
        return Files.readAllLines(cluster.nodes().log(0)).stream().filter(line -> line.contains(TRACE)).toList();
    }

    private static boolean givesANumber(String prometheus, String query) {
        URI url = URI.create("http://" + prometheus + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
        try (InputStream in = url.toURL().openStream()) {
            JsonNode series = ConfigFiles.MAPPER.readTree(in).at("/data/result");
            return series.valueStream().anyMatch(one -> !one.at("/value/1").asString().equals("NaN"));
        } catch (IOException _) {
            // It has yet to start, or refuses the query.
            return false;
        }
    }
}
