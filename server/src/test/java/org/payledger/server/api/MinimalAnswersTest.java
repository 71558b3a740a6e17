package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;
import static org.payledger.server.api.TestNode.payment;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;

class MinimalAnswersTest {
    private static final String MINIMAL = "Prefer: return=minimal";

    private TestNode node;
    private Wire wire;
    private int keys;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(new MemoryLedger(3), directory).withAccounts();
        wire = new Wire(node.server().address());
    }

    @AfterEach
    void stop() {
        wire.close();
        node.close();
    }

    private Answer send(String path, String key, String body, String preference) {
        return wire.call("POST", path, json(body), bearer(ROOT_KEY), "Idempotency-Key: " + key, preference);
    }

    /** Makes something with a short answer, asks again in each way, and returns its id. */
    private String make(String path, String body) {
        String key = "k" + keys++;
        Answer first = send(path, key, body, MINIMAL);
        String id = node.keyed(path, key, body).text("id");
        assertThat(first.status() + first.body()).isEqualTo(json("201{'id':'" + id + "'}"));
        assertThat(first.headers()).containsEntry("Preference-Applied", "return=minimal")
                .doesNotContainKey("Idempotent-Replayed");
        Answer again = send(path, key, body, MINIMAL);
        assertThat(again.body()).isEqualTo(first.body());
        assertThat(again.headers()).containsEntry("Idempotent-Replayed", "true");
        String batch = "{'requests':[{'path':'" + path + "','key':'" + key + "','body':" + body + "}]}";
        assertThat(send("/v1/batch", key, batch, MINIMAL).body())
                .isEqualTo(json("{'results':[{'status':201,'replayed':true,'body':{'id':'" + id + "'}}]}"));
        return id;
    }

    @Test
    void everyWriteAnswersWithTheIdOfItsWholeDocument() {
        String hold = "{'customer':'c','merchant':'m','amount':10,'currency':'USD'}";
        make("/v1/accounts", "{'id':'d','kind':'customer','currency':'USD'}");
        make("/v1/refunds", "{'payment':'" + make("/v1/payments", payment(100)) + "','amount':5}");
        make("/v1/reversals",
                "{'transaction':'" + make("/v1/transfers", "{'from':'c','to':'d','amount':1,'currency':'USD'}") + "'}");
        make("/v1/transactions", "{'legs':[{'account':'c','amount':-1,'currency':'USD'},"
                + "{'account':'d','amount':1,'currency':'USD'}]}");
        make("/v1/holds/" + make("/v1/holds", hold) + "/capture", "{'amount':10,'fee':1}");
        make("/v1/holds/" + make("/v1/holds", hold) + "/void", "{}");
    }

    @Test
    void aRefusalStaysWhole() {
        Answer refusal = send("/v1/payments", "k", payment(5000), MINIMAL);
        assertThat(refusal.body()).isEqualTo(node.pay("k", 5000).body());
        assertThat(refusal.headers()).doesNotContainKey("Preference-Applied");
    }

    @Test
    void readsThePreferenceAmongOthers() {
        for (String header : List.of("Prefer: wait=1, RETURN = \"minimal\"; a=b", "Prefer: wait=1\r\n" + MINIMAL)) {
            assertThat(send("/v1/payments", "k", payment(1), header).json().size()).as(header).isOne();
        }
        for (String header : List.of("Prefer: return=representation, return=minimal", MINIMAL + "ist", "Prefer: ,")) {
            assertThat(send("/v1/payments", "k", payment(1), header).text("customer")).as(header).isEqualTo("c");
        }
    }
}
