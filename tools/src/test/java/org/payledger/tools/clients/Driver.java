package org.payledger.tools.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.client.Json.MAPPER;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/** A client in a process of its own, which makes calls as clients/contract/README.md describes. */
final class Driver implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Path errors;
    private final Process process;
    private final PrintWriter input;
    private final Map<Integer, CompletableFuture<JsonNode>> results = new ConcurrentHashMap<>();
    private final CompletableFuture<JsonNode> ended = new CompletableFuture<>();

    Driver(List<String> command, Path dir, Map<String, Object> settings) throws IOException {
        errors = Files.createTempFile(dir, "driver", ".log");
        var builder = new ProcessBuilder(command).directory(dir.toFile()).redirectError(errors.toFile());
        builder.environment().put("SETTINGS", MAPPER.writeValueAsString(settings));
        process = builder.start();
        input = new PrintWriter(process.outputWriter(UTF_8), true);
        Thread.ofPlatform().daemon().start(() -> {
            try {
                process.inputReader(UTF_8).lines().map(MAPPER::readTree)
                        .forEach(result -> requireNonNull(results.get(result.path("id").intValue())).complete(result));
            } finally {
                ended.completeExceptionally(new AssertionError("the driver has ended"));
            }
        });
    }

    CompletableFuture<JsonNode> start(Duration timeout, String call, Object... args) {
        return start(timeout, Map.of(), call, args);
    }

    /** All the rows of a list. */
    List<JsonNode> rows(Map<String, Object> options, String call, Object... args) {
        return start(PATIENCE, options, call, args).join().required("value").valueStream().toList();
    }

    private CompletableFuture<JsonNode> start(Duration timeout, Map<String, Object> options, String call,
            Object[] args) {
        int id = results.size();
        var result = new CompletableFuture<JsonNode>();
        results.put(id, result);
        input.println(MAPPER.writeValueAsString(
                Map.of("id", id, "call", call, "args", args, "options", options, "timeout_ms", timeout.toMillis())));
        return result.applyToEither(ended, answer -> answer).orTimeout(timeout.toSeconds() + 30, TimeUnit.SECONDS);
    }

    CompletableFuture<JsonNode> start(String call, Object... args) {
        return start(PATIENCE, call, args);
    }

    JsonNode call(String call, Object... args) {
        return start(call, args).join();
    }

    /** The value of a call that must be applied, or must find something. */
    JsonNode value(String call, Object... args) {
        JsonNode result = call(call, args);
        assertThat(result.path("outcome").asString()).as("%s: %s", call, result).isIn("applied", "found");
        return result.required("value");
    }

    @Override
    public void close() throws IOException {
        input.close();
        process.onExit().completeOnTimeout(process, 20, TimeUnit.SECONDS).join().destroyForcibly().onExit().join();
        assertThat(Files.readString(errors)).as("the driver's error stream").isEmpty();
        assertThat(process.exitValue()).as("an idle client lets its program end").isZero();
    }
}
