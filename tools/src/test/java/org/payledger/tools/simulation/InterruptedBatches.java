package org.payledger.tools.simulation;

import static org.payledger.tools.chaos.history.Views.JSON;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import tools.jackson.databind.JsonNode;

/**
 * API keys with a low {@code max_in_flight} send batches over HTTP, which therefore wait. Each key is then revoked, or a node with
 * one of its batches is stopped gently. Neither may be followed by more of a batch's transfers than were under way.
 */
final class InterruptedBatches {
    private static final String PAYEE = "batched";
    private static final int KEYS = 3;
    /** Those in flight, and those that have timed out on their way. */
    private static final int MOST_UNDER_WAY = 8;

    private static final class Batch {
        /** They have one amount, which no others to the payee have. */
        final List<Transfer> transfers;
        final long sent;
        final NodeProcess node;
        final CompletableFuture<Reply> answer;
        /** By what has interrupted it, a ledger time that no shard had passed then. */
        final Map<String, Long> interruptions = new TreeMap<>();

        Batch(List<Transfer> transfers, long sent, NodeProcess node, CompletableFuture<Reply> answer) {
            this.transfers = transfers;
            this.sent = sent;
            this.node = node;
            this.answer = answer;
        }

        boolean isOpen() {
            return !answer.isDone() && node.isUp();
        }

        /** Those that its answer does not rule out. */
        List<Transfer> started() {
            List<JsonNode> results = results();
            return IntStream.range(0, transfers.size())
                    .filter(item -> results.isEmpty()
                            || (statusOf(results.get(item)) != 401 && !metAStop(results.get(item))))
                    .mapToObj(transfers::get).toList();
        }

        List<JsonNode> results() {
            Reply reply = answer.getNow(Reply.none("the node died"));
            return reply.succeeded()
                    ? JSON.readTree(reply.body()).required("results").valueStream().toList()
                    : List.of();
        }
    }

    private final Cluster cluster;
    private final Callers callers;
    private final HttpCallers http;
    private final RandomGenerator random;
    private final List<Batch> batches = new ArrayList<>();

    InterruptedBatches(Cluster cluster, Callers callers, HttpCallers http, RandomGenerator random) {
        this.cluster = cluster;
        this.callers = callers;
        this.http = http;
        this.random = random;
    }

    void start() {
        Runnable done = callers.begin();
        CompletableFuture<?> story = callers.ask(new OpenAccount(PAYEE, "customer", "USD", 0, 0));
        for (int number = 1; number <= KEYS; number++) {
            String secret = NodeApi.secret(number);
            story = story.thenCompose(_ -> http.command("POST", "/v1/api_keys", new TreeMap<>(Map.of("name", "batches",
                    "role", "read-write", "secret", secret, "max_in_flight", random.nextInt(4) == 0 ? 2 : 1))))
                    .thenCompose(_ -> use(secret));
        }
        story.whenComplete((_, failure) -> {
            if (failure != null) cluster.diary.fail("The batches end", "" + failure, failure);
            done.run();
        });
    }

    /** Judges what the batches have made, and then gets each transfer that may have started its final answer. */
    void judgeAndResend(History history) {
        for (Batch batch : batches) {
            judge(batch, history);
            // The model's other answers lack the API's bodies, so it is told only of the attempt.
            batch.started().forEach(transfer -> callers.recorder.exchanges().add(new Exchange(transfer, batch.node.id,
                    batch.sent, batch.sent, batch.sent, Reply.none("it was in a batch"))));
            callers.sendBatch(batch.started(), _ -> {});
            callers.awaitAnswers();
        }
    }

    private void judge(Batch batch, History history) {
        var entry = new Views.Entry(PAYEE, batch.transfers.getFirst().amount(), "USD");
        List<Views.Transaction> made = history.feed().stream().flatMap(List::stream)
                .filter(record -> record.entries().contains(entry)).toList();
        batch.interruptions.forEach((cause, time) -> {
            long later = made.stream().filter(record -> GatewayViews.micros(record.time()) > time).count();
            cluster.diary.require(later <= MOST_UNDER_WAY, "A batch starts nothing after " + cause,
                    () -> later + " more transfers were made through node " + batch.node.id);
        });
        List<JsonNode> results = batch.results();
        List<String> paid = results.stream().filter(item -> statusOf(item) == 201)
                .map(item -> item.at("/body/id").asString()).toList();
        cluster.diary.require(made.stream().map(Views.Transaction::id).toList().containsAll(paid),
                "A batch has made what it says", () -> paid + " against " + made);
        if (results.stream().anyMatch(item -> statusOf(item) == 401))
            cluster.diary.reached.add(Rare.REVOCATION_DURING_A_BATCH);
        if (results.stream().anyMatch(InterruptedBatches::metAStop))
            cluster.diary.reached.add(Rare.STOP_DURING_A_BATCH);
    }

    private static int statusOf(JsonNode result) {
        return result.required("status").asInt();
    }

    private static boolean metAStop(JsonNode result) {
        return statusOf(result) == 503 && result.toString().contains("this node is stopping");
    }

    private CompletableFuture<?> use(String secret) {
        List<NodeProcess> nodes = cluster.running();
        if (nodes.isEmpty()) return after(200).thenCompose(_ -> use(secret).thenApply(_ -> true));
        boolean revokes = random.nextBoolean();
        List<Batch> sent = random.ints(revokes ? random.nextInt(1, 4) : 1, 0, nodes.size())
                .mapToObj(place -> send(nodes.get(place), secret)).toList();
        return after(random.nextInt(300))
                .thenCompose(_ -> revokes ? revoke(secret, sent) : stop(sent.getFirst().node))
                .thenCompose(_ -> endOf(sent));
    }

    /** The largest outlast a revocation, which waits for the nodes' leases. */
    private Batch send(NodeProcess node, String secret) {
        long amount = batches.size() + 1L;
        List<Transfer> transfers = IntStream.range(0, random.nextInt(100, 700))
                .mapToObj(item -> new Transfer("batch " + amount + " " + item, "funding:USD", PAYEE, amount, "USD"))
                .toList();
        var batch = new Batch(transfers, callers.recorder.now(), node, http.call(node, "POST", "/v1/batch", secret,
                Map.of("requests", transfers.stream().map(InterruptedBatches::itemOf).toList())));
        batches.add(batch);
        http.of(node).stopping.thenRun(() -> interrupt(batch, "a gentle stop"));
        return batch;
    }

    private static Map<String, Object> itemOf(Transfer transfer) {
        return new TreeMap<>(Map.of("path", "/v1/transfers", "key", transfer.key(), "body", new TreeMap<>(Map.of("from",
                transfer.from(), "to", transfer.to(), "amount", transfer.amount(), "currency", transfer.currency()))));
    }

    private CompletableFuture<Void> revoke(String secret, List<Batch> sent) {
        return http.command("DELETE", "/v1/api_keys/" + ApiKey.idOf(Secrets.hash(secret)), Map.of()).thenRun(() -> {
            sent.forEach(batch -> interrupt(batch, "its key's revocation"));
            for (NodeProcess node : cluster.running()) {
                http.call(node, "POST", "/v1/batch", secret, Map.of("requests", List.of()))
                        .thenAccept(reply -> cluster.diary.require(reply.unknown(), "No node takes a revoked key",
                                () -> "node " + node.id + " answered " + reply));
            }
        });
    }

    private CompletableFuture<Void> stop(NodeProcess node) {
        if (!node.isUp()) return CompletableFuture.completedFuture(null);
        cluster.diary.note("node " + node.id + " stops amid a batch");
        node.stop().whenComplete((_, _) -> cluster.scheduler.after(0, () -> {
            if (!node.isUp()) return;
            node.machine.kill();
            cluster.start(node.id);
        }));
        return CompletableFuture.completedFuture(null);
    }

    private void interrupt(Batch batch, String cause) {
        if (!batch.isOpen()) return;
        Runnable done = callers.begin();
        http.insist(this::timeOfAllShards).thenAccept(time -> {
            batch.interruptions.put(cause, time);
            done.run();
        });
    }

    private CompletableFuture<Long> timeOfAllShards(NodeProcess node) {
        return node.change(map -> map).thenCompose(_ -> node.node().background().call(gateway -> gateway.tickAll()))
                .thenApply(shards -> shards.stream().mapToLong(ShardStatus::clock).max().orElseThrow());
    }

    private CompletableFuture<Boolean> endOf(List<Batch> sent) {
        return sent.stream().anyMatch(Batch::isOpen)
                ? after(100).thenCompose(_ -> endOf(sent))
                : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<Boolean> after(int millis) {
        var due = new CompletableFuture<Boolean>();
        cluster.scheduler.after(Duration.ofMillis(millis), () -> due.complete(true));
        return due;
    }
}
