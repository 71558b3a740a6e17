package org.payledger.tools.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.payledger.tools.chaos.history.Views.JSON;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.SimulatedSurroundings;
import org.payledger.client.model.NewPayment;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadKey;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.load.Population;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A program that pays its orders through the Java client, and does exactly what the manual says: the same key after
 * {@code Unknown}, and a new one after {@code Refused}. On the way to the ledger its answers are lost, its API key is
 * turned away for a while, and a proxy answers for the ledger.
 */
final class Shop {
    private static final int MOST_KEYS = 3;

    private final SimulatedLedger ledger;
    private final Callers callers;
    private final RandomGenerator random;
    private final LedgerClient client;
    /** The share of requests that go wrong on their way. */
    private final double trouble;
    private final Map<String, Integer> timesPutOff = new HashMap<>();
    private long turnedAwayUntil;
    private int orders;

    Shop(SimulatedLedger ledger, Callers callers) {
        this.ledger = ledger;
        this.callers = callers;
        random = ledger.scheduler().random().split();
        trouble = random.nextDouble(0.6);
        List<URI> urls = ledger.nodes().stream().limit(random.nextInt(1, 4))
                .map(node -> URI.create("http://node.invalid/" + node)).toList();
        // A client that gives up sooner than a payment can cross the regions would never be answered.
        int far = ledger.isStretched() ? 2 : 0;
        client = SimulatedSurroundings.build(
                LedgerClient.builder(urls, "key").connections(random.nextInt(1, 4))
                        .attemptTimeout(Duration.ofMillis(50L << (random.nextInt(4) + far)))
                        .timeout(Duration.ofMillis(100L << (random.nextInt(5) + far))),
                ledger.scheduler(), this::serve);
    }

    void takeForceRequest() {
        Population people = ledger.people();
        String customer = random.nextBoolean()
                ? "shopper" + random.nextInt(people.shoppers())
                : "small-c" + random.nextInt(people.smallCustomers());
        String order = "order-" + orders++;
        var payment = new NewPayment(customer, "small-m0", random.nextLong(1, 1500), 0, "EUR", Map.of("note", order));
        List<String> keys = new ArrayList<>(List.of(order + "-1"));
        // At times another part of the program has used the key already, for the same order in other words.
        if (random.nextInt(8) == 0) {
            callers.send(new Pay(keys.getFirst(), customer, "small-m0", payment.amount(), 1, "EUR", null));
        }
        pay(order, payment, keys, callers.begin());
    }

    private void pay(String order, NewPayment payment, List<String> keys, Runnable done) {
        Consumer<@Nullable String> end = paid -> {
            callers.recorder.listings().add(new Listing.Order(keys, paid));
            done.run();
        };
        Runnable again = () -> ledger.scheduler().after(random.nextLong(100_000_000),
                () -> pay(order, payment, keys, done));
        client.payForId(keys.getLast(), payment).thenAccept(outcome -> {
            switch (outcome) {
                case Outcome.Applied<String> applied -> end.accept(applied.value());
                case Outcome.Refused<String> _ when keys.size() == MOST_KEYS -> end.accept(null);
                case Outcome.Refused<String> _ -> {
                    keys.add(order + "-" + (keys.size() + 1));
                    again.run();
                }
                case Outcome.Unknown<String> unknown when unknown.lastProblem().code()
                        .equals("idempotency_key_reused") ->
                    callers.send(new ReadKey(keys.getLast()), found -> {
                        // After a loss, the key may stay reserved for a request that nobody sends again.
                        if (found.code().equals("payment_not_found") && !ledger.hasLostWrites()) again.run();
                        else
                            end.accept(found.succeeded() ? found.as(Created.class).id() : null);
                    });
                case Outcome.Unknown<String> _ -> {
                    ledger.diary().reached.add(Rare.ORDER_LEFT_UNKNOWN);
                    again.run();
                }
            }
        });
    }

    private void serve(URI target, byte[] body, BiConsumer<Integer, byte[]> answer) {
        long now = ledger.scheduler().nowNanos();
        int fate = random.nextDouble() < trouble ? random.nextInt(8) : -1;
        if (fate == 0) turnedAwayUntil = now + random.nextLong(300_000_000);
        if (target.getPath().endsWith("/health")) {
            answer.accept(200, JSON.writeValueAsBytes(Map.of()));
        } else if (now < turnedAwayUntil) {
            answer.accept(401, JSON.writeValueAsBytes(new Views.Problem("unauthorized", false)));
        } else if (fate == 1) {
            answer.accept(400, JSON.writeValueAsBytes(new Views.Problem("invalid_request", false)));
        } else if (fate == 2) {
            answer.accept(random.nextBoolean() ? 200 : 404, JSON.writeValueAsBytes(Map.of("message", "a proxy")));
        } else {
            int node = Integer.parseInt(target.getPath().split("/", -1)[1]);
            batch(node, JSON.readTree(body), fate == 3).thenAccept(results -> {
                if (fate < 4) answer.accept(200, JSON.writeValueAsBytes(results));
            });
        }
    }

    /** Like any caller, it turns to the operator once a key has been told several times to wait for the end of a resending. */
    private CompletableFuture<Reply> attempt(int node, Pay payment) {
        return callers.once(node, payment).thenApply(reply -> {
            if (reply.status() == 503 && reply.code().contains("cluster end-resending")
                    && timesPutOff.merge(payment.key(), 1, Integer::sum) >= Callers.ATTEMPTS_BEFORE_THE_OPERATOR)
                callers.callOperatorIfAsked(reply);
            return reply;
        });
    }

    /** @param picky whether the node turns away each item, as one would that lacked its currency */
    private CompletableFuture<JsonNode> batch(int node, JsonNode request, boolean picky) {
        List<CompletableFuture<Reply>> replies = request.required("requests").valueStream().map(item -> {
            if (picky)
                return completedFuture(GatewayApi.reply(400, false, new Views.Problem("invalid_request", false)));
            JsonNode body = item.required("body");
            return attempt(node, new Pay(item.required("key").asString(), body.required("customer").asString(),
                    body.required("merchant").asString(), body.required("amount").asLong(), 0, "EUR",
                    body.requiredAt("/metadata/note").asString()));
        }).toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> {
            ObjectNode answer = JSON.createObjectNode();
            ArrayNode results = answer.putArray("results");
            for (Reply reply : replies.stream().map(CompletableFuture::join).toList()) {
                Reply told = reply.status() == 0 ? GatewayApi.unavailable("unavailable") : reply;
                results.addObject().put("status", told.status()).put("replayed", told.replayed()).set("body",
                        told.as(JsonNode.class));
            }
            return answer;
        });
    }
}
