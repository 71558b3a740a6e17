package org.payledger.tools.everyday;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import org.payledger.tools.cli.HttpClients;

/** Serves a node under a path, and loses every answer that says that a batch's item was applied for the first time. */
public final class LossyGateway implements AutoCloseable {
    /** Who sends the request again. The gateway does as a node does when a leader changes, unknown to the client. */
    public enum Resender {
        CLIENT, GATEWAY
    }

    private static final String PATH = "/sandbox";

    private final HttpClient client = HttpClients.direct(null);
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    public LossyGateway(URI node, Resender resender) throws IOException {
        server.createContext(PATH + "/v1/", exchange -> {
            try (exchange) {
                forward(exchange, node, resender);
            }
        });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    public String url() {
        return "http://localhost:" + server.getAddress().getPort() + PATH + "/";
    }

    private void forward(HttpExchange exchange, URI node, Resender resender) throws IOException {
        HttpRequest request = HttpRequest
                .newBuilder(node.resolve(exchange.getRequestURI().toString().substring(PATH.length())))
                .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
                .method(exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
                .build();
        HttpResponse<byte[]> answer = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
        if (new String(answer.body(), StandardCharsets.UTF_8).contains("\"replayed\":false")) {
            if (resender == Resender.CLIENT) return;
            answer = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
        }
        exchange.sendResponseHeaders(answer.statusCode(), answer.body().length);
        exchange.getResponseBody().write(answer.body());
    }

    @Override
    public void close() {
        server.stop(0);
        client.close();
    }
}
