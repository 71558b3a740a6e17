package org.payledger.tools.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.runtime.Loop;
import org.payledger.server.api.SimulatedRoutes;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.KeyCluster;
import org.payledger.server.auth.Secrets;
import org.payledger.server.cluster.api.ClusterApi;
import org.payledger.server.http.Routes;
import org.payledger.server.http.SimulatedHttpServer;
import org.payledger.server.node.Node;
import org.payledger.tools.chaos.history.Reply;

/** The HTTP API of one {@link NodeProcess}, with its API keys and the operator's routes. */
final class NodeApi implements KeyCluster {
    static final String ROOT_KEY = secret(0);

    /** Completes once a gentle stop lets no more work start. */
    final CompletableFuture<Boolean> stopping = new CompletableFuture<>();

    private final NodeProcess process;
    private final Loop loop;
    private final CompletableFuture<SimulatedHttpServer> server;

    /** @param roomBytes how much may be under way in each lane, however little it has finished lately */
    NodeApi(NodeProcess process, int roomBytes) {
        this.process = process;
        loop = process.process.loops().all().getLast();
        server = CompletableFuture.supplyAsync(() -> start(roomBytes), loop);
        process.closeApi = () -> server.thenComposeAsync(open -> open.close(() -> stopping.complete(true)), loop);
    }

    static String secret(int number) {
        return "plk_" + HexFormat.of().toHexDigits(number).repeat(6);
    }

    /** The future never completes if the process dies first. */
    CompletableFuture<Reply> call(String method, String path, String apiKey, String body) {
        String request = method + " " + path + " HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Bearer "
                + apiKey + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        return server.thenComposeAsync(open -> open.receive(request), loop).thenApply(NodeApi::parse);
    }

    private static Reply parse(String answer) {
        if (answer.isEmpty()) return Reply.none("the connection was closed");
        return new Reply(Integer.parseInt(answer.split(" ", 3)[1]), false,
                answer.substring(answer.indexOf("\r\n\r\n")).strip().getBytes(UTF_8));
    }

    private SimulatedHttpServer start(int roomBytes) {
        Node node = process.node();
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        var keys = new ApiKeys(Secrets.hash(ROOT_KEY), NodeProcess.directoryOn(process.machine.disk()).apiKeys(), loop,
                node.gatewayOn(loop), this);
        Routes routes = SimulatedRoutes.of(keys, () -> Instant.EPOCH.plus(loop.wallMicros(), ChronoUnit.MICROS),
                registry);
        new ClusterApi(node.cluster(), process.census(), node.background(), process::surveyArchive).addTo(routes);
        keys.start();
        return new SimulatedHttpServer(loop, node.gatewayOn(loop), routes, keys, registry, roomBytes);
    }

    @Override
    public int firstShards() {
        return process.map().genesis().shards();
    }

    @Override
    public int nodes() {
        return process.map().members().size();
    }

    @Override
    public CompletableFuture<?> renewMap() {
        return process.node().cluster().register().latest();
    }

    @Override
    public CompletableFuture<String> trouble() {
        return completedFuture("");
    }

    @Override
    public CompletableFuture<List<Integer>> nodesThatMayKeepRoot() {
        throw new AssertionError("root is never revoked here");
    }

    @Override
    public CompletableFuture<ApiKey> leaveRescueKey() {
        throw new AssertionError("no quorum is forced here");
    }

    @Override
    public String id() {
        return process.map().cluster();
    }

    @Override
    public List<String> vouchersFor(String key) {
        return List.of(Secrets.voucher(ROOT_KEY, key));
    }
}
