package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;
import static org.payledger.server.api.TestNode.payment;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BadInputTest {
    private static final int FUZZ_ROUNDS = Integer.getInteger("fuzz.rounds", 10_000);
    private static final List<String> SPLICES = List.of("null", "-1", "0", "1e3", "9223372036854775807",
            "-9223372036854775808", "9007199254740991", "{}", "[]", "\"\"", "\\ud800", "\\u0000", "%", "%00", "%ff",
            "owed:", "fees:USD", "funding:USD", "disputes:USD", ":", ",", "\"", "{", "/", "&", "=", "é", "AAAA",
            "____");

    private TestNode node;

    @BeforeAll
    void start(@TempDir Path directory) {
        node = new TestNode(new MemoryLedger(3), directory).withAccounts();
    }

    @AfterAll
    void stop() {
        node.close();
    }

    private static void assertInvalid(Answer answer, String named) {
        assertThat(answer.status()).as(answer.body()).isEqualTo(400);
        assertThat(answer.text("detail")).contains(named);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'amount':100 | 'amount':100.0                      | amount
            'amount':100 | 'amount':1e2                        | amount
            'amount':100 | 'amount':'100'                      | amount
            'amount':100 | 'amount':0                          | amount
            'amount':100 | 'amount':-100                       | amount
            'amount':100 | 'amount':9007199254740992           | amount
            'amount':100 | 'amount':18446744073709551716       | amount
            'amount':100 | 'amount':null                       | amount
            'amount':100 | 'amount':[100]                      | amount
            'amount':100 | 'amount':100,'amount':100           | amount
            'amount':100 | 'amout':100                         | amout
            'amount':100 | 'amount':0100                       | JSON
            'fee':10     | 'fee':101                           | fee
            'fee':10,    | ``                                  | fee
            'USD'        | 'usd'                               | currency
            'USD'        | 'ZZZ'                               | currency
            'c'          | ''                                  | customer
            'c'          | 'c d'                               | customer
            'm'          | 'owed:m'                            | merchant
            'm'          | 7                                   | merchant
            'm'          | 'fees:ZZZ'                          | merchant
            }            | ,'metadata':{'a':1}}                | metadata.a
            }            | ,'metadata':{'a':'1','a':'1'}}      | metadata.a
            }            | ,'metadata':{'a':'\\ud800'}}        | metadata.a
            }            | ,'metadata':{'':'x'}}               | metadata
            }            | ,'metadata':[]}                     | metadata
            }            | }{}                                 | more after
            }            | ``                                  | JSON
            {            | [{                                  | object
            """)
    void aBadPaymentNamesItsField(String good, String bad, String named) {
        assertInvalid(node.keyed("/v1/payments", "k", payment(100).replace(good, bad)), named);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/accounts      | {'id':'fees:USD','kind':'customer','currency':'USD'}                 | id
            /v1/accounts      | {'id':'a','kind':'fees','currency':'USD'}                            | kind
            /v1/accounts      | {'id':'a','kind':'customer','currency':'USD','credit_limit':-1}      | credit_limit
            /v1/transfers     | {'from':'c','to':'c','amount':1,'currency':'USD'}                    | from and to
            /v1/transfers     | {'from':'owed:c','to':'m','amount':1,'currency':'USD'}               | from
            /v1/transfers     | {'from':'c','to':'disputes:USD','amount':1,'currency':'USD'}         | to
            /v1/transactions  | {'legs':[{'account':'c','amount':1,'currency':'USD'},{'account':1}]} | legs[1].account
            /v1/transactions  | {'legs':[]}                                                          | legs
            /v1/holds/x/void  | {'amount':1}                                                         | amount
            /v1/batch         | {'requests':{}}                                                      | requests
            /v1/api_keys      | {'name':'a','role':'root'}                                           | role
            /v1/notifications | {'id':'e','type':'payment.lost','payment_key':'k'}                   | type
            /v1/notifications | {'id':'e','type':'payment.failed'}                                   | payment
            /v1/notifications | {'id':'e','type':'payment.failed','payment':'p','payment_key':'k'}   | payment
            /v1/notifications | {'id':'e','type':'refund.failed','payment_key':'k','amount':1}       | refund
            /v1/notifications | {'id':'e','type':'dispute.won','payment_key':'k','dispute':'d'}      | amount
            /v1/notifications | {'type':'payment.failed','payment_key':'k'}                          | id
            """)
    void aBadBodyNamesItsField(String path, String body, String named) {
        assertInvalid(path.contains("notifications") ? node.signed(path, body) : node.keyed(path, "k", body), named);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/balances?as_of=2999-01-01T00:00:00Z         | as_of
            /v1/balances?as_of=%2B999999999-01-01T00:00:00Z | as_of
            /v1/balances?as_of=yesterday                    | as_of
            /v1/accounts/c?as_of=2999-01-01T00:00:00Z       | as_of
            /v1/accounts/c?asof=2020-01-01T00:00:00Z        | asof
            /v1/balances?limit=0                            | limit
            /v1/balances?limit=1001                         | limit
            /v1/balances?limit=1&limit=1                    | limit
            /v1/balances?cursor=nonsense                    | cursor
            /v1/accounts/c/entries?cursor=AAAA              | cursor
            /v1/feed/3                                      | partition
            /v1/payments                                    | key
            /v1/payments?key=%zz                            | query
            /v1/exceptions?status=all                       | status
            """)
    void aBadQueryNamesItsParameter(String target, String named) {
        assertInvalid(node.get(target), named);
    }

    @Test
    void badKeysNestingAndSizes() {
        assertInvalid(node.post("/v1/payments", payment(1)), "Idempotency-Key");
        for (String key : List.of("", "\"\"", "é", "a\tb", "k".repeat(256), "a\r\nIdempotency-Key: b")) {
            assertInvalid(node.pay(key, 1), "Idempotency-Key");
        }
        assertThat(node.pay("k".repeat(255), 1).status()).isEqualTo(201);
        assertInvalid(node.post("/v1/batch", "{'requests':" + "[".repeat(100_000)), "nested");
        assertThat(node.keyed("/v1/payments", "k", " ".repeat(270_000) + payment(1)).status()).isEqualTo(413);
        assertThat(node.post("/v1/batch", " ".repeat(5_000_000)).status()).isEqualTo(413);
    }

    /** Every shard is up, so any 5xx is a failure that the code did not foresee. */
    @Test
    void mutatedRequestsNeverFailTheServerOrUnbalanceTheLedger() {
        List<List<String>> seeds = seeds();
        Random random = new Random(1);
        try (Wire wire = new Wire(node.server().address())) {
            for (int round = 0; round < FUZZ_ROUNDS; round++) {
                List<String> seed = seeds.get(random.nextInt(seeds.size()));
                boolean post = seed.size() == 2;
                String target = post && random.nextInt(8) > 0
                        ? seed.getFirst()
                        : "/" + new String(mutate(seed.getFirst().substring(1), random), UTF_8).replaceAll("[^!-~]",
                                "");
                byte[] body = post ? mutate(json(seed.getLast()), random) : new byte[0];
                List<String> headers = new ArrayList<>(List.of(TestNode.signature(body)));
                headers.addAll(List.of(bearer(ROOT_KEY), "Idempotency-Key: f" + random.nextInt(FUZZ_ROUNDS)));
                Answer answer = wire
                        .send(Wire.request(post ? "POST" : "GET", target, body, headers.toArray(String[]::new))).read();
                assertThat(answer.status() >= 500 || answer.body().contains("\"status\":503"))
                        .as("%s %s gave %s", target, new String(body, UTF_8), answer).isFalse();
                assertThat(answer.json().isObject()).isTrue();
            }
        }
        assertThat(node.post("/v1/snapshots", "").json().required("totals")).allMatch(total -> total.asLong() == 0);
    }

    /** Valid requests: a target, and for a POST its body. */
    private List<List<String>> seeds() {
        String pay = node.pay("seed", 100).text("id");
        node.pay("second", 10);
        String transfer = "{'from':'funding:USD','to':'c','amount':100,'currency':'USD','metadata':{'a':'b'}}";
        String terms = "{'customer':'c','merchant':'m','amount':40,'currency':'USD','expires_in':600}";
        String moved = node.keyed("/v1/transfers", "moved", transfer).text("id");
        String hold = "/v1/holds/" + node.keyed("/v1/holds", "held", terms).text("id");
        String fact = "{'id':'e','type':'refund.succeeded','payment':'" + pay + "','refund':'r','amount':5}";
        node.signed("/v1/notifications", fact.replace(pay, "nothing"));
        node.signed("/v1/notifications", fact.replace(pay, "nothing else"));
        String exception = node.get("/v1/exceptions").json().at("/data/0/id").asString();
        String now = node.post("/v1/snapshots", "").text("as_of");
        List<List<String>> seeds = new ArrayList<>(List.of(List.of("/v1/payments", payment(10)),
                List.of("/v1/transfers", transfer), List.of("/v1/holds", terms),
                List.of("/v1/accounts", "{'id':'z','kind':'customer','currency':'EUR','opening_balance':5}"),
                List.of(hold + "/capture", "{'amount':30,'fee':3}"), List.of(hold + "/void", "{}"),
                List.of("/v1/refunds", "{'payment':'" + pay + "','amount':1,'refund':'x'}"),
                List.of("/v1/reversals", "{'transaction':'" + moved + "'}"),
                List.of("/v1/transactions", "{'legs':[{'account':'c','amount':-1,'currency':'USD'},"
                        + "{'account':'m','amount':1,'currency':'USD'}]}"),
                List.of("/v1/batch", "{'requests':[{'path':'/v1/payments','key':'{c}1','body':" + payment(10) + "}]}"),
                List.of("/v1/notifications", fact),
                List.of("/v1/notifications/batch", "{'notifications':[" + fact + "]}"),
                List.of("/v1/exceptions/" + exception + "/close", "{'note':'n'}"), List.of("/v1/payments/" + pay),
                List.of("/v1/transactions/" + moved), List.of("/v1/accounts/c?as_of=" + now),
                List.of("/v1/payments?key=seed"), List.of("/v1/feed/0?from=" + now)));
        for (String list : List.of("/v1/balances?as_of=" + now + "&", "/v1/accounts/c/entries?",
                "/v1/payments?merchant=m&", "/v1/feed/1?", "/v1/exceptions?")) {
            seeds.add(List.of(list + "limit=2&cursor=" + node.get(list + "limit=1").text("next_cursor")));
        }
        return seeds;
    }

    private static byte[] mutate(String text, Random random) {
        byte[] bytes = text.getBytes(UTF_8);
        int from = random.nextInt(bytes.length + 1);
        int to = Math.min(bytes.length, from + (random.nextBoolean() ? 1 : random.nextInt(6)));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(bytes, 0, from);
        switch (random.nextInt(4)) {
            case 0 -> out.write(random.nextInt(256));
            case 1 -> out.write(Character.forDigit(random.nextInt(36), 36));
            case 2 -> out.writeBytes(SPLICES.get(random.nextInt(SPLICES.size())).getBytes(UTF_8));
            default -> {
            }
        }
        out.write(bytes, to, bytes.length - to);
        return out.toByteArray();
    }
}
