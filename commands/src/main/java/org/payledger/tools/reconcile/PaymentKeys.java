package org.payledger.tools.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
import tools.jackson.databind.JsonNode;

/** Finds payments by their keys. A report may need this for every row, so the requests are pipelined. */
final class PaymentKeys implements AutoCloseable {
    private static final Set<Integer> KEYS_OWN_REFUSALS = Set.of(402, 404, 422);
    private static final int LOOPS = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    /** Look-ups that go to one loop in a row, so that they share its writes. */
    private static final int RUN = 256;

    private final EventLoopGroup loops = LoadClient.newLoops(LOOPS);
    private final List<LoadClient> clients;
    private final Duration timeout;
    private long asked;

    PaymentKeys(LoadSettings settings, Duration timeout) {
        this.timeout = timeout;
        clients = Stream.generate(() -> new LoadClient(loops.next(), settings.withConnections(16, 128))).limit(LOOPS)
                .toList();
    }

    /** The payment's id; empty if the key is unknown or was refused. One thread calls it. */
    CompletableFuture<Optional<String>> find(String key) {
        if (!Syntax.isKey(key)) return CompletableFuture.completedFuture(Optional.empty());
        return clients.get((int) (asked++ / RUN % LOOPS))
                .call(Request.get("/v1/payments?key=" + URLEncoder.encode(key, UTF_8).replace("+", "%20")), timeout,
                        PaymentKeys::isFinal)
                .thenApply(PaymentKeys::id);
    }

    /** A gateway's answer says nothing of the key, whatever its status. */
    private static boolean isFinal(Response response) {
        return response.status() == 200 ? idIn(response.body()).isPresent() : refusalIn(response).isPresent();
    }

    private static Optional<String> id(Response response) {
        if (response.status() == 200) {
            Optional<String> id = idIn(response.body());
            if (id.isPresent()) return id;
        }
        String text = "looking up a key got " + response;
        String code = refusalIn(response).orElseThrow(() -> new CommandFailure(text, CommandFailure.UNKNOWN));
        // The code not_found is for a path that the ledger does not have.
        if (!KEYS_OWN_REFUSALS.contains(response.status()) || code.equals("not_found")) throw new CommandFailure(text);
        return Optional.empty();
    }

    /** The code of a refusal that is the ledger's, and final. */
    private static Optional<String> refusalIn(Response response) {
        try {
            JsonNode problem = Json.MAPPER.readTree(response.body());
            return Json.isProblem(problem) && !problem.path("retryable").booleanValue()
                    ? problem.path("code").stringValueOpt()
                    : Optional.empty();
        } catch (JacksonException _) {
            return Optional.empty();
        }
    }

    /** Reads no further than the id, which comes first. */
    private static Optional<String> idIn(byte[] payment) {
        try (JsonParser json = Json.MAPPER.createParser(payment)) {
            json.nextToken();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                json.nextToken();
                if (name.equals("id")) return Optional.of(json.getString()).filter(id -> id.startsWith("pay_"));
                json.skipChildren();
            }
            return Optional.empty();
        } catch (JacksonException _) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        clients.forEach(LoadClient::close);
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
