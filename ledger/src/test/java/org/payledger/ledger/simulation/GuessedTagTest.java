package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.payledger.ledger.gateway.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.RuleVersion;

/** Refunds, voids and reversals do not bear their key's prefix, so the walk over a forced shard's results must guess its tag. */
final class GuessedTagTest extends ForcedLedger {
    @Test
    void aRefundThatARivalMadeAgainIsReplayed() {
        assertRefundedOnce(false);
    }

    @Test
    @ExpectedToFail(value = "a guessed claim makes its key look tagged", withExceptions = AssertionError.class)
    void alsoIfItIsNotKnownToHaveBeenCommitted() {
        assertRefundedOnce(true);
    }

    private void assertRefundedOnce(boolean isInTheTail) {
        open(RuleVersion.LATEST);
        String cy = account("cy", LOSER);
        world.await(gateway.createAccount(new AccountDefinition(cy, AccountKind.CUSTOMER, USD, FUNDS, 0)));
        TransactionId paid = applied(key, new Order.Payment(cy, shop, 100, 0, USD, Metadata.NONE));
        world.await(gateway.notify(paid, Fact.SUCCEEDED));
        world.pass(SECOND);
        long committed = world.await(gateway.tick(LOSER));
        world.pass(SECOND);
        surviving = loser.entries();
        String plain = name("refund",
                text -> world.genesis.shardOf(KeyHash.of(Hashes.sha256(), text).slot()) == SURVIVOR);
        Order refund = new Order.Refund(paid, "", 10, Metadata.NONE);
        applied(plain, refund);
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        mend();
        applied(plain, refund);
        forceTheRival.run();
        List<Janitor> janitors = new ArrayList<>(janitors());
        if (isInTheTail) {
            janitors.set(LOSER, new Janitor(gateway, LOSER));
            janitors.get(LOSER).noteForcedQuorums(1);
            janitors.get(LOSER).noteSoundUntil(committed);
        }
        tend(janitors);
        applied(plain, refund);
        assertThat(balance(shop)).isEqualTo(90);
    }
}
