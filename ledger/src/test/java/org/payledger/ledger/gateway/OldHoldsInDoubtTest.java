package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.shard.state.RuleVersion;

/** A hold from before version 5 is past its expiry time, since the ledger was stopped for the upgrade. */
final class OldHoldsInDoubtTest extends LedgerScript {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldHoldInDoubtRefusesNoDebitForGoodOnceTheUpgradeIsFinalized(boolean sweptSince) {
        world.follow(RuleVersion.V0_4);
        String ann = customer(0, 1000);
        String shop = merchant(0);
        applied(new Operation.Hold(ann, shop, 100, USD, 600, Metadata.NONE));
        applied(new Operation.Hold(ann, shop, 100, USD, 30 * 86_400, Metadata.NONE));
        world.pass(DAY);
        world.restart(0);
        sweepAfter(0);
        world.follow(RuleVersion.V0_5);
        if (sweptSince) sweepAfter(0);

        assertThatThrownBy(() -> submit(payment(ann, shop, 900, 0))).hasMessageContaining("the time is in doubt");
        assertThat(reason(submit(payment(ann, shop, 901, 0)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }
}
