package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.shard.state.RuleVersion;

/** The runbook's step for a request that a forced quorum lost, and that is sent again after its key's day. */
final class LateResendTest extends ForcedLedger {
    @Test
    void aLostRequestThatIsResentLateIsRefusedAndPaysOnceUnderANewKey() {
        open(RuleVersion.LATEST);
        world.await(gateway.createAccount(bob));
        surviving = loser.entries();
        String first = name("first", text -> world.genesis.shardOf(KeyHash.of(Hashes.sha256(), text).slot()) == THIRD);
        Operation lost = new Operation.Payment(bob.id(), shop, 10, 0, USD, Metadata.NONE);
        applied(first, lost);
        loser.loseAllBut(surviving);
        world.pass(TimeUnit.HOURS.toMicros(25));
        mend();

        assertExpired(first, lost);
        applied("second", lost);
        assertExpired(first, lost);
        assertThat(balance(shop)).isEqualTo(10);
    }

    private void assertExpired(String name, Operation operation) {
        assertThat(world.await(gateway.submit(name, operation))).isInstanceOfSatisfying(Outcome.Refused.class,
                refused -> assertThat(refused.refusal().reason()).isEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED));
    }
}
