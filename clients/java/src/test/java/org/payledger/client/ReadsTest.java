package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.client.FakeNode.problem;
import static org.payledger.client.FakeNode.send;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.client.model.Balance;

class ReadsTest {
    private static LedgerClient client(FakeNode node) {
        return LedgerClient.builder(List.of(node.url()), "secret").build();
    }

    @Test
    void followsCursorsPastAnEmptyPageAndKeepsLargeBalancesExact() throws IOException {
        String row = "[{\"id\":\"a\",\"currency\":\"USD\",\"balance\":18446744073709551617}]";
        Iterator<String> pages = List.of(row + ",\"next_cursor\":\"a+b\"", "[],\"next_cursor\":\"c\"",
                row + ",\"next_cursor\":null").iterator();
        try (FakeNode node = new FakeNode(
                (asked, exchange) -> send(exchange, 200, "{\"data\":" + pages.next() + "}"))) {
            BigInteger large = new BigInteger("18446744073709551617");
            assertThat(client(node).balances(Instant.EPOCH, 0, 1).stream().map(Balance::balance)).containsExactly(large,
                    large);
            assertThat(node.asked.get(1).target())
                    .isEqualTo(
                            "/v1/balances?as_of=1970-01-01T00:00:00.000000Z&partition=0&partitions=1&limit=1000&cursor=a%2Bb");
        }
    }

    @Test
    void aLongListingOfBalancesGivesEachRowOfEachPartitionOnce() throws IOException {
        try (FakeNode node = new FakeNode((asked, exchange) -> send(exchange, 200, balancesFor(asked.target())))) {
            assertThat(client(node).balances(Instant.EPOCH).stream().map(Balance::id)).containsExactlyInAnyOrder(
                    "0-first", "0-last", "1-first", "1-last", "2-first", "2-last", "3-first", "3-last", "4-first",
                    "4-last",
                    "5-first", "5-last", "6-first", "6-last", "7-first", "7-last");
        }
    }

    @Test
    void aListingOfBalancesFailsIfTheLedgerLostTransactionsBetweenItsPartitions() throws IOException {
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            if (asked.target().endsWith("cursor=whole")) send(exchange, 400, problem(400, "invalid_request"));
            else
                send(exchange, 200, balancesFor(asked.target()));
        })) {
            assertThatThrownBy(() -> client(node).balances(Instant.EPOCH).stream().toList())
                    .isInstanceOf(LedgerException.class).hasMessageContaining("invalid_request");
        }
    }

    /** The whole listing and each partition have two pages of one row. */
    private static String balancesFor(String target) {
        String share = target.contains("partition=") ? target.replaceAll(".*&partition=(\\d+).*", "$1") : "whole";
        boolean last = target.contains("cursor=");
        return "{\"data\":[{\"id\":\"%s-%s\",\"currency\":\"USD\",\"balance\":1}],\"next_cursor\":%s}".formatted(share,
                last ? "last" : "first", last ? "null" : '"' + share + '"');
    }

    @Test
    void aPaymentKeepsEveryFieldOfTheApi() throws IOException {
        String payment = """
                {"id":"pay_1","status":"succeeded","customer":"c","merchant":"m","amount":900,"fee":0,"currency":"USD",
                "metadata":{},"created":"2027-01-04T00:00:00.000000Z","amount_refunded":300,"amount_disputed":0,"charge":"ch_1",
                "processor_account":"acct_1","amount_captured":800,"entries":[],
                "refunds":[{"id":"a","amount":100,"status":"succeeded","reported":false},
                {"id":"b","amount":200,"status":"succeeded","processor_id":"re_1","presumed":true}],
                "disputes":[{"id":"du_1","amount":500,"status":"lost","amount_reinstated":500}]}""";
        try (FakeNode node = new FakeNode((asked, exchange) -> send(exchange, 200, payment))) {
            String written = Json.MAPPER.writeValueAsString(client(node).payment("pay_1").orElseThrow());
            assertThat(Json.MAPPER.readTree(written)).isEqualTo(Json.MAPPER.readTree(payment));
        }
    }

    @Test
    void aPartialListNamesTheShardsThatItLacks() throws IOException {
        try (FakeNode node = new FakeNode((asked, exchange) -> send(exchange, 200,
                "{\"data\":[],\"next_cursor\":null,\"missing_shards\":[2,5]}"))) {
            List<Integer> missing = new ArrayList<>();
            assertThat(client(node).reachableExceptions(true, missing::add).stream()).isEmpty();
            assertThat(missing).containsExactly(2, 5);
            assertThat(node.asked.get(0).target()).startsWith("/v1/exceptions?status=open&partial=true&");
        }
    }

    @Test
    void idsAndKeysCannotChangeTheRequest() throws IOException {
        try (FakeNode node = new FakeNode(
                (asked, exchange) -> send(exchange, 404, problem(404, "payment_not_found")))) {
            assertThat(client(node).payment("../x?y")).isEmpty();
            assertThat(client(node).paymentByKey("{a} b&c=%s")).isEmpty();
            assertThat(node.asked).extracting(FakeNode.Asked::target).containsExactly("/v1/payments/..%2Fx%3Fy",
                    "/v1/payments?key=%7Ba%7D%20b%26c%3D%25s");
        }
    }

    @Test
    void aKeyThatWasRefusedIsNotMistakenForAnUnusedOne() throws IOException {
        try (FakeNode node = new FakeNode(
                (asked, exchange) -> send(exchange, 404, problem(404, "account_not_found")))) {
            assertThatThrownBy(() -> client(node).paymentByKey("k")).isInstanceOfSatisfying(LedgerException.class,
                    refusal -> assertThat(refusal.retryable()).isFalse());
        }
    }

    @Test
    void trustsTheGivenAuthorityAndNoOther() throws IOException {
        Path ca = Certificate.LOCALHOST.pem();
        try (FakeNode node = new FakeNode(Certificate.LOCALHOST.server(),
                (asked, exchange) -> send(exchange, 200, "{\"partitions\":3}"))) {
            assertThat(LedgerClient.builder(List.of(node.url()), "secret").trust(ca).build().partitions()).isEqualTo(3);
            assertThatThrownBy(client(node).withTimeout(Duration.ofSeconds(1))::partitions)
                    .isInstanceOf(LedgerException.class);
            assertThat(node.asked).hasSize(1);
        }
    }
}
