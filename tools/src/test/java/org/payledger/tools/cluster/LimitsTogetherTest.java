package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.WebhookSigner;
import org.payledger.tools.cluster.RawCaller.Answer;
import org.payledger.tools.cluster.RawCaller.Call;
import org.payledger.tools.cluster.RawCaller.Way;

/**
 * Takes the documented limits together, on real nodes with the smallest heap, while shoppers with another API key go on paying.
 * A request has as many limits at once as fit, so each pair of them occurs in one of the stories.
 */
@Timeout(900)
@Isolated
class LimitsTogetherTest {
    /** A payment's limit of 20,000 refunds and disputes is played at this many. */
    private static final int FACTS = Integer.getInteger("limits.facts", 5000);
    /** How many requests of each kind have the largest metadata. About 60 fill a batch. */
    private static final int LARGE = Integer.getInteger("limits.large", 70);
    /** How many callers send the same calls to one node at once. They take the three ways in turn. */
    private static final int CALLERS = Integer.getInteger("limits.callers", 3);
    private static final int ITEMS = 1000;
    private static final int PARTIES = 64;
    private static final int CHARGES = 100;
    private static final long MOST = (1L << 53) - 1;
    private static final String REFERENCE = key("reference", 0);
    private static final String PROCESSOR = "p".repeat(32);
    private static final Map<String, String> METADATA = IntStream.range(10, 30).boxed()
            .collect(Collectors.toMap(field -> field + "😀".repeat(62), _ -> "😀".repeat(500)));

    private final TestCluster cluster;
    private final LedgerClient ledger;
    private final Shoppers shoppers;
    private final String apiKey;

    LimitsTogetherTest(@TempDir Path dir) throws IOException, InterruptedException {
        cluster = TestCluster.startSmall(dir, 3, 2);
        ledger = cluster.client().build();
        apiKey = TestCluster.keyIn(cluster.run("keys", "create", "greedy", "--role", "admin"));
        shoppers = new Shoppers(ledger);
    }

    @AfterEach
    void noNodeHasStoppedAndTheShoppersWereServed() throws Exception {
        try (cluster) {
            for (int node : cluster.nodes().nodes()) {
                assertThat(Files.readAllLines(cluster.nodes().log(node)).stream()
                        .filter(line -> line.contains("ERROR") || line.contains("OutOfMemory")).limit(3)).isEmpty();
                assertThat(cluster.nodes().process(node).isAlive()).as("node %d runs", node).isTrue();
            }
            shoppers.awaitProgress();
            shoppers.stop();
            shoppers.verify(ledger);
            cluster.run("verify");
        }
    }

    @Test
    void theLargestRequests() throws Exception {
        trade(LARGE, METADATA);
    }

    @Test
    void theMostRequestsWithTheMostParties() throws Exception {
        trade(ITEMS, Map.of());
    }

    @Test
    void theLargestPaymentWithTheMostFacts() throws Exception {
        openMerchants();
        String key = key("cart", 0);
        expect(202, FACTS - ITEMS - CHARGES, i -> fact(i, "payment_key", key));
        String cart = expect(201, 1, _ -> write("/v1/payments", key, METADATA, cart(MOST))).getFirst();
        expect(200, CHARGES, i -> fact(FACTS + i, "payment", cart));
        IntFunction<Call> refund = i -> write("/v1/refunds", key("part", i), i < LARGE ? METADATA : Map.of(),
                Map.of("payment", cart, "amount", 1000, "refund", key("ours", i), "merchant", merchant(i), "allow_owed",
                        true));
        expect(201, ITEMS, refund);
        assertThat(expect(422, 1, _ -> refund.apply(ITEMS))).containsExactly("too_many_refunds");
        expect(200, 3, _ -> read("/v1/payments/" + cart));
        expect(200, 3, _ -> read("/v1/payments/" + cart + "/timeline?limit=1000"));
        readPages();
    }

    /** Makes, ends and looks up so many of each kind of transaction. The first of each has the largest amount. */
    private void trade(int count, Map<String, String> metadata) throws Exception {
        openMerchants();
        List<String> payments = expect(201, count,
                i -> write("/v1/payments", key("pay", i), metadata, cart(amount(i))));
        expect(200, count, i -> new Call(RawCaller.NOTIFICATIONS, null, Map.of("id", key("event", i), "type",
                "payment.succeeded", "payment", payments.get(i), "charge", key("charge", i), "amount_captured",
                amount(i))));
        expect(201, count, i -> write("/v1/refunds", key("refund", i), Map.of(),
                Map.of("payment", payments.get(i), "amount", amount(i), "refund", key("refund", i), "allow_owed",
                        true)));
        expect(200, count, i -> read("/v1/payments/" + payments.get(i)));

        List<String> holds = expect(201, 2 * count, i -> write("/v1/holds", key("hold", i), metadata,
                Map.of("processor", PROCESSOR, "merchant", merchant(i), "amount", amount(i), "currency", "EUR")));
        expect(201, count, i -> new Call("/v1/holds/" + holds.get(i) + "/capture", key("capture", i),
                Map.of("amount", amount(i), "splits", splits(amount(i)))));
        expect(201, count, i -> new Call("/v1/holds/" + holds.get(count + i) + "/void", key("void", i), Map.of()));

        List<String> moves = expect(201, count,
                i -> write("/v1/transactions", key("legs", i), metadata, Map.of("legs", legs(amount(i)))));
        expect(201, count, i -> new Call("/v1/reversals", key("back", i),
                Map.of("transaction", moves.get(i), "allow_owed", true)));
        expect(200, count, i -> read("/v1/keys?key=" + URLEncoder.encode(key("legs", i), UTF_8)));
        readPages();
    }

    private void openMerchants() throws Exception {
        expect(201, PARTIES,
                i -> new Call("/v1/accounts", null, Map.of("id", merchant(i), "kind", "merchant", "currency", "EUR")));
    }

    private void readPages() throws Exception {
        String reference = "?reference=" + URLEncoder.encode(REFERENCE, UTF_8) + "&";
        for (String list : List.of("accounts/" + merchant(0) + "/entries?", "accounts/fees:EUR/entries?order=desc&",
                "payments?merchant=" + merchant(0) + "&", "payments" + reference, "transactions" + reference,
                "feed/0?", "feed/1?", "exceptions?")) {
            expect(200, 1, _ -> read("/v1/" + list + "limit=1000"));
        }
        expect(200, 1, _ -> read("/v1/trial_balance"));
    }

    /** Has several callers send the same calls, which must all end with a status. Returns the ids or codes in the answers. */
    private List<String> expect(int status, int count, IntFunction<Call> call) throws Exception {
        List<Call> calls = IntStream.range(0, count).mapToObj(call).toList();
        List<Callable<List<Answer>>> callers = new ArrayList<>();
        for (int i = 0; i < CALLERS; i++) {
            var caller = new RawCaller(cluster.nodes().urls().getFirst(), apiKey,
                    new WebhookSigner(cluster.nodes().webhookSecret()), Way.values()[i % Way.values().length]);
            callers.add(() -> caller.send(calls));
        }
        List<List<Answer>> answers = new ArrayList<>();
        try (var threads = Executors.newCachedThreadPool()) {
            for (Future<List<Answer>> each : threads.invokeAll(callers))
                answers.add(each.get());
        }
        assertThat(answers.stream().flatMap(List::stream).filter(answer -> answer.status() != status).limit(3))
                .as("answers other than %d to %s", status, calls.getFirst().path()).isEmpty();
        if (calls.getFirst().key() != null) assertThat(answers).containsOnly(answers.getFirst());
        return answers.getFirst().stream().map(Answer::id).toList();
    }

    /** Refunds and disputes, most of them of the charge that the payment follows. */
    private static Call fact(int number, String naming, String payment) {
        String kind = number % 2 == 0 ? "refund" : "dispute";
        return new Call(RawCaller.NOTIFICATIONS, null, Map.of("id", key("event", number), naming, payment, "type",
                kind + (number % 2 == 0 ? ".succeeded" : ".opened"), kind, key(kind, number), "amount", 1000 + number,
                "charge", key("charge", number < CHARGES ? number : 0), "amount_captured",
                number > 0 && number < CHARGES ? 10_000 : MOST));
    }

    private static Call write(String path, String key, Map<String, String> metadata, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.putAll(Map.of("reference", REFERENCE, "metadata", metadata));
        return new Call(path, key, body);
    }

    private static Call read(String path) {
        return new Call(path, null, null);
    }

    private static Map<String, ?> cart(long amount) {
        return Map.of("processor", PROCESSOR, "amount", amount, "currency", "EUR", "splits", splits(amount));
    }

    private static List<?> splits(long amount) {
        return IntStream.range(0, PARTIES).mapToObj(i -> Map.of("merchant", merchant(i), "amount",
                amount / PARTIES + (i == 0 ? amount % PARTIES : 0), "fee", 1)).toList();
    }

    private static List<?> legs(long amount) {
        long each = amount / (PARTIES - 1);
        return Stream
                .concat(Stream.of(Map.of("account", "funding:EUR", "amount", -each * (PARTIES - 1), "currency", "EUR")),
                        IntStream.range(1, PARTIES)
                                .mapToObj(i -> Map.of("account", merchant(i), "amount", each, "currency", "EUR")))
                .toList();
    }

    private static long amount(int number) {
        return number == 0 ? MOST : 1_000_000 + number;
    }

    private static String merchant(int number) {
        return (number % PARTIES + "m".repeat(128)).substring(0, 128);
    }

    /** Its quotes double its length in JSON, and treble it in a query. */
    private static String key(String name, int number) {
        return (name + "-" + number + "\"".repeat(255)).substring(0, 255);
    }
}
