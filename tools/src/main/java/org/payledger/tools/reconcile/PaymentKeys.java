package org.payledger.tools.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.payledger.client.Json;
import org.payledger.server.api.Syntax;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** Finds payments by their keys. A report may need this for every row, so the requests are pipelined. */
final class PaymentKeys implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int LOOPS = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    /** Look-ups that go to one loop in a row, so that they share its writes. */
    private static final int RUN = 256;

    private final EventLoopGroup loops = LoadClient.newLoops(LOOPS);
    private final List<LoadClient> clients;
    private long asked;

    PaymentKeys(LoadSettings settings) {
        clients = Stream.generate(() -> new LoadClient(loops.next(), settings.withConnections(16, 128))).limit(LOOPS)
                .toList();
    }

    /** The payment's id; empty if the key is unknown or was refused. One thread calls it. */
    CompletableFuture<Optional<String>> find(String key) {
        if (!Syntax.isKey(key)) return CompletableFuture.completedFuture(Optional.empty());
        return clients.get((int) (asked++ / RUN % LOOPS))
                .call(Request.get("/v1/payments?key=" + URLEncoder.encode(key, UTF_8).replace("+", "%20")), PATIENCE)
                .thenApply(PaymentKeys::id);
    }

    private static Optional<String> id(Response response) {
        return switch (response.status()) {
            case 200 -> Optional.of(idIn(response.body()));
            case 402, 404, 422 -> {
                if (!isLedgersRefusal(response.body())) throw failure(response);
                yield Optional.empty();
            }
            default -> throw failure(response);
        };
    }

    /** A proxy's 404, or the ledger's for a path that it does not have, says nothing of the key. */
    private static boolean isLedgersRefusal(byte[] body) {
        try {
            return !Json.MAPPER.readTree(body).path("code").stringValue("not_found").equals("not_found");
        } catch (JacksonException _) {
            return false;
        }
    }

    private static CommandFailure failure(Response response) {
        return new CommandFailure("looking up a key got " + response,
                response.retryable() ? CommandFailure.UNKNOWN : 1);
    }

    /** Reads no further than the id, which comes first. */
    private static String idIn(byte[] payment) {
        try (JsonParser json = Json.MAPPER.createParser(payment)) {
            json.nextToken();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                json.nextToken();
                if (name.equals("id")) return json.getString();
                json.skipChildren();
            }
        }
        throw new CommandFailure("a payment came without its id");
    }

    @Override
    public void close() {
        clients.forEach(LoadClient::close);
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
