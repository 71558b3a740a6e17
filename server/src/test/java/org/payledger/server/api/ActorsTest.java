package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

/** Who did what: the actors of transactions, the administrative log and the chains' heads, through HTTP. */
class ActorsTest {
    private static final int SHARDS = 3;
    private static final String ROOT = ApiKey.idOf(Secrets.hash(ROOT_KEY));
    private static final String HOLD = "{'customer':'c','merchant':'m','amount':5,'currency':'USD','expires_in':60}";

    private final MemoryLedger ledger = new MemoryLedger(SHARDS);
    private Path directory;
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path scratch) {
        directory = scratch;
        node = new TestNode(ledger, directory);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private Answer newKey() {
        return node.post("/v1/api_keys", "{'name':'job','role':'read-write'}");
    }

    private Answer send(Answer by, String path, String key, String body) {
        return node.call("POST", path, body, bearer(by.text("secret")), "Idempotency-Key: " + key);
    }

    private List<JsonNode> feed(String query) {
        return IntStream.range(0, SHARDS).boxed()
                .flatMap(shard -> node.get("/v1/feed/" + shard + query).json().required("data").valueStream()).toList();
    }

    private static String typeAndActor(JsonNode row) {
        return row.required("type").asString() + " " + row.path("actor").asString("nobody");
    }

    /** Reads it one entry to a page. */
    private List<JsonNode> log(String query) {
        List<JsonNode> entries = new ArrayList<>();
        for (String cursor = ""; cursor != null;) {
            JsonNode page = node.get("/v1/admin_log?limit=1&cursor=" + cursor + query).json();
            page.required("data").forEach(entries::add);
            cursor = page.required("next_cursor").stringValue(null);
        }
        return entries;
    }

    private static String describe(JsonNode entry) {
        return String.join(" ", entry.required("actor").asString(), entry.required("action").asString(),
                entry.required("subject").asString());
    }

    @Test
    void whatAKeyAskedForNamesItAndWhatCameAlongDoesNot() {
        node.withAccounts();
        Answer job = newKey();
        node.signed("/v1/notifications", "{'id':'e','type':'payment.succeeded','payment_key':'p'}");
        List<Answer> answers = new ArrayList<>(List.of(send(job, "/v1/payments", "p", TestNode.payment(100))));
        answers.add(send(job, "/v1/payments", "card",
                "{'processor':'p','merchant':'m','amount':9,'fee':1,'currency':'USD'}"));
        answers.add(send(job, "/v1/refunds", "r", "{'payment':'" + answers.getFirst().text("id") + "','amount':1}"));
        answers.add(send(job, "/v1/transfers", "owed",
                "{'from':'m','to':'fees:USD','amount':500,'currency':'USD','allow_owed':true}"));
        answers.add(send(job, "/v1/transactions", "legs", "{'legs':[{'account':'c','amount':-7,'currency':'USD'},"
                + "{'account':'funding:USD','amount':7,'currency':'USD'}]}"));
        answers.add(send(job, "/v1/reversals", "back", "{'transaction':'" + answers.getLast().text("id") + "'}"));
        answers.add(send(job, "/v1/holds/" + send(job, "/v1/holds", "h1", HOLD).text("id") + "/void", "v", ""));
        answers.add(send(job, "/v1/holds/" + send(job, "/v1/holds", "h2", HOLD).text("id") + "/capture", "c",
                "{'amount':5,'fee':0}"));
        answers.add(send(job, "/v1/holds", "h3", HOLD));
        ledger.skip(Duration.ofMinutes(2));
        // This needs the expired hold's money.
        answers.add(send(job, "/v1/payments", "all", TestNode.payment(node.balance("c"))));
        answers.add(send(job, "/v1/accounts/c/updates", "u", "{'status':'debits_blocked'}"));

        assertThat(answers).allMatch(answer -> answer.status() == 201 && !answer.body().contains("actor"));
        assertThat(node.get("/v1/keys?key=legs").body()).doesNotContain("actor");
        String id = job.text("id");
        assertThat(feed("").stream().map(ActorsTest::typeAndActor).distinct()).containsExactlyInAnyOrder(
                "account " + ROOT, "opening " + ROOT, "payment " + id, "refund " + id, "transfer " + id,
                "transaction " + id, "reversal " + id, "hold " + id, "hold_end " + id, "account_update " + id,
                "notification nobody", "shortfall nobody", "repayment nobody", "hold_end nobody");
    }

    @Test
    void anotherKeysRetryIsAReplayAndTheFirstStaysTheActor() {
        node.withAccounts();
        Answer job = newKey();
        // Some of these run in one step, and some in two.
        for (int i = 0; i < 12; i++) {
            Answer first = send(job, "/v1/payments", "k" + i, TestNode.payment(10));
            Answer again = node.pay("k" + i, 10);
            assertThat(again.body()).isEqualTo(first.body());
            assertThat(again.headers()).containsEntry("Idempotent-Replayed", "true");
            node.signed("/v1/notifications",
                    "{'id':'e','type':'payment.succeeded','payment':'" + first.text("id") + "'}");
            assertThat(node.get("/v1/transactions/" + first.text("id")).text("actor")).isEqualTo(job.text("id"));
            assertThat(node.get("/v1/payments/" + first.text("id") + "/timeline").json().required("data").valueStream()
                    .map(ActorsTest::typeAndActor)).containsExactly("payment " + job.text("id"), "notification nobody");
        }
    }

    @Test
    void eachChangeIsLoggedOnceHoweverOftenItIsSent() {
        node.withAccounts();
        String request = "{'name':'job','role':'read-write','secret':'" + Secrets.newApiKey() + "'}";
        node.signed("/v1/notifications", "{'id':'e','type':'payment.succeeded','payment':'pay_unknown'}");
        String exception = node.get("/v1/exceptions").json().requiredAt("/data/0/id").asString();
        node.post("/v1/api_keys", request);
        Answer job = node.post("/v1/api_keys", request);
        String id = job.text("id");
        for (int attempt = 0; attempt < 2; attempt++) {
            send(job, "/v1/accounts/m/updates", "block", "{'status':'debits_blocked'}");
            send(job, "/v1/exceptions/" + exception + "/close", "none", "{'note':'seen'}");
            send(job, "/v1/accounts/m/updates", "unblock", "{'status':'active'}");
            send(job, "/v1/accounts/m/updates", "terms", "{'terms':{'delay_days':2}}");
            send(job, "/v1/accounts/nobody/updates", "refused", "{'status':'active'}");
        }
        node.post("/v1/api_keys/" + id + "/enable", "");
        for (int attempt = 0; attempt < 2; attempt++)
            node.call("DELETE", "/v1/api_keys/" + id, "", bearer(ROOT_KEY));

        List<JsonNode> log = log("");
        assertThat(log).map(ActorsTest::describe).containsExactly(ROOT + " api_key.create " + id,
                id + " account.block m",
                id + " exception.close " + exception, id + " account.unblock m", id + " account.terms m",
                ROOT + " api_key.revoke " + id);
        assertThat(log("&from=" + log.get(1).required("time").asString())).isEqualTo(log.subList(2, 6));
        assertThat(log("&from=2999-01-01T00:00:00Z")).isEmpty();
        assertThat(feed("?administration=true")).filteredOn(row -> row.has("action")).map(ActorsTest::describe)
                .containsExactlyInAnyOrder(describe(log.get(0)), describe(log.get(2)), describe(log.get(5)));
        ledger.down().add(2);
        assertThat(node.get("/v1/admin_log").status()).isEqualTo(503);
    }

    @Test
    void theLogsTimesStayInOrderThoughTheClocksWereAYearFast() {
        Duration year = Duration.ofDays(365);
        node.withAccounts();
        String before = newKey().text("id");
        ledger.stopFor(year);
        String during = newKey().text("id");
        ledger.stopFor(year.negated());
        String after = newKey().text("id");

        List<JsonNode> log = log("");
        assertThat(log).map(entry -> entry.required("subject").asString()).containsExactly(before, during, after);
        assertThat(log).map(entry -> instant(entry, "time")).isSorted();
        assertThat(log).map(entry -> entry.has("clock")).containsExactly(false, true, false);
        assertThat(instant(log.get(1), "clock")).isAfter(instant(log.get(2), "time").plus(year.minusDays(1)));
        assertThat(log("&from=" + log.get(1).required("time").asString())).containsExactly(log.get(2));
    }

    private static Instant instant(JsonNode entry, String field) {
        return Instant.parse(entry.required(field).asString());
    }

    @Test
    void aFeedsReaderSeesNoActsUnlessItIsAnAdminAndAsks() {
        String reader = node.post("/v1/api_keys", "{'name':'warehouse','role':'read-only'}").text("secret");
        assertThat(feed("")).isEmpty();
        assertThat(node.call("GET", "/v1/feed/0?administration=true", "", bearer(reader)).status()).isEqualTo(403);
        String act = "/v1/transactions/" + feed("?administration=true").getFirst().required("id").asString();
        assertThat(node.get(act).status()).isEqualTo(200);
        assertThat(node.call("GET", act, "", bearer(reader)).status()).isEqualTo(404);
        assertThat(node.get("/v1/feed/0?administration=yes").status()).isEqualTo(400);
    }

    @Test
    void aHeadIsFoundAgainByItsPlace() {
        assertThat(node.get("/v1/heads").json().required("data")).isEmpty();
        node.withAccounts();
        ledger.skip(Duration.ofSeconds(2));
        node.pay("k", 1);
        JsonNode head = node.get("/v1/heads").json().requiredAt("/data/0");
        ledger.skip(Duration.ofSeconds(2));
        node.pay("k", 1);
        String place = "/v1/heads/" + head.required("shard") + "?position=";
        assertThat(node.get(place + head.required("position")).json().toString())
                .isEqualTo(head.asObject().put("archived", false).toString());
        for (String missing : List.of(place + 1, place + 999, "/v1/heads/7?position=1"))
            assertThat(node.get(missing).text("code")).as(missing).isEqualTo("head_not_found");
        for (String position : List.of("0", "-1", "x", "99999999999999999999"))
            assertThat(node.get(place + position).status()).as(position).isEqualTo(400);
    }

    @Test
    void nothingIsRecordedOrServedUntilTheUpgradeIsFinalized() {
        node.close();
        var old = new MemoryLedger(SHARDS);
        old.follow(RuleVersion.V0_7);
        old.announce(7);
        node = new TestNode(old, directory).withAccounts();
        Answer job = newKey();
        String before = send(job, "/v1/payments", "before", TestNode.payment(1)).text("id");
        send(job, "/v1/accounts/m/updates", "block", "{'status':'debits_blocked'}");
        for (String path : List.of("/v1/admin_log", "/v1/heads", "/v1/feed/0?administration=true"))
            assertThat(node.get(path).status()).as(path).isEqualTo(503);

        old.follow(RuleVersion.V0_8);
        old.announce(8);
        assertThat(send(job, "/v1/payments", "before", TestNode.payment(1)).text("id")).isEqualTo(before);
        send(job, "/v1/payments", "after", TestNode.payment(1));
        assertThat(feed("?administration=true")).filteredOn(row -> row.has("actor")).map(ActorsTest::typeAndActor)
                .containsExactly("payment " + job.text("id"));
        assertThat(log("")).isEmpty();
    }
}
