package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;

/** The client has its own copy of the ledger's hashes. Only this module sees both. */
class TargetsTest {
    @ParameterizedTest
    @ValueSource(strings = {"order-1001", "6f1c2a9e-3b7d-4c55-9a01-5e8d7c6b4a32", "{alice}order-1", "{}x", "{open",
            "é"})
    void theClientFindsTheSlotThatTheLedgerDoes(String text) {
        assertThat(Targets.key(text)).isEqualTo(KeyHash.of(Hashes.sha256(), text).slot());
        assertThat(Targets.account(text)).isEqualTo(SlotMap.slotOf(text));
    }
}
