package org.payledger.tools.cluster;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Answers some paths with prepared JSON, on loopback. */
final class CannedNode implements AutoCloseable {
    private final HttpServer server;

    CannedNode(Map<String, String> answers) throws IOException {
        this(answers.keySet(), path -> Objects.requireNonNull(answers.get(path)));
    }

    /** @param answer gives the JSON for a path, each time that it is asked for */
    CannedNode(Set<String> paths, UnaryOperator<String> answer) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        paths.forEach(path -> server.createContext(path, exchange -> {
            byte[] body = answer.apply(path).getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }));
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
