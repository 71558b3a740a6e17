package org.payledger.tools.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.payledger.client.Json;
import org.payledger.server.api.Syntax;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;

/** Finds payments by their keys. A report may need this for every row, so the requests are pipelined. */
final class PaymentKeys implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private record Found(String id) {}

    private final EventLoopGroup loops = LoadClient.newLoops(1);
    private final LoadClient client;

    PaymentKeys(LoadSettings settings) {
        client = new LoadClient(loops.next(), settings.withConnections(32, 128));
    }

    /** The payment's id; empty if the key is unknown or was refused. */
    CompletableFuture<Optional<String>> find(String key) {
        if (!Syntax.isKey(key)) return CompletableFuture.completedFuture(Optional.empty());
        return client
                .call(Request.get("/v1/payments?key=" + URLEncoder.encode(key, UTF_8).replace("+", "%20")), PATIENCE)
                .thenApply(PaymentKeys::id);
    }

    private static Optional<String> id(Response response) {
        return switch (response.status()) {
            case 200 -> Optional.of(Json.MAPPER.readValue(response.body(), Found.class).id);
            case 402, 404, 422 -> Optional.empty();
            default -> throw new CommandFailure("looking up a key got " + response,
                    response.retryable() ? CommandFailure.UNKNOWN : 1);
        };
    }

    @Override
    public void close() {
        client.close();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
