package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.TransactionId;
import org.payledger.net.NettyLoops;
import org.payledger.server.http.Wire.Answer;
import org.payledger.server.routing.BackgroundGateway;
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

    private void voidAsVersion4Did(String key, String id) {
        var operation = new Operation.Release(new TransactionId(0, TransactionId.UNREACHED_POSITION, id.hashCode()));
        try (var loops = new NettyLoops(1, Duration.ZERO)) {
            EventLoop loop = loops.forCallers().next();
            new BackgroundGateway(ledger.gateway(loop), loop).call(gateway -> gateway.submit(key, operation)).join();
        }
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
    void aKeyThatVersion4BoundToAHashCodeReplays() {
        voidAsVersion4Did("k", "Aa");
        assertThat(voidAlone("k", "Aa").headers()).containsKey("Idempotent-Replayed");
        assertThat(voidAlone("k", "other").text("code")).isEqualTo("idempotency_key_reused");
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
        voidAsVersion4Did("k", "a%20b");
        assertThat(voidInABatch("k", "a%20b").path("replayed").asBoolean()).isTrue();
    }

    @Test
    void aKeyThatABatchOnceBoundToAMalformedEscapeReplays() {
        voidAsVersion4Did("k", "%zz");
        assertThat(voidInABatch("k", "%zz").path("status").asInt()).isEqualTo(404);
    }
}
