package org.payledger.tools.clients;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.client.Json.MAPPER;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;
import org.payledger.tools.chaos.fault.Proxy;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;

/** Plays the same scenarios with every client, as it is installed from its package, against three real nodes. */
@Isolated
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class Scenarios {
    static final long FUNDS = 1_000_000_000;
    static final Duration BRIEFLY = Duration.ofSeconds(1);
    private static final int WAVE = 200;

    private final Map<Language, List<String>> commands = new EnumMap<>(Language.class);
    final List<Proxy> proxies = new ArrayList<>();
    /** The results of a scenario's waves of payments. Payment N, from 1, has the amount N. */
    final List<CompletableFuture<JsonNode>> payments = new ArrayList<>();
    private Path dir;
    TestCluster cluster;
    /** Sets the scene and reads the books, past every fault. */
    LedgerClient books;
    private int scenarios;
    String customer;
    String merchant;

    @BeforeAll
    void startTheNodes(@TempDir Path temporary) throws IOException, InterruptedException {
        dir = temporary;
        cluster = TestCluster.start(dir.resolve("cluster"), 3, 3);
        books = cluster.client().build();
    }

    @BeforeEach
    void openAccounts() {
        customer = "customer-" + ++scenarios;
        merchant = "merchant-" + scenarios;
        books.createAccount(NewAccount.customer(customer, "USD", FUNDS)).join().orThrow();
        books.createAccount(NewAccount.merchant(merchant, "USD")).join().orThrow();
    }

    @AfterEach
    void endTheFaults() throws IOException, InterruptedException {
        for (Proxy proxy : proxies)
            proxy.close();
        proxies.clear();
        payments.clear();
        for (int node : cluster.nodes().nodes()) {
            if (cluster.nodes().started().contains(node)) continue;
            cluster.nodes().start(node);
            cluster.nodes().awaitReady();
            awaitNoProblems();
        }
    }

    @AfterAll
    void stopTheNodes() throws IOException {
        cluster.close();
    }

    Driver client(Language language, Map<String, Object> changes) throws IOException, InterruptedException {
        if (!commands.containsKey(language))
            commands.put(language, language.install(Files.createTempDirectory(dir, "client")));
        Map<String, Object> settings = new HashMap<>(Map.of("urls", cluster.nodes().urls(), "api_key",
                cluster.nodes().apiKey(), "webhook_secret", cluster.nodes().webhookSecret()));
        settings.putAll(changes);
        return new Driver(requireNonNull(commands.get(language)), dir, settings);
    }

    void awaitNoProblems() throws InterruptedException {
        cluster.awaitStatus(status -> status.path("problems").isEmpty());
    }

    /** Returns the proxies' URLs. */
    List<String> proxyEachNode() throws IOException {
        for (var url : cluster.nodes().urls())
            proxies.add(new Proxy(url.getPort()));
        return proxies.stream().map(proxy -> "http://127.0.0.1:" + proxy.port()).toList();
    }

    void payThroughEachProxyInTurn(Driver client) {
        payWaves(client, 2);
        for (Proxy speaking : proxies) {
            proxies.forEach(proxy -> proxy.fromTarget().setBlocked(!proxy.equals(speaking)));
            payWaves(client, 2);
        }
        assertEachPaidOnce();
    }

    List<CompletableFuture<JsonNode>> startWave(Driver client) {
        var wave = IntStream.rangeClosed(payments.size() + 1, payments.size() + WAVE)
                .mapToObj(number -> client.start("pay", key(number), order(number))).toList();
        payments.addAll(wave);
        return wave;
    }

    void payWaves(Driver client, int waves) {
        for (int i = 0; i < waves; i++)
            assertApplied(startWave(client));
    }

    static void assertApplied(List<CompletableFuture<JsonNode>> results) {
        assertThat(results.stream().map(result -> verdict(result.join())).distinct()).containsOnly("applied");
    }

    void assertEachPaidOnce() {
        assertApplied(payments);
        var recorded = IntStream.rangeClosed(1, payments.size())
                .mapToObj(number -> books.paymentByKeyAsync(key(number))).toList();
        for (int i = 0; i < payments.size(); i++) {
            assertThat(MAPPER.treeToValue(payments.get(i).join().path("value"), Payment.class))
                    .isEqualTo(recorded.get(i).join().orElseThrow()).returns(i + 1L, Payment::amount);
        }
        long total = payments.size() * (payments.size() + 1L) / 2;
        assertThat(balance(merchant)).isEqualTo(total);
        assertThat(balance(customer)).isEqualTo(FUNDS - total);
    }

    String key(Object name) {
        return scenarios + "-" + name;
    }

    NewPayment order(long amount) {
        return new NewPayment(customer, merchant, amount, 0, "USD");
    }

    /** As many fields as are allowed, each of the greatest length. */
    static Map<String, String> fullMetadata(String character) {
        return IntStream.range(0, 20).boxed()
                .collect(Collectors.toMap(i -> "😀".repeat(38) + i, _ -> character.repeat(500)));
    }

    BigInteger balance(String account) {
        return books.account(account).orElseThrow().balance();
    }

    static BigInteger sum(JsonNode account, String field) {
        return new BigInteger(account.required(field).asString());
    }

    static String id(JsonNode document) {
        return document.required("id").asString();
    }

    static String status(JsonNode document) {
        return document.required("status").asString();
    }

    static String verdict(JsonNode result) {
        return (result.path("outcome").asString() + " " + result.path("code").asString("")).strip();
    }
}
