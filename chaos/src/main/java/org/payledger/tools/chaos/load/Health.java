package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.check.Promise.AUDIT;

import io.netty.channel.EventLoopGroup;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.check.Promise;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;
import org.payledger.tools.verify.VerifyCommand;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** What the nodes say of themselves. */
public final class Health implements AutoCloseable {
    private final EventLoopGroup loops = LoadClient.newLoops(1);
    private final LoadClient client;
    private final int nodes;
    private boolean expectsEviction;
    private final Path clusterFile;

    public Health(LoadSettings settings, Path clusterFile) {
        this.clusterFile = clusterFile;
        client = new LoadClient(loops.next(), settings);
        nodes = settings.urls().size();
    }

    /** Waits until every node says that it has caught up and can serve. */
    public void awaitService(Duration patience) throws InterruptedException, TimeoutException {
        await(state -> !state.equals("down"), patience);
    }

    /** The same, and until every new copy has been compared. */
    public void await(Duration patience) throws InterruptedException, TimeoutException {
        await("up"::equals, patience);
    }

    private void await(Predicate<String> goodState, Duration patience) throws InterruptedException, TimeoutException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            List<Response> answers = IntStream.range(0, nodes).mapToObj(node -> get(node, "/health")).toList();
            if (answers.stream().allMatch(answer -> answer.status() == 200)) {
                // A node is healthy even while one of its shards is not.
                answers = List.of(get(0, "/v1/status"));
                if (allServe(answers.getFirst(), goodState) && IntStream.range(0, nodes).allMatch(this::isCaughtUp))
                    return;
            }
            if (System.nanoTime() - deadline > 0) throw new TimeoutException("not every node is healthy: " + answers);
            Thread.sleep(100);
        }
    }

    /** Waits until the status says that the archive could restore a time or a later one. */
    public void awaitArchived(Instant time, Duration patience) throws InterruptedException, TimeoutException {
        long deadline = System.nanoTime() + patience.toNanos();
        for (int turn = 0;; turn++) {
            Response status = get(turn % nodes, "/v1/status");
            JsonNode until = status.status() == 200
                    ? Views.JSON.readTree(status.body()).at("/archive/restorable_until")
                    : null;
            if (until != null && until.isString() && !Instant.parse(until.asString()).isBefore(time)) return;
            if (System.nanoTime() - deadline > 0)
                throw new TimeoutException("the archive does not reach " + time + ": " + status);
            Thread.sleep(100);
        }
    }

    private static boolean allServe(Response answer, Predicate<String> goodState) {
        if (answer.status() != 200) return false;
        JsonNode status = Views.JSON.readTree(answer.body());
        return status.path("nodes").valueStream().map(node -> node.path("state").asString()).allMatch(goodState)
                && status.path("shards").valueStream().allMatch(shard -> shard.path("leader").isNumber());
    }

    /** The status would also wait for new copies to be compared, and so spare them the next fault. */
    private boolean isCaughtUp(int node) {
        Response metrics = get(node, "/metrics");
        return metrics.status() == 200 && new String(metrics.body(), StandardCharsets.UTF_8).lines()
                .filter(line -> line.startsWith("payledger_replica_caught_up")).allMatch(line -> line.endsWith(" 1.0"));
    }

    /** Runs {@code payledger verify}, and asks every node what its own audit has found. Both must find nothing. */
    public void audit(Findings findings) {
        var text = new StringWriter();
        var out = new PrintWriter(text);
        boolean hasEvicted = IntStream.range(0, nodes).mapToObj(node -> get(node, "/v1/status"))
                .anyMatch(answer -> answer.status() == 200
                        && Views.JSON.readTree(answer.body()).at("/archive/evicted_until").isString());
        if (expectsEviction) findings.expect(Promise.ARCHIVE, hasEvicted, () -> "no history has left the nodes");
        for (boolean history : hasEvicted ? List.of(false, true) : List.of(false)) {
            int exitCode = new CommandLine(new VerifyCommand()).setOut(out).setErr(out)
                    .execute("--cluster=" + clusterFile, "--history=" + history);
            findings.expect(AUDIT, exitCode == 0, text::toString);
        }
        List<String> found = auditFindings();
        findings.expect(AUDIT, found.isEmpty(), found::toString);
    }

    /** Has {@link #audit} fail unless some history has left the nodes. */
    public void expectEviction() {
        expectsEviction = true;
    }

    private List<String> auditFindings() {
        return IntStream.range(0, nodes).mapToObj(node -> get(node, "/v1/status"))
                .filter(answer -> answer.status() == 200)
                .flatMap(answer -> Views.JSON.readTree(answer.body()).at("/audit/findings").valueStream())
                .map(JsonNode::toString).distinct().toList();
    }

    private Response get(int node, String path) {
        var answer = new CompletableFuture<Response>();
        client.sendTo(node, Request.get(path), answer::complete);
        return answer.join();
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
