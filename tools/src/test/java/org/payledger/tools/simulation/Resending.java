package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;

/** After a loss, sends every opening and keyed request again, and judges the answers by the transactions that there then are. */
record Resending(Cluster cluster, Traffic traffic, List<Exchange> earlier) {
    private static final Set<String> KEYED_TYPES = Set.of("payment", "transfer", "transaction", "hold", "refund",
            "reversal");

    /**
     * @param mustSurvive picks the successes that the loss cannot have taken
     * @return the feed
     */
    List<List<Views.Transaction>> check(Predicate<Exchange> mustSurvive) {
        List<OpenAccount> opened = openAgain();
        List<Exchange> keyed = earlier.stream().filter(exchange -> exchange.operation() instanceof Operation.Keyed)
                .toList();
        Map<Operation, Reply> answers = new HashMap<>();
        // A request that names a lost id has no answer until the one that made it has been sent again.
        for (int before = -1; before < answers.size();) {
            before = answers.size();
            keyed.stream().map(Exchange::operation).distinct().filter(operation -> !answers.containsKey(operation))
                    .toList()
                    .forEach(operation -> traffic.callers.send(operation, reply -> answers.put(operation, reply)));
            traffic.settle();
        }
        // Long enough for a short hold that was made again to expire, and for debt to be repaid.
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        List<List<Views.Transaction>> feed = traffic.readEverything().feed();
        Map<String, String> present = feed.stream().flatMap(List::stream)
                .collect(Collectors.toMap(Views.Transaction::id, Views.Transaction::toString));
        for (Exchange first : keyed) {
            if (!first.reply().succeeded()) continue;
            String stored = present.get(idOf(first.reply()));
            // A deposed leader may have logged the same request a moment earlier, with the same id.
            boolean survives = wholeOf(first.reply()).equals(stored);
            if (!survives) cluster.diary.reached.add(Rare.WRITES_LOST);
            Aftermath.require(survives || !mustSurvive.test(first), first + " survives");
            if (stored == null || isTakenByARival(first, stored, answers)) continue;
            Reply again = answers.get(first.operation());
            Aftermath.require(again != null && again.succeeded() && wholeOf(again).equals(stored),
                    first + " is replayed, not answered by " + again);
        }
        Set<String> results = new HashSet<>();
        answers.values().stream().filter(Reply::succeeded).forEach(reply -> results.add(idOf(reply)));
        feed.stream().flatMap(List::stream).filter(row -> KEYED_TYPES.contains(row.type()))
                .forEach(row -> Aftermath.require(results.contains(row.id()), row + " is its key's only transaction"));
        Map<String, String> byKey = new HashMap<>();
        answers.forEach((request, reply) -> Aftermath.require(
                !reply.succeeded() || idOf(reply)
                        .equals(byKey.computeIfAbsent(((Operation.Keyed) request).key(), _ -> idOf(reply))),
                request + " is the only body that its key has paid"));
        opened.forEach(account -> checkOpening(account, feed));
        return feed;
    }

    /** Returns the definitions that stand. */
    private List<OpenAccount> openAgain() {
        List<OpenAccount> opened = new ArrayList<>();
        earlier.stream().map(Exchange::operation).filter(OpenAccount.class::isInstance).map(OpenAccount.class::cast)
                .distinct().forEach(account -> traffic.callers.send(account, reply -> {
                    if (reply.succeeded()) opened.add(account);
                }));
        traffic.settle();
        return opened;
    }

    private static void checkOpening(OpenAccount account, List<List<Views.Transaction>> feed) {
        List<Long> paid = feed.stream().flatMap(List::stream).filter(row -> row.type().equals("opening"))
                .flatMap(row -> row.entries().stream()).filter(entry -> entry.account().equals(account.id()))
                .map(entry -> entry.amount()).toList();
        Aftermath.require(paid.equals(account.openingBalance() == 0 ? List.of() : List.of(account.openingBalance())),
                account + " has its opening balance once, not " + paid);
    }

    /**
     * An id tells its key, its position and its second. A deposed leader may have logged another body under that key, with all
     * three the same. Only the feed can show that.
     */
    private static boolean isTakenByARival(Exchange first, String stored, Map<Operation, Reply> answers) {
        Reply again = answers.get(first.operation());
        String key = ((Operation.Keyed) first.operation()).key();
        return !wholeOf(first.reply()).equals(stored) && again != null && again.status() == 422
                && again.code().equals("idempotency_key_reused")
                && answers.entrySet().stream().anyMatch(rival -> ((Operation.Keyed) rival.getKey()).key().equals(key)
                        && rival.getValue().succeeded() && wholeOf(rival.getValue()).equals(stored));
    }

    private static String wholeOf(Reply success) {
        return success.as(GatewayViews.Created.class).whole();
    }

    static String idOf(Reply success) {
        Views.Created made = success.as(Views.Created.class);
        return Objects.requireNonNullElse(made.transaction(), made.id());
    }

    static int shardOf(Reply success) {
        String id = idOf(success);
        int digits = id.indexOf('_') + 1;
        return Integer.parseInt(id, digits, digits + 4, 16);
    }
}
