package org.payledger.tools.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.client.Json.MAPPER;

import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.client.Keys;
import org.payledger.client.model.Capture;
import org.payledger.client.model.Entry;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewReversal;
import org.payledger.client.model.NewTransaction;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.client.model.PayoutTerms;
import org.payledger.client.model.TrialBalance;
import org.payledger.tools.chaos.fault.Proxy;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import org.payledger.tools.everyday.LossyGateway;
import tools.jackson.databind.JsonNode;

/** The scenarios of the clients' calls, and of nodes that fail. */
class ClientScenariosTest extends Scenarios {
    private static final long LARGEST_AMOUNT = (1L << 53) - 1;

    @ParameterizedTest
    @EnumSource
    void aClientPaysReportsRefundsAndFindsAPayment(Language language) throws Exception {
        try (Driver client = client(language, Map.of())) {
            String key = Keys.tagged(customer, "a+b &c/\"d\"?%\\");
            var order = new NewPayment(customer, merchant, 2_500, 75, "USD", Map.of("note", "é\n\"null\" \u2028😀"));
            JsonNode paid = client.value("pay", key, order);
            String id = id(paid);
            assertThat(MAPPER.treeToValue(paid, Payment.class)).isEqualTo(books.payment(id).orElseThrow())
                    .returns(order.metadata(), Payment::metadata);
            assertThat(client.value("payForId", key, order).asString()).isEqualTo(id);
            assertThat(status(client.value("report", Notification.succeeded(key("event"), id)))).isEqualTo("applied");
            assertThat(client.value("refund", key("refund"), new NewRefund(id, 500)).path("amount").asInt())
                    .isEqualTo(500);
            client.value("report", new Notification(key("refunded"), "refund.succeeded", id, null, "re_1", null, 500L));

            JsonNode found = client.value("payment", id);
            assertThat(MAPPER.treeToValue(found, Payment.class)).isEqualTo(books.payment(id).orElseThrow())
                    .returns(Payment.Status.SUCCEEDED, Payment::status).returns(500L, Payment::amountRefunded);
            assertThat(client.value("paymentByKey", key)).isEqualTo(found);
            assertThat(sum(client.value("account", customer), "balance")).isEqualTo(FUNDS - 2_000);
            assertThat(sum(client.value("accountAsOf", customer, paid.path("created")), "balance"))
                    .isEqualTo(FUNDS - 2_500);
            assertThat(verdict(client.call("paymentByKey", key("unused")))).isEqualTo("absent");
            assertThat(verdict(client.call("account", "nobody"))).isEqualTo("absent");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientOpensAccountsTransfersReversesAndHolds(Language language) throws Exception {
        try (Driver client = client(language, Map.of())) {
            String saver = key("saver");
            JsonNode opened = client.value("createAccount",
                    new NewAccount(saver, NewAccount.Kind.CUSTOMER, "USD", 1_000, 50));
            assertThat(sum(opened, "available")).isEqualTo(1_050);
            JsonNode transfer = client.value("transfer", key("transfer"), new NewTransfer(saver, merchant, 100, "USD"));
            assertThat(client.value("findTransfer", id(transfer))).isEqualTo(transfer);
            String legs = id(client.value("transact", key("legs"),
                    new NewTransaction(List.of(new Entry(saver, -7, "USD"), new Entry(merchant, 7, "USD")))));
            String reversal = id(client.value("reverse", key("reversal"), new NewReversal(legs)));
            assertThat(client.value("transaction", reversal).path("reverses").asString()).isEqualTo(legs);

            var hold = new NewHold(saver, merchant, 300, "USD");
            String captured = id(client.value("placeHold", key("first"), hold));
            String voided = id(client.value("placeHold", key("second"), hold));
            assertThat(sum(client.value("account", saver), "held")).isEqualTo(600);
            String payment = id(client.value("captureHold", key("capture"), captured, new Capture(200, 0)));
            assertThat(client.value("hold", captured).path("payment").asString()).isEqualTo(payment);
            assertThat(status(client.value("voidHold", key("void"), voided))).isEqualTo("voided");
            assertThat(balance(merchant)).isEqualTo(300);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientFindsListsAndSumsCardPaymentsOverSeveralPages(Language language) throws Exception {
        try (Driver client = client(language, Map.of())) {
            Instant before = books.snapshot().asOf();
            String reference = key("a+b &c=%");
            var card = new NewPayment(customer, merchant, 10, 0, "USD", Map.of(), "acme", null, reference);
            List<String> ids = IntStream.range(0, 1_100).mapToObj(i -> books.payForId(key(i), card)).toList().stream()
                    .map(paid -> paid.join().orThrow()).toList();
            for (String search : List.of("paymentsWithReference", "transactionsWithReference"))
                assertThat(client.rows(Map.of(), search, reference)).map(row -> id(row))
                        .containsExactlyInAnyOrderElementsOf(ids);
            client.value("report", Map.of("id", key("event"), "type", "payment.succeeded", "payment", ids.getFirst(),
                    "charge", key("charge"), "amount_captured", 10));
            assertThat(client.rows(Map.of(), "paymentsWithCharge", key("charge"))).map(row -> id(row))
                    .containsExactly(ids.getFirst());
            assertThat(id(client.value("firstAnswer", key(0)).path("body"))).isEqualTo(ids.getFirst());
            assertThat(verdict(client.call("firstAnswer", key("unused")))).isEqualTo("absent");

            List<String> listed = books.paymentsTo(merchant, null, null).stream().map(Payment::id).toList();
            assertThat(client.rows(Map.of("order", "desc"), "paymentsTo", merchant)).map(row -> id(row))
                    .isEqualTo(listed.reversed());
            assertThat(client.rows(Map.of("from", before), "paymentsBy", customer)).hasSameSizeAs(ids);
            assertThat(client.rows(Map.of("to", before), "paymentsBy", customer)).isEmpty();
            assertThat(client.rows(Map.of("limit", 300), "statement", merchant))
                    .map(row -> row.path("transaction").asString())
                    .isEqualTo(listed);
            assertThat(verdict(client.call("statement", "nobody"))).isEqualTo("refused account_not_found");
            assertThat(client.value("trialBalance").path("data").valueStream().map(row -> sum(row, "credits")))
                    .isEqualTo(books.trialBalance(null, null).data().stream().map(TrialBalance.Row::credits).toList());
            assertThat(fedPayments(client, before)).containsExactlyInAnyOrderElementsOf(ids);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientSetsPayoutTermsAndReadsWhatIsPayable(Language language) throws Exception {
        try (Driver client = client(language, Map.of())) {
            JsonNode paid = client.value("pay", key("sale"),
                    new NewPayment(customer, merchant, 1000, 0, "USD").keepingFee().asConfirmed());
            assertThat(List.of(paid.path("keep_fee").asBoolean(), paid.path("confirmed").asBoolean()))
                    .containsOnly(true);
            JsonNode set = client.value("setTerms", key("terms"), merchant, new PayoutTerms(0, 1000, 90));
            assertThat(set.at("/terms/reserve_days").intValue()).isEqualTo(90);
            assertThat(client.value("account", merchant).path("terms")).isEqualTo(set.path("terms"));
            JsonNode sums = client.value("payable", merchant);
            assertThat(Stream.of("available", "delayed", "reserved", "payable").map(name -> sum(sums, name).intValue()))
                    .containsExactly(1000, 0, 100, 900);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientReadsWhoDidWhatAndTheHeads(Language language) throws Exception {
        try (Driver client = client(language, Map.of())) {
            Instant before = books.snapshot().asOf();
            String root = books.apiKeys().getFirst().id();
            String job = books.createApiKey("job", "read-only", List.of("payouts")).id();
            String paid = id(
                    client.value("transfer", key("top-up"), new NewTransfer("funding:USD", merchant, 1, "USD")));
            assertThat(client.value("transaction", paid).path("actor").asString()).isEqualTo(root);
            assertThat(client.rows(Map.of("from", before), "adminLog"))
                    .map(row -> Stream.of("actor", "action", "subject").map(field -> row.path(field).asString())
                            .toList())
                    .contains(List.of(root, "api_key.create", job));
            while (books.heads().isEmpty())
                Thread.sleep(100);
            assertThat(client.rows(Map.of(), "heads")).isNotEmpty().allSatisfy(head -> assertThat(
                    books.get("/v1/heads/" + head.path("shard") + "?position=" + head.path("position")).path("hash"))
                    .isEqualTo(head.path("hash")));
        }
    }

    private static List<String> fedPayments(Driver client, Instant after) {
        List<JsonNode> records = new ArrayList<>();
        for (int partition = 0; partition < client.value("partitions").intValue(); partition++) {
            JsonNode page = client.value("feedAfter", partition, after);
            for (; !page.path("data").isEmpty(); page = client.value("feed", partition, page.path("next_cursor")))
                page.path("data").forEach(records::add);
        }
        return records.stream().filter(one -> one.path("type").asString().equals("payment")).map(one -> id(one))
                .toList();
    }

    @ParameterizedTest
    @EnumSource
    void aClientSaysRefusedOnlyOfARefusalThatTheLedgerHasRecorded(Language language) throws Exception {
        try (Driver client = client(language, Map.of());
                Driver reader = client(language, Map.of());
                Driver stranger = client(language, Map.of("api_key", "plk_" + "0".repeat(48)))) {
            assertThat(verdict(client.call("pay", key("paid"), order(1)))).isEqualTo("applied");
            assertThat(client.call("pay", key("paid"), order(1)).path("replayed").asBoolean()).isTrue();
            assertThat(verdict(client.call("pay", key("paid"), order(2)))).isEqualTo("unknown idempotency_key_reused");
            assertThat(verdict(client.call("pay", key("paid"), order(-1)))).isEqualTo("unknown invalid_request");
            assertThat(verdict(stranger.call("pay", key("paid"), order(1)))).isEqualTo("unknown unauthorized");
            var huge = new NewPayment(customer, merchant, 1, 0, "USD", Map.of("note", "x".repeat(200_000)));
            assertThat(verdict(client.call("pay", key("paid"), huge))).isIn("unknown too_large",
                    "unknown invalid_request");

            assertThat(verdict(client.call("pay", key("dear"), order(FUNDS)))).isEqualTo("refused insufficient_funds");
            assertThat(verdict(client.call("paymentByKey", key("dear")))).isEqualTo("refused insufficient_funds");
            assertThat(verdict(client.call("refund", key("astray"), new NewRefund("pay_" + "0".repeat(32), 1))))
                    .isEqualTo("refused payment_not_found");
            // Java's first calls are plain requests, and its later ones are on a stream.
            for (int i = 0; i < 100; i++)
                assertThat(verdict(reader.call("paymentByKey", key("astray")))).isEqualTo("refused payment_not_found");
            assertThat(verdict(client.call("createAccount", NewAccount.merchant(customer, "USD"))))
                    .isEqualTo("refused account_exists");
            assertThat(balance(merchant)).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPaysAndRepeatsAPaymentWithTheMostMetadata(Language language) throws Exception {
        try (Driver client = client(language, Map.of())) {
            for (String character : List.of("😀", "\u0001")) {
                var large = order(1).withMetadata(fullMetadata(character));
                JsonNode paid = client.value("pay", key(character.length()), large);
                assertThat(client.value("pay", key(character.length()), large)).isEqualTo(paid);
                assertThat(books.payment(id(paid)).orElseThrow().metadata()).isEqualTo(large.metadata());
            }
            assertThat(balance(merchant)).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientReadsSumsBeyond64BitsExactlyAndRoundsNoAmount(Language language) throws Exception {
        try (Driver client = client(language, Map.of())) {
            var largest = new NewTransfer("funding:USD", merchant, LARGEST_AMOUNT, "USD");
            for (var result : IntStream.range(0, 2_049).mapToObj(i -> client.start("transfer", key(i), largest))
                    .toList())
                assertThat(result.join().at("/value/amount").asLong()).isEqualTo(LARGEST_AMOUNT);
            var tooLarge = new NewTransfer("funding:USD", merchant, LARGEST_AMOUNT + 2, "USD");
            assertThat(verdict(client.call("transfer", key("more"), tooLarge))).isEqualTo("unknown invalid_request");
            var total = new BigInteger("18455751272964290559");
            JsonNode account = client.value("account", merchant);
            assertThat(List.of(sum(account, "balance"), sum(account, "available"))).containsOnly(total);
            assertThat(sum(client.value("accountAsOf", merchant, books.snapshot().asOf()), "balance")).isEqualTo(total);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aPaymentWhoseAnswersAreLostIsUnknownUntilARetryReplaysIt(Language language) throws Exception {
        try (Driver client = client(language, Map.of("urls", proxyEachNode()))) {
            proxies.forEach(proxy -> proxy.fromTarget().setBlocked(true));
            var patient = client.start("pay", key("lost"), order(5));
            while (books.paymentByKey(key("lost")).isEmpty())
                Thread.sleep(20);
            assertThat(verdict(client.start(BRIEFLY, "pay", key("lost"), order(5)).join()))
                    .isEqualTo("unknown timeout");
            assertThat(verdict(client.start(BRIEFLY, "paymentByKey", key("lost")).join())).isEqualTo("unknown timeout");
            proxies.forEach(proxy -> proxy.heal(true));
            assertThat(patient.join().path("replayed").asBoolean()).isTrue();
            assertThat(id(patient.join().path("value"))).isEqualTo(books.paymentByKey(key("lost")).orElseThrow().id());
            assertThat(balance(merchant)).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPaysOnceWhileItsConnectionsBreakAtRandomBytes(Language language) throws Exception {
        try (Driver client = client(language, Map.of("urls", proxyEachNode()))) {
            payWaves(client, 2);
            proxies.forEach(proxy -> proxy.setCutShare(0.1));
            payWaves(client, 5);
            assertEachPaidOnce();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPaysOnceWhenANodeIsKilledUnderItOrWasDeadBeforeIt(Language language) throws Exception {
        awaitNoProblems();
        try (Driver client = client(language, Map.of()); Driver latecomer = client(language, Map.of())) {
            payWaves(client, 2);
            IntStream.range(0, 5).mapToObj(_ -> startWave(client)).toList().getFirst().getFirst().join();
            cluster.nodes().kill(books.get("/v1/status").at("/shards/0/leader").intValue());
            payWaves(client, 2);
            payWaves(latecomer, 2);
            assertEachPaidOnce();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPaysOnceThroughWhicheverNodeIsNotSilent(Language language) throws Exception {
        try (Driver client = client(language, Map.of("urls", proxyEachNode()))) {
            payThroughEachProxyInTurn(client);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPaysOnceThroughWhicheverAddressOfANameIsNeitherClosedNorSilent(Language language) throws Exception {
        int port = LocalCluster.freePorts(1);
        List<String> addresses = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
        for (int node : cluster.nodes().nodes())
            proxies.add(new Proxy(new InetSocketAddress(addresses.get(node), port),
                    cluster.nodes().urls().get(node).getPort()));
        proxies.removeFirst().close();
        try (Driver client = client(language,
                Map.of("urls", List.of("http://localhost:" + port), "addresses", addresses))) {
            payThroughEachProxyInTurn(client);
            assertThat(verdict(client.call("pay", key("bad"), order(-1)))).isEqualTo("unknown invalid_request");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPaysOnceThroughAGatewayThatBuffersAndLosesEachFirstAnswer(Language language) throws Exception {
        try (var gateway = new LossyGateway(cluster.nodes().urls().getFirst(), LossyGateway.Resender.CLIENT);
                Driver client = client(language, Map.of("urls", List.of(gateway.url())))) {
            payWaves(client, 3);
            assertEachPaidOnce();
            assertThat(payments).allMatch(payment -> payment.join().path("replayed").asBoolean());
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientChecksTheAuthorityAndTheNameAtEachAddress(Language language, @TempDir Path secured) throws Exception {
        int port = LocalCluster.freePorts(3);
        assertThat(TestCluster.command("init", "--tls", "--dir", secured.toString(), "localhost:" + port).status())
                .isZero();
        proxies.add(new Proxy(new InetSocketAddress("127.0.0.2", port + 2), port));
        List<String> byName = List.of("https://localhost:" + (port + 2));
        List<String> addresses = List.of("127.0.0.1", "127.0.0.2");
        String authority = secured.resolve("ca.pem").toString();
        try (var node = TestCluster.start(secured)) {
            String apiKey = node.nodes().apiKey();
            try (Driver client = client(language,
                    Map.of("urls", byName, "addresses", addresses, "api_key", apiKey, "ca", authority));
                    Driver untrusting = client(language,
                            Map.of("urls", byName, "addresses", addresses, "api_key", apiKey));
                    Driver misnaming = client(language, Map.of("urls", List.of("https://127.0.0.2:" + (port + 2)),
                            "api_key", apiKey, "ca", authority))) {
                assertThat(id(client.value("createAccount", NewAccount.merchant("shop", "USD")))).isEqualTo("shop");
                for (Driver wary : List.of(untrusting, misnaming)) {
                    // A cold client may not finish a handshake in one call's time.
                    assertThat(Stream.generate(() -> verdict(wary.start(BRIEFLY, "account", "shop").join())).limit(30)
                            .filter(verdict -> !verdict.matches("unknown (timeout|unreachable)")).findFirst())
                            .contains("unknown tls_failed");
                }
            }
        }
    }
}
