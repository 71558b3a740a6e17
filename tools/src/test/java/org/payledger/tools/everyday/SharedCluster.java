package org.payledger.tools.everyday;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.cluster.TestCluster;

/** Gives tests one running node of three shards, which they share. Each test uses accounts of its own. */
final class SharedCluster implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == TestCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(SharedCluster.class,
                _ -> start());
    }

    private static String emptyEventList() throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"data\":[]}".getBytes(UTF_8));
            exchange.close();
        });
        // Its thread inherits being a daemon, so that it does not keep the tests' JVM alive.
        Thread.ofPlatform().daemon().start(server::start);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static TestCluster start() {
        try {
            Path dir = Files.createTempDirectory("payledger-everyday");
            try (var written = LocalCluster.create(dir, 1, 3, 0)) {
                // Healing has metrics only when it is configured.
                String list = emptyEventList();
                written.directory(0).editConfig(
                        json -> json.putObject("healing").put("url", list));
            }
            StripeStandIn.serve(dir);
            return TestCluster.start(dir);
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
