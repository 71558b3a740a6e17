package org.payledger.server.api;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.net.NettyLoop;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.KeyCluster;
import org.payledger.server.auth.WebhookVerifier;
import org.payledger.server.fairness.Usage;
import org.payledger.server.http.HttpServer;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** A node's HTTP API. */
public final class ApiServer implements AutoCloseable {
    /**
     * What the API needs from its node.
     *
     * @param gateways makes the gateway of a worker loop; called once for each
     * @param ready whether the node has caught up and can serve, given who asks
     * @param far whether it is outside the leading region
     * @param clock the cluster's time, so that one wild clock does not refuse every signature
     * @param rootKeyHash the hash of the admin key that the cluster began with
     * @param keyCacheFile where the API keys' hashes are kept, for restarts while their shard is down
     */
    public record Options(HttpServer.Listener listener, Function<EventLoop, Gateway> gateways,
            Predicate<InetAddress> ready, BooleanSupplier far,
            PrometheusMeterRegistry registry, InstantSource clock, String rootKeyHash, List<String> webhookSecrets,
            Path keyCacheFile, KeyCluster keyCluster) {}

    private final Traffic traffic;
    private final ApiKeys keys;
    private final WebhookVerifier webhooks;
    private final HttpServer server;
    private final Future<?> sampler;

    private ApiServer(Options options, Routes routes) throws IOException {
        Map<EventLoop, Gateway> made = new ConcurrentHashMap<>();
        Function<EventLoop, Gateway> gateways = loop -> made.computeIfAbsent(loop, options.gateways());
        EventLoop background = options.listener().loops().next();
        traffic = new Traffic(options.registry());
        // With a gateway of its own, the lease shares no frame with reads that may have to wait for a log entry.
        keys = new ApiKeys(options.rootKeyHash(), options.keyCacheFile(), NettyLoop.of(background),
                options.gateways().apply(background), options.keyCluster());

        new WriteRoutes(traffic).addTo(routes);
        routes.stream("/v1/stream", Permission.READ);
        AccountRoutes.addTo(routes);
        TransactionRoutes.addTo(routes);
        LedgerRoutes.addTo(routes);
        AuditorRoutes.addTo(routes);
        webhooks = new WebhookVerifier(options.webhookSecrets(), options.clock());
        NotificationRoutes.addTo(routes, webhooks);
        ExceptionRoutes.addTo(routes);
        new KeyRoutes(keys, options.clock()).addTo(routes);
        routes.get("/health", Permission.PUBLIC,
                request -> health(options.ready().test(request.caller()) && keys.loaded(),
                        request.hasInQuery("leading") && options.far().getAsBoolean()));
        Metrics metrics = new Metrics(options.registry());
        routes.get("/metrics", Permission.PUBLIC, _ -> metrics.scrape());
        Response openApi = new Response(200, "application/yaml", openApi());
        routes.get("/openapi.yaml", Permission.PUBLIC, _ -> openApi.now());

        server = new HttpServer(options.listener(), routes, gateways, keys, options.registry());
        keys.start();
        sampler = background.scheduleAtFixedRate(traffic::sample, 1, 1, TimeUnit.SECONDS);
    }

    /** Adds the ledger's endpoints to the routes given, and listens. */
    public static ApiServer start(Options options, Routes routes) throws IOException {
        return new ApiServer(options, routes);
    }

    public InetSocketAddress address() {
        return server.address();
    }

    public Usage usage() {
        return server.usage();
    }

    public Traffic.Recent traffic() {
        return traffic.recent();
    }

    /** See {@link WebhookVerifier#use}. */
    public void useWebhookSecrets(List<String> secrets) {
        webhooks.use(secrets);
    }

    /** See {@link HttpServer#releaseCallers}. */
    public void releaseCallers() {
        server.releaseCallers();
    }

    /** See {@link ApiKeys#hasSavedRootRevocation}. */
    public boolean hasSavedRootRevocation() {
        return keys.hasSavedRootRevocation();
    }

    /** Gives the requests in flight a few seconds to finish. */
    @Override
    public void close() {
        sampler.cancel(false);
        server.close();
        keys.close();
    }

    private static CompletableFuture<Response> health(boolean ready, boolean far) {
        if (!ready) throw Problem.unavailable("this node has not caught up, cannot reach a quorum, or keeps stalling");
        if (far) throw Problem.unavailable("this node is outside the leading region");
        return Response
                .json(200, json -> json.startObject().field("status", "ready").endObject())
                .now();
    }

    private static byte[] openApi() {
        try (InputStream in = Objects.requireNonNull(ApiServer.class.getResourceAsStream("/openapi.yaml"))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
