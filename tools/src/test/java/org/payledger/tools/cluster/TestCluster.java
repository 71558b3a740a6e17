package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.payledger.client.ClientBuilder;
import org.payledger.client.LedgerClient;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Hmac;
import org.payledger.server.auth.Secrets;
import org.payledger.tools.Main;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes on free ports, for tests. Closing it kills the nodes and deletes their files. */
public record TestCluster(LocalCluster nodes) implements AutoCloseable {
    /** Makes the nodes start in half the time on few cores, at the cost of their top speed. */
    private static final String QUICK_START = "-XX:TieredStopAtLevel=1\n";

    /** What a command did. */
    public record Run(int status, String out, String err) {}

    /** Writes a cluster into a new or empty directory, starts it, and waits until it is ready. */
    public static TestCluster start(Path dir, int nodes, int shards) throws IOException, InterruptedException {
        LocalCluster.found(dir, nodes, LedgerOptions.withShards(shards), 0, false);
        return start(dir);
    }

    /** Starts the cluster that a directory holds. */
    public static TestCluster start(Path dir) throws IOException, InterruptedException {
        return start(dir, "");
    }

    /** Writes and starts a cluster whose nodes have the heap of a machine with 1 GB. */
    static TestCluster startSmall(Path dir, int nodes, int shards) throws IOException, InterruptedException {
        LocalCluster.found(dir, nodes, LedgerOptions.withShards(shards), 0, false);
        return start(dir, "-Xms256m\n-Xmx256m\n-XX:NewRatio=4\n-XX:ActiveProcessorCount=1\n");
    }

    /** Starts a cluster whose nodes may wait for an import, with more lines for their {@code jvm.options}. */
    public static TestCluster startWithoutWaiting(Path dir, String options) throws IOException {
        LocalCluster cluster = withOptions(dir, options);
        for (int node : cluster.nodes())
            cluster.start(node);
        return new TestCluster(cluster);
    }

    private static TestCluster start(Path dir, String options) throws IOException, InterruptedException {
        LocalCluster cluster = withOptions(dir, options);
        try {
            return new TestCluster(cluster.startAll());
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    private static LocalCluster withOptions(Path dir, String options) throws IOException {
        var directory = new ClusterDirectory(dir);
        for (int node : directory.nodes()) {
            Files.writeString(directory.node(node).jvmOptions(),
                    JvmOptions.forSharedMachine(16) + QUICK_START + options);
        }
        return new LocalCluster(dir);
    }

    /** Runs a {@code payledger} command in this process. */
    public static Run command(String... arguments) {
        var out = new StringWriter();
        var err = new StringWriter();
        int status = Main.commandLine().setOut(new PrintWriter(out, true)).setErr(new PrintWriter(err, true))
                .execute(arguments);
        return new Run(status, out.toString(), err.toString());
    }

    /** Runs a command against this cluster, which must succeed, and returns its output. */
    public String run(String... arguments) {
        Run run = command(Stream.concat(Stream.of(arguments), Stream.of("--dir", nodes.root().toString()))
                .toArray(String[]::new));
        assertThat(run.status()).as("%s: %s", List.of(arguments), run).isZero();
        return run.out();
    }

    /** Signs one of Stripe's events, delivers it, and returns the answer's body. */
    public String sendFromStripe(String event) throws IOException, InterruptedException {
        return sendFromStripe(nodes.urls().getFirst(), event);
    }

    /** The same, to a node that need not be at its recorded address. */
    public String sendFromStripe(URI node, String event) throws IOException, InterruptedException {
        try (var http = HttpClient.newHttpClient()) {
            return http
                    .send(fromStripe(node, nodes.webhookSecret(), event).build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }

    static HttpRequest.Builder fromStripe(URI node, String secret, String event) {
        byte[] body = event.getBytes(UTF_8);
        long second = Instant.now().getEpochSecond();
        byte[] signature = new Hmac(secret.getBytes(UTF_8)).of(second + ".", body);
        return HttpRequest.newBuilder(node.resolve("/v1/notifications/stripe"))
                .header("Stripe-Signature", "t=" + second + ",v1=" + HexFormat.of().formatHex(signature))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    }

    /** A builder for a client of all the nodes, which retries for a minute. */
    public ClientBuilder client() {
        var builder = LedgerClient.builder(nodes.urls(), nodes.apiKey()).webhookSecret(nodes.webhookSecret())
                .timeout(Duration.ofMinutes(1));
        Path authority = nodes.root().resolve("ca.pem");
        return Files.exists(authority) ? builder.trust(authority) : builder;
    }

    /** Starts a node for the second time, and waits until it listens, though it may reach no shard. */
    void restartUntilItListens(int node) throws IOException, InterruptedException {
        nodes.start(node);
        awaitLogged(node, "listens on", 2);
    }

    void awaitLogged(int node, String text, int times) throws IOException, InterruptedException {
        while (timesLogged(node, text) < times)
            Thread.sleep(100);
    }

    long timesLogged(int node, String text) throws IOException {
        return Files.readAllLines(nodes.log(node)).stream().filter(line -> line.contains(text)).count();
    }

    /** @param name such as STOP */
    void signal(int node, String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + nodes.process(node).pid()).start().waitFor())
                .isZero();
    }

    /** Polls {@code /v1/status} until it passes a test. The caller's own timeout ends the wait. */
    public JsonNode awaitStatus(Predicate<JsonNode> test) throws InterruptedException {
        LedgerClient client = client().build();
        while (true) {
            JsonNode status = client.get("/v1/status");
            if (test.test(status)) return status;
            Thread.sleep(100);
        }
    }

    /** The first API key in what a command has printed. */
    public static String keyIn(String output) {
        return Pattern.compile("plk_[0-9a-f]{48}").matcher(output).results().map(MatchResult::group).findFirst()
                .orElseThrow(() -> new AssertionError("no key in: " + output));
    }

    /** Does what an operator must after a forced quorum of shard 0, and waits for that shard meanwhile. */
    public void turnRootOn(String rescueKey) {
        run("keys", "enable", ApiKey.idOf(Secrets.hash(nodes().apiKey())), "--api-key", rescueKey, "--timeout", "120");
    }

    @Override
    public void close() throws IOException {
        nodes.destroy();
    }
}
