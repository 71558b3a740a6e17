package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * A deposed leader reserves a key and pays a deposit in one entry. The others never hear of that, and bind the key to a payment,
 * which another shard executes. No slot ever moves.
 */
final class OtherBodyTailTest extends ForcedLedger {
    /** How the shard that made the payment answers the force request. */
    enum Payer {
        THROUGH_ITS_LEADER, THROUGH_A_COPY, THROUGH_A_COPY_WITH_THE_PAYMENT_IN_ITS_TAIL
    }

    @ParameterizedTest
    @EnumSource
    void aKeyPaysOnlyItsAcknowledgedBodyOnceTheDeposedLeaderIsForced(Payer answers) {
        open(RuleVersion.LATEST);
        applied(key("earlier"), payment);
        int known = loser.entries();
        TransactionId acknowledged = applied(key("first"), deposit);
        surviving = loser.entries();
        applied(key, deposit);
        SimulatedShard.Copy deposed = loser.copy(loser.entries());
        loser.goBackTo(surviving);
        int beforeThePayment = world.shards.get(SURVIVOR).entries();
        TransactionId paid = applied(key, payment);

        deposed.takeOver();
        assertThat(world.requestForce(switch (answers) {
            case THROUGH_ITS_LEADER -> Map.of(LOSER, known);
            case THROUGH_A_COPY -> Map.of(LOSER, known, SURVIVOR, world.shards.get(SURVIVOR).entries());
            case THROUGH_A_COPY_WITH_THE_PAYMENT_IN_ITS_TAIL -> Map.of(LOSER, known, SURVIVOR, beforeThePayment);
        })).isEmpty();
        mend();
        mend();

        assertThat(balance(shop)).isEqualTo(100 + 5 + 100);
        assertThat(applied(key("first"), deposit)).isEqualTo(acknowledged);
        assertThat(applied(key, payment)).isEqualTo(paid);
        assertThat(world.await(gateway.submit(key, deposit))).isInstanceOfSatisfying(Outcome.Refused.class,
                refused -> assertThat(refused.refusal().reason()).isEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_REUSED));
    }
}
