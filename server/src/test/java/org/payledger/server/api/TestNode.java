package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.payledger.net.NettyLoops;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;
import org.payledger.server.auth.WebhookSigner;
import org.payledger.server.http.HttpServer;
import org.payledger.server.http.Limits;
import org.payledger.server.http.Routes;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;

/**
 * The API over a ledger in memory, and a client that holds every exchange to the {@link Contract}. In bodies, write
 * single quotes for double ones.
 */
public final class TestNode implements AutoCloseable {
    static final String ROOT_KEY = Secrets.newApiKey();
    static final String PEER_SECRET = Secrets.newSecret();
    static final String TROUBLE = "That shard waits for node 2";
    private static final String WEBHOOK_SECRET = Secrets.newWebhookSecret();
    private static final WebhookSigner SIGNER = new WebhookSigner(WEBHOOK_SECRET);

    final Routes routes;
    /** Whether it says that it is outside the leading region. */
    volatile boolean far;

    private final NettyLoops loops = new NettyLoops(1, Duration.ZERO);
    private final ApiServer server;
    private final Wire wire;

    public TestNode(MemoryLedger ledger, Path directory) {
        this(ledger, directory, new Routes());
    }

    public TestNode(MemoryLedger ledger, Path directory, Routes routes) {
        this(ledger, directory, routes, ROOT_KEY);
    }

    TestNode(MemoryLedger ledger, Path directory, Routes routes, String rootKey) {
        this.routes = routes;
        try {
            server = ApiServer.start(new ApiServer.Options(
                    new HttpServer.Listener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                            loops.forCallers(), null,
                            Limits.DEFAULT),
                    ledger::gateway, _ -> true, () -> far, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                    InstantSource.system(), Secrets.hash(rootKey), List.of(WEBHOOK_SECRET), directory.resolve("keys"),
                    ledger.keyCluster()),
                    routes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        wire = new Wire(server.address());
    }

    static String bearer(String key) {
        return "Authorization: Bearer " + key;
    }

    static String[] signature(byte[] body) {
        long now = Instant.now().getEpochSecond();
        return new String[]{"webhook-id: m", "webhook-timestamp: " + now,
                "webhook-signature: " + SIGNER.sign("m", now, body)};
    }

    public static String json(String body) {
        return body.replace('\'', '"');
    }

    ApiServer server() {
        return server;
    }

    public Answer get(String target) {
        return call("GET", target, "", bearer(ROOT_KEY));
    }

    /** Waits until a forced quorum of shard 0 has turned the keys off, and then does as an operator would. */
    public void turnRootOnAfterLoss(MemoryLedger forced) throws InterruptedException {
        String target = "/v1/api_keys/" + ApiKey.idOf(Secrets.hash(ROOT_KEY)) + "/enable";
        while (!forced.keysLeft().stream()
                .anyMatch(rescue -> call("POST", target, "", bearer(rescue)).status() == 200))
            Thread.sleep(10);
        while (get("/v1/api_keys").status() != 200)
            Thread.sleep(10);
    }

    public Answer post(String target, String body) {
        return call("POST", target, body, bearer(ROOT_KEY));
    }

    public Answer keyed(String target, String key, String body) {
        return call("POST", target, body, bearer(ROOT_KEY), "Idempotency-Key: " + key);
    }

    Answer signed(String target, String body) {
        return call("POST", target, body, signature(json(body).getBytes(UTF_8)));
    }

    public Answer call(String method, String target, String body, String... headers) {
        Answer answer = wire.call(method, target, json(body), headers);
        Contract.operationOf(method, target).ifPresent(operation -> {
            Contract.check(operation, json(body), answer);
        });
        return answer;
    }

    /** Creates the customer {@code c} with 1,000 and the merchant {@code m}, in dollars. */
    public TestNode withAccounts() {
        post("/v1/accounts", "{'id':'c','kind':'customer','currency':'USD','opening_balance':1000}");
        post("/v1/accounts", "{'id':'m','kind':'merchant','currency':'USD'}");
        return this;
    }

    public Answer pay(String key, long amount) {
        return keyed("/v1/payments", key, payment(amount));
    }

    static String payment(long amount) {
        return "{'customer':'c','merchant':'m','amount':" + amount + ",'fee':" + amount / 10 + ",'currency':'USD'}";
    }

    public long balance(String account) {
        return get("/v1/accounts/" + account).json().required("balance").asLong();
    }

    @Override
    public void close() {
        wire.close();
        server.close();
        loops.close();
    }
}
