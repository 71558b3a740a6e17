package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Wire;

/** A request is understood whole, or refused. */
class WholeRequestsTest {
    private static final String PAYMENT = TestNode.payment(5);

    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(new MemoryLedger(1), directory).withAccounts();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private String answerTo(String method, String target, String body) {
        try (Wire wire = new Wire(node.server().address())) {
            return wire.call(method, target, json(body), bearer(ROOT_KEY), "Idempotency-Key: dry").body();
        }
    }

    @Test
    void everyRouteThatNeedsAKeyRefusesAnUnknownParameter() {
        assertThat(node.routes.all()).filteredOn(route -> route.permission() != Permission.PUBLIC)
                .hasSizeGreaterThan(30)
                .allSatisfy(route -> assertThat(answerTo(route.method().name(),
                        route.path().replaceFirst("\\{.*}", "0") + "?dry_run=true", PAYMENT)).as("%s", route)
                        .contains("unknown query parameter 'dry_run'"));
        assertThat(
                answerTo("POST", "/v1/stream", "{'id':1,'path':'/v1/payments?x=1','key':'dry','body':" + PAYMENT + "}"))
                .contains("unknown query parameter 'x'");
        assertThat(node.get("/v1/keys?key=dry").status()).isEqualTo(404);
    }

    @Test
    void aWebhooksUrlMayHaveAnyQuery() {
        assertThat(node.signed("/v1/notifications?version=2", "{'id':'e','type':'payment.succeeded','payment':'"
                + node.pay("k", 5).text("id") + "'}").status()).isEqualTo(200);
    }

    @Test
    void aRequestThatTakesNoFieldsRefusesAny() {
        String key = "/v1/api_keys/" + node.post("/v1/api_keys", "{'name':'kept','role':'payments'}").text("id");
        assertThat(answerTo("DELETE", key, "{'dry_run':true}")).contains("dry_run");
        assertThat(answerTo("POST", key + "/enable", "{'dry_run':true}")).contains("dry_run");
        assertThat(node.get("/v1/api_keys").body()).contains("kept");
    }

    @Test
    void anExceptionsNoteMayNotBeBlank() {
        assertThat(answerTo("POST", "/v1/exceptions/any/close", "{'note':'  '}")).contains("must not be blank");
    }

    @Test
    void anEmptyParameterIsRefusedUnlessItIsTheFirstPagesCursor() {
        for (String target : List.of("/v1/accounts/c?as_of=", "/v1/balances?as_of", "/v1/accounts/c/entries?to="))
            assertThat(node.get(target).body()).as(target).contains("is empty");
        assertThat(node.get("/v1/balances?cursor=").status()).isEqualTo(200);
    }
}
