package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stripe's API on loopback, for loads that make up their events. Its lists are empty, and it finds no object. One serves
 * all clusters until this process ends. Thread-safe.
 */
public final class StripeStandIn {
    public static final String API_KEY = "rk_stand_in";

    private static final Set<String> LISTS = Set.of("/v1/events", "/v1/accounts");

    private static @Nullable String url;

    private StripeStandIn() {}

    /** Has a cluster's nodes ask it, and take events that are signed with the cluster's secret, from their next start. */
    public static void serve(Path cluster) throws IOException {
        var directory = new ClusterDirectory(cluster);
        String secret = directory.access().webhookSecret();
        String address = start();
        for (int node : directory.nodes()) {
            directory.node(node).editConfig(json -> json.putObject("stripe").put("url", address)
                    .put("api_key", API_KEY).putArray("webhook_secrets").add(secret));
        }
    }

    /** Returns its address. */
    public static synchronized String start() throws IOException {
        if (url == null) {
            var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/",
                    StripeStandIn::answer);
            // Its thread inherits being a daemon, so that it does not keep the process alive.
            Thread.ofPlatform().daemon().start(server::start);
            url = "http://127.0.0.1:" + server.getAddress().getPort();
        }
        return url;
    }

    private static void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            if (LISTS.contains(exchange.getRequestURI().getPath())) {
                byte[] body = "{\"object\":\"list\",\"data\":[],\"has_more\":false}".getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            } else {
                exchange.sendResponseHeaders(404, -1);
            }
        }
    }
}
