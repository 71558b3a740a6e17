package org.payledger.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewTransfer;
import org.payledger.tools.Main;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.load.LoadSettings;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

@Isolated
class BenchCommandTest {
    private static final String SMALL = "--customers 200 --merchants 10 --rate 300 --seconds 2 --warm-up 0 --json";

    @TempDir
    Path dir;

    private record Run(int exit, String out) {
        JsonNode json() {
            return Json.MAPPER.readTree(out);
        }
    }

    private static Run bench(Writer err, String options, String... more) {
        StringWriter out = new StringWriter();
        String[] arguments = Stream.concat(Stream.of(("bench " + options).split(" ", -1)), Stream.of(more))
                .toArray(String[]::new);
        return new Run(Main.commandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(err)).execute(arguments),
                out.toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --http2"})
    void checksTheStandardMixOnItsOwnClusterWhileANodeDies(String protocol) {
        Run run = bench(new StringWriter(), SMALL + protocol + " --kill-node 0 --shards 3 --scratch", dir.toString());
        assertThat(run.exit()).as(run.out()).isZero();
        assertThat(run.json().at("/steps/0/latencies").findValuesAsString("request"))
                .contains("payment", "customer_read", "merchant_read", "look_up");
        assertThat(run.json().path("balances_checked").longValue()).isGreaterThan(100);
        assertThat(dir).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {" --cards", " --cards --stripe"})
    void checksTheMixWithCardPayments(String options) {
        Run run = bench(new StringWriter(), SMALL + options + " --shards 3 --scratch", dir.toString());
        assertThat(run.exit()).as(run.out()).isZero();
        assertThat(run.json().at("/steps/0/latencies").findValuesAsString("request")).contains("payment", "look_up");
    }

    @Test
    void generatorsShareTheirMerchantsAndTheFirstChecksAndReportsForAll() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), 1, 2, 0).startAll();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            String team = SMALL + " --minimal --threads 1 --flash-sale 50 --run sale --generators 2 --dir "
                    + cluster.root();
            CompletableFuture<Run> second = CompletableFuture
                    .supplyAsync(() -> bench(new StringWriter(), team + " --client --generator 1"), threads);
            Run first = bench(new StringWriter(), team);
            assertThat(first.exit()).as(first.out()).isZero();
            assertThat(second.join().exit()).as(second.join().out()).isZero();
            long paid = LedgerClient.builder(cluster.urls(), cluster.apiKey()).build().paymentsTo("sale-m0", null, null)
                    .stream().map(payment -> String.valueOf(payment.customer()).split("-", -1)[0]).distinct().count();
            assertThat(paid).as("generators that paid the busiest merchant").isEqualTo(2);
            assertThat(first.json().at("/steps/0/latencies/0/count").longValue())
                    .isGreaterThan(second.join().json().at("/steps/0/latencies/0/count").longValue() + 300);

            StringWriter err = new StringWriter();
            assertThat(bench(err, team).exit()).isNotZero();
            assertThat(err.toString()).contains("give a new --run");
        } finally {
            cluster.destroy();
        }
    }

    @Test
    void failsWhenMoneyMovesThatItDidNotSend() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), 1, 2, 0).startAll();
        try {
            CompletableFuture<Boolean> opened = new CompletableFuture<>();
            CompletableFuture<?> stray = opened.thenCompose(_ -> LedgerClient.builder(cluster.urls(), cluster.apiKey())
                    .build()
                    .transfer(UUID.randomUUID().toString(), new NewTransfer("funding:USD", "fees:USD", 1, "USD")));
            Writer interfering = new StringWriter() {
                @Override
                public void flush() {
                    if (toString().contains("accounts opened") && opened.complete(true)) stray.join();
                }
            };
            Run run = bench(interfering, SMALL + " --batch 50 --tagged --long-names --dir", cluster.root().toString());
            assertThat(run.exit()).isOne();
            // Whether a notification falls within the measured time depends on the machine; that it is sent does not.
            assertThat(LedgerClient.builder(cluster.urls(), cluster.apiKey()).build().get("/v1/feed/0?limit=1000")
                    .findValuesAsString("type")).contains("payment", "notification");
            assertThat(run.json().path("first_mismatches").valueStream().map(JsonNode::asString)).isNotEmpty()
                    .allMatch(mismatch -> mismatch.contains("expected fees:USD to hold"));
        } finally {
            cluster.destroy();
        }
    }

    @Test
    void checksTheFinalBalancesThoughItHasGivenUpOnRequests() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), 1, 1, 0).startAll();
        LoadOptions load = CommandLine.populateCommand(new LoadOptions(), "--customers=20", "--merchants=2");
        var target = new Target(LoadSettings.of(cluster.urls(), cluster.apiKey()), cluster.webhookSecret(), List.of(),
                () -> {}, cluster::destroy);
        try (target;
                var bench = new Bench(load.workload(), target.settings(), target.client(), target.webhookSecret(), 1,
                        List.of(), false, null, new PrintWriter(new StringWriter()))) {
            bench.openAccounts(true);
            for (int i = 0; i < Mismatches.ENOUGH; i++)
                bench.mismatches().add("expected a balance", new Answer(503, false, true, 0, Body.NONE));
            assertThat(bench.checkShared()).isPositive();
            assertThat(bench.mismatches().wrong()).isZero();
        }
    }

    @Test
    void namesAnOptionThatIsOutOfRange() {
        StringWriter err = new StringWriter();
        assertThat(bench(err, "--batch 1001").exit()).isEqualTo(2);
        assertThat(err.toString()).contains("--batch must be 1 to 1000");
    }
}
