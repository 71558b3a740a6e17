package org.payledger.tools.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.payledger.client.Json.MAPPER;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.client.ClientBuilder;
import org.payledger.client.LedgerClient;
import org.payledger.client.LedgerException;
import org.payledger.client.Outcome;
import org.payledger.client.model.ChainHead;
import org.payledger.client.model.Statement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The program behind a {@link Driver} of the Java client. */
final class JavaDriver {
    private JavaDriver() {}

    public static void main(String[] arguments) throws IOException {
        JsonNode settings = MAPPER.readTree(System.getenv("SETTINGS"));
        if (settings.has("addresses")) {
            System.setProperty("jdk.net.hosts.file", Files.write(Path.of("hosts"), settings.path("addresses")
                    .valueStream().map(address -> address.asString() + " localhost").toList()).toString());
        }
        ClientBuilder builder = LedgerClient
                .builder(settings.path("urls").valueStream().map(url -> URI.create(url.asString())).toList(),
                        settings.path("api_key").asString())
                .webhookSecret(settings.path("webhook_secret").asString());
        if (settings.has("attempt_timeout_ms"))
            builder.attemptTimeout(Duration.ofMillis(settings.path("attempt_timeout_ms").longValue()));
        LedgerClient ledger = (settings.has("ca") ? builder.trust(Path.of(settings.path("ca").asString())) : builder)
                .build();
        new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().map(MAPPER::readTree)
                .forEach(order -> Thread.startVirtualThread(() -> System.out
                        .println(MAPPER.<ObjectNode>valueToTree(make(ledger, order)).set("id", order.path("id")))));
    }

    private static Map<String, Object> make(LedgerClient ledger, JsonNode order) {
        String name = order.path("call").asString().replace("accountAsOf", "account");
        ArrayNode args = (ArrayNode) order.path("args");
        JsonNode options = order.path("options");
        if (name.matches("trialBalance|statement|paymentsTo|paymentsBy"))
            args.add(options.get("from")).add(options.get("to"));
        if (name.equals("adminLog")) args.add(options.get("from"));
        if (options.has("order"))
            args.add(options.path("order").asString().equals("desc") ? "newest_first" : "oldest_first");
        Method method = Stream.of(LedgerClient.class.getMethods())
                .filter(each -> each.getName().equals(name) && each.getParameterCount() == args.size()).findFirst()
                .orElseThrow();
        try {
            return describe(method.invoke(ledger.withTimeout(Duration.ofMillis(order.path("timeout_ms").longValue())),
                    IntStream.range(0, args.size())
                            .mapToObj(i -> MAPPER.treeToValue(args.get(i), method.getParameterTypes()[i])).toArray()));
        } catch (ReflectiveOperationException e) {
            if (!(e.getCause() instanceof LedgerException error)) throw new IllegalStateException(e);
            return Map.of("outcome", error.retryable() ? "unknown" : "refused", "code", error.problem().code());
        }
    }

    private static Map<String, Object> describe(Object result) {
        return switch (result) {
            case CompletableFuture<?> future -> describe(future.join());
            case Optional<?> found ->
                found.isPresent() ? Map.of("outcome", "found", "value", found.get()) : Map.of("outcome", "absent");
            case Outcome.Applied<?> applied ->
                Map.of("outcome", "applied", "value", applied.value(), "replayed", applied.replayed());
            case Outcome.Refused<?> refused -> Map.of("outcome", "refused", "code", refused.problem().code());
            case Outcome.Unknown<?> unknown -> Map.of("outcome", "unknown", "code", unknown.lastProblem().code());
            case List<?> heads when heads.stream().allMatch(ChainHead.class::isInstance) ->
                Map.of("outcome", "found", "value", heads);
            case List<?> trialBalance -> describe(Map.of("data", trialBalance));
            case Statement statement -> describe(statement.entries());
            default -> Map.of("outcome", "found", "value", result);
        };
    }
}
