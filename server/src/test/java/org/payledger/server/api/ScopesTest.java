package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Json;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;

/** What each scope adds to each role, on every write and by every way of sending it. */
class ScopesTest {
    private static final String ALL = "accounts payouts top_ups debts risk exceptions";

    /** @param allowedTo the role {@code payments} and the scopes, any of which is enough */
    private record Write(String path, String body, String allowedTo) {}

    private final MemoryLedger ledger = new MemoryLedger(2);
    private TestNode node;
    private int serial;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(ledger, directory).withAccounts();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private static Write account(String fields, String allowedTo) {
        return new Write("/v1/accounts", "{'id':'SERIAL','currency':'USD'," + fields + "}", allowedTo);
    }

    private static Write transfer(String from, String to, String flag, String allowedTo) {
        return new Write("/v1/transfers", "{'from':'" + from + "','to':'" + to + "','amount':1,'currency':'USD'"
                + (flag.isEmpty() ? "" : ",'" + flag + "':true") + "}", allowedTo);
    }

    private List<Write> writes() {
        String payment = node.pay("paid", 500).text("id");
        String holdBody = "{'customer':'c','merchant':'m','amount':1,'currency':'USD'}";
        String hold = "/v1/holds/" + node.keyed("/v1/holds", "held", holdBody).text("id");
        String moved = node.keyed("/v1/transfers", "moved", transfer("c", "m", "", "").body).text("id");
        String refund = "{'payment':'" + payment + "','amount':1";
        return List.of(account("'kind':'customer'", "payments accounts"), account("'kind':'merchant'", "accounts"),
                account("'kind':'internal'", "accounts"), account("'kind':'customer','opening_balance':1", ""),
                account("'kind':'merchant','credit_limit':1", ""),
                account("'kind':'internal','allow_negative':true", ""),
                transfer("m", "funding:USD", "up_to", "payouts"), transfer("m", "funding:USD", "", ""),
                transfer("m", "c", "up_to", ""), transfer("m", "processor:p:USD", "up_to", ""),
                transfer("fees:USD", "funding:USD", "up_to", ""),
                transfer("funding:USD", "c", "", "top_ups"), transfer("processor:p:USD", "c", "", ""),
                transfer("c", "m", "", ""), transfer("m", "fees:USD", "allow_owed", "debts"),
                transfer("m", "fees:USD", "", ""), transfer("processor:p:USD", "fees:USD", "allow_owed", ""),
                new Write("/v1/refunds", refund + "}", "payments"),
                new Write("/v1/refunds", refund + ",'allow_owed':true}", "debts"),
                new Write("/v1/accounts/c/updates", "{'status':'active'}", "risk"),
                new Write("/v1/accounts/m/updates", "{'terms':{}}", "risk"),
                new Write("/v1/payments", TestNode.payment(1), "payments"),
                new Write("/v1/holds", holdBody, "payments"),
                new Write(hold + "/capture", "{'amount':1,'fee':0}", "payments"),
                new Write(hold + "/void", "{}", "payments"),
                new Write("/v1/reversals", "{'transaction':'" + moved + "'}", ""),
                new Write("/v1/reversals", "{'transaction':'" + moved + "','allow_owed':true}", ""),
                new Write("/v1/transactions", "{'legs':[{'account':'funding:USD','amount':-1,'currency':'USD'},"
                        + "{'account':'c','amount':1,'currency':'USD'}]}", ""));
    }

    private Answer create(String role, String scopes) {
        return node.post("/v1/api_keys", "{'name':'job','role':'" + role + "','scopes':" + scopes + "}");
    }

    private int send(String way, String secret, String key, Write write) throws IOException {
        String body = write.body.replace("SERIAL", key);
        String item = "'path':'" + write.path + "','key':'" + key + "','body':" + body;
        if (way.equals("alone"))
            return node.call("POST", write.path, body, bearer(secret), "Idempotency-Key: " + key).status();
        if (way.equals("batched")) {
            Answer batch = node.call("POST", "/v1/batch", "{'requests':[{" + item + "}]}", bearer(secret));
            return batch.status() == 200 ? batch.json().requiredAt("/results/0/status").asInt() : batch.status();
        }
        try (Wire wire = new Wire(node.server().address())) {
            String line = json("{'id':1," + item + "}\n");
            wire.send("POST /v1/stream HTTP/1.0\r\n" + bearer(secret) + "\r\nContent-Length: " + line.length()
                    + "\r\n\r\n" + line).readHead();
            return Json.mapper().readTree(wire.readToEnd()).required("status").asInt();
        }
    }

    @ParameterizedTest
    @CsvSource({"read-only, alone", "read-only, batched", "read-only, streamed", "payments, alone", "payments, batched",
            "payments, streamed"})
    void aScopeAllowsItsOwnWritesAndARefusalRecordsNothing(String role, String way) throws IOException {
        List<Write> writes = writes();
        for (String scopes : Stream.concat(Stream.of("", ALL), Stream.of(ALL.split(" "))).toList()) {
            String secret = create(role, scopes.isEmpty() ? "[]" : "['" + scopes.replace(" ", "','") + "']")
                    .text("secret");
            List<String> held = List.of((role + " " + scopes).split(" "));
            for (Write write : writes) {
                String key = "k" + serial++;
                int status = send(way, secret, key, write);
                if (Stream.of(write.allowedTo.split(" ")).anyMatch(held::contains)) {
                    // The hold ends only once.
                    assertThat(status).as("%s by %s", write, held).isIn(201, write.path.contains("hold_") ? 422 : 201);
                } else {
                    assertThat(status).as("%s by %s", write, held).isEqualTo(403);
                    assertThat(node.get("/v1/keys?key=" + key).status()).isEqualTo(404);
                    assertThat(node.get("/v1/accounts/" + key).status()).isEqualTo(404);
                }
            }
            assertThat(node.call("POST", "/v1/exceptions/0/close", "{'note':'seen'}", bearer(secret)).status())
                    .isEqualTo(held.contains("exceptions") ? 404 : 403);
            assertThat(node.call("GET", "/v1/api_keys", "", bearer(secret)).status()).isEqualTo(403);
        }
    }

    @Test
    void aReplayNeedsTheScopeToo() throws IOException {
        Write topUp = transfer("funding:USD", "c", "", "top_ups");
        assertThat(send("alone", TestNode.ROOT_KEY, "once", topUp)).isEqualTo(201);
        List<Integer> statuses = new ArrayList<>();
        for (String scope : List.of("payouts", "top_ups"))
            statuses.add(send("alone", create("read-only", "['" + scope + "']").text("secret"), "once", topUp));
        assertThat(statuses).containsExactly(403, 201);
        assertThat(node.balance("c")).isEqualTo(1001);
    }

    @Test
    void scopesMustBeKnownAndOnALesserRoleAndNeverChange() {
        for (String scopes : List.of("['everything']", "['RISK']", "[1]", "[['risk']]", "'risk'"))
            assertThat(create("payments", scopes).status()).as(scopes).isEqualTo(400);
        for (String role : List.of("read-write", "admin"))
            assertThat(create(role, "['risk']").status()).as(role).isEqualTo(400);
        String request = "{'name':'job','role':'payments','secret':'" + Secrets.newApiKey() + "','scopes':";
        Answer first = node.post("/v1/api_keys", request + "['risk','debts','risk']}");
        assertThat(first.json().required("scopes").toString()).isEqualTo(json("['debts','risk']"));
        assertThat(node.post("/v1/api_keys", request + "['debts','risk']}").json()).isEqualTo(first.json());
        assertThat(node.post("/v1/api_keys", request + "['debts']}").text("code")).isEqualTo("api_key_exists");
        assertThat(node.get("/v1/api_keys").json().findValues("scopes"))
                .containsExactly(first.json().required("scopes"));
    }

    @Test
    void scopesAwaitAFinalizedUpgrade() {
        ledger.announce(7);
        assertThat(create("payments", "['risk']").status()).isEqualTo(503);
        assertThat(create("payments", "[]").status()).isEqualTo(201);
    }
}
