package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

/** What a key is bound to when its request names an id that does not parse, or spells one with escapes. */
@Timeout(30)
class ForeignIdsTest {
    private final MemoryLedger ledger = new MemoryLedger(3);
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(ledger, directory).withAccounts();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private Answer voidAlone(String key, String id) {
        return node.keyed("/v1/holds/" + id + "/void", key, "{}");
    }

    private JsonNode voidInABatch(String key, String id) {
        return node
                .post("/v1/batch", "{'requests':[{'path':'/v1/holds/" + id + "/void','key':'" + key + "','body':{}}]}")
                .json().at("/results/0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', value = {"/v1/refunds|{'payment':'ID','amount':1}",
            "/v1/reversals|{'transaction':'ID'}",
            "/v1/holds/ID/capture|{'amount':1,'fee':0}", "/v1/holds/ID/void|{}"})
    void twoIdsWithOneHashCodeAreTwoRequests(String path, String body) {
        assertThat(node.keyed(path.replace("ID", "Aa"), "k", body.replace("ID", "Aa")).status()).isEqualTo(404);
        assertThat(node.keyed(path.replace("ID", "BB"), "k", body.replace("ID", "BB")).text("code"))
                .isEqualTo("idempotency_key_reused");
        assertThat(node.keyed(path.replace("ID", "Aa"), "k", body.replace("ID", "Aa")).headers())
                .containsKey("Idempotent-Replayed");
    }

    @Test
    void anIdThatWasNeverIssuedIsNotTakenForALostOneAtVersion4() {
        ledger.announce(4);
        assertThat(voidAlone("k", "a%2520b").status()).isEqualTo(404);
        assertThat(voidInABatch("k", "a%20b").path("status").asInt()).isEqualTo(404);
        assertThat(voidAlone("k", "other").text("code")).isEqualTo("idempotency_key_reused");
    }

    @Test
    void aKeyReplaysWhicheverVersionItsNodeHadHeardOf() {
        ledger.announce(4);
        voidAlone("old", "Aa");
        ledger.announce(5);
        voidAlone("new", "Aa");
        assertThat(voidAlone("old", "Aa").headers()).containsKey("Idempotent-Replayed");
        ledger.announce(4);
        assertThat(voidAlone("new", "Aa").headers()).containsKey("Idempotent-Replayed");
    }

    @Test
    void aPathMeansTheSameAloneAndInABatch() {
        String hold = node.keyed("/v1/holds", "h", "{'customer':'c','merchant':'m','amount':1,'currency':'USD'}")
                .text("id");
        for (String spelt : new String[]{hold.replace("_", "%5F"), hold + "%20"}) {
            Answer alone = voidAlone(spelt, spelt);
            assertThat(voidInABatch(spelt, spelt).path("body")).isEqualTo(alone.json());
        }
        assertThat(voidInABatch("k", "%zz").path("status").asInt()).isEqualTo(400);
    }

    @Test
    void aKeyThatABatchOnceBoundToAnUndecodedPathReplays() {
        ledger.announce(4);
        assertThat(voidAlone("k", "a%2520b").status()).isEqualTo(404);
        ledger.announce(5);
        assertThat(voidInABatch("k", "a%20b").path("replayed").asBoolean()).isTrue();
    }

    @Test
    void aKeyThatABatchOnceBoundToAMalformedEscapeReplays() {
        ledger.announce(4);
        voidAlone("k", "%25zz");
        assertThat(voidInABatch("k", "%zz").path("status").asInt()).isEqualTo(404);
    }
}
