package org.payledger.tools.cluster;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.payledger.net.Address;
import org.payledger.tools.cli.CommandFailure;

/**
 * Answers {@code GET /live} from the start of the process, on a port of its own, since a node refuses clients' connections until
 * it has caught up. It fails only for what a restart would cure, so never for the state of the disk or of other nodes.
 */
final class LivenessProbe {
    private static final int PATIENCE_SECONDS = 3;

    private LivenessProbe() {}

    /** @param turns gives a future that completes once each of the node's loops has had a turn */
    static HttpServer start(Address address, Supplier<CompletableFuture<?>> turns) throws IOException {
        try {
            HttpServer server = HttpServer.create(address.resolve(), 0, "/live", exchange -> answer(exchange, turns));
            server.setExecutor(Thread::startVirtualThread);
            server.start();
            return server;
        } catch (BindException e) {
            throw new CommandFailure("cannot listen for the liveness probe on " + address + ": " + e.getMessage());
        }
    }

    private static void answer(HttpExchange exchange, Supplier<CompletableFuture<?>> turns) throws IOException {
        try (exchange) {
            boolean isLive = turns.get().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .handle((_, failure) -> failure == null).join();
            exchange.sendResponseHeaders(isLive ? 200 : 503, -1);
        }
    }
}
