package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import tools.jackson.databind.JsonNode;

/** Each client has its own copy of the ledger's hashes and errors. Only this module sees the ledger's too. */
class VectorsTest {
    private static final JsonNode VECTORS = Json.MAPPER.readTree(Path.of("../clients/contract/vectors.json"));

    @Test
    void theLedgerAndTheJavaClientFindThePublishedSlots() {
        for (JsonNode row : VECTORS.required("accounts")) {
            String account = row.required("account").asString();
            assertThat(row.required("slot").intValue()).as(account).isEqualTo(SlotMap.slotOf(account))
                    .isEqualTo(Targets.account(account));
        }
        for (JsonNode row : VECTORS.required("keys")) {
            String key = row.required("key").asString();
            assertThat(row.required("slot").intValue()).as(key).isEqualTo(KeyHash.of(Hashes.sha256(), key).slot())
                    .isEqualTo(Targets.key(key));
        }
        for (JsonNode row : VECTORS.required("ids")) {
            assertThat(Targets.id(row.required("id").asString())).as("%s", row)
                    .isEqualTo(row.path("shard").isNull() ? Targets.ANY : Targets.shard(row.path("shard").intValue()));
        }
    }

    @Test
    void theJavaClientLearnsThePublishedGateways() {
        Gateways known = Gateways.NONE;
        for (JsonNode row : VECTORS.required("gateways")) {
            known = known.after(URI.create(row.required("from").asString()), row.required("given").booleanValue(),
                    row.required("routes"));
            for (JsonNode call : row.required("calls")) {
                int place = known.of(call.has("key")
                        ? Targets.key(call.required("key").asString())
                        : Targets.id(call.required("id").asString()));
                assertThat(place == Gateways.NO_GATEWAY ? null : known.urls().get(place).toString())
                        .as(row.required("rule").asString()).isEqualTo(call.required("to").stringValue(null));
            }
        }
    }

    @Test
    void theJavaClientGivesErrorsThePublishedMeanings() {
        for (JsonNode row : VECTORS.required("errors")) {
            var reply = new Reply(URI.create("http://localhost"), row.required("status").intValue(),
                    row.deepCopy().asObject().put("retryable", false), false, false, false);
            assertThat(reply.recorded() ? "refused" : reply.rejected() ? "rejected" : "retry").as("%s", row)
                    .isEqualTo(row.required("means").asString());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"order-1001", "6f1c2a9e-3b7d-4c55-9a01-5e8d7c6b4a32", "{alice}order-1", "{}x", "{open",
            "é"})
    void theClientFindsTheSlotThatTheLedgerDoes(String text) {
        assertThat(Targets.key(text)).isEqualTo(KeyHash.of(Hashes.sha256(), text).slot());
        assertThat(Targets.account(text)).isEqualTo(SlotMap.slotOf(text));
    }
}
