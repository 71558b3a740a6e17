package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.simulation.World;

/** The debt at a statement's end, and the pending fees at a trial balance's. */
final class MonthEndTest extends CardScript {
    private long now() {
        return world.await(gateway.snapshot()).asOf();
    }

    private long owedAt(long time) {
        return world.await(gateway.statement(shop, null, time, null, 1)).orElseThrow().owed().longValueExact();
    }

    private @Nullable Long pendingAt(long time) {
        Map<String, BigInteger> fees = world.await(gateway.trialBalance(null, time)).pendingFees();
        return fees == null ? null : fees.getOrDefault(USD, BigInteger.ZERO).longValueExact();
    }

    @Test
    void aStatementHasTheDebtOfItsOwnTimeWhereverTheHomeWas() {
        long clear = now();
        applied(new Operation.Transfer(shop, FEES, 70, USD, Metadata.NONE, IfShort.OWE));
        long borrowed = now();
        move(shop, 2);
        confirmedOn(2, 30);
        long partly = now();
        confirmedOn(2, 500);
        assertThat(List.of(clear, borrowed, partly, now())).map(this::owedAt).containsExactly(0L, 70L, 40L, 0L);
    }

    @Test
    void pendingFeesAreCarriedThroughKeptSums() {
        Recorded first = cardOn(1, 1000, 100);
        Recorded second = cardOn(2, 1000, 20);
        long both = now();
        for (int filler = 0; filler < Query.Summing.WORTH_KEEPING; filler++)
            cardOn(1, 1, 0);
        sweepAfter(1);
        confirm(first);
        applied(refund(second, "half", 500, null, null));
        assertThat(List.of(both, now())).map(this::pendingAt).containsExactly(120L, 10L);
    }

    @Test
    void pendingFeesStartFromWhatTheAccountsHeldAtTheUpgrade() {
        var old = new World(1, gateway.rules(), 2, 0);
        old.follow(RuleVersion.V0_7);
        Gateway door = old.newGateway();
        old.await(door.createAccount(new AccountDefinition(shop, AccountKind.MERCHANT, USD, 0, 0)));
        Recorded first = value(old.await(door.submit("first", card(1000, 100))));
        long before = old.await(door.snapshot()).asOf();
        for (int sale = 0; sale < 8; sale++)
            old.await(door.submit("sale " + sale, card(1000, 1)));
        assertThat(old.await(door.trialBalance(null, null)).pendingFees()).isNull();
        old.follow(RuleVersion.V0_8);
        assertThat(old.await(door.trialBalance(null, null)).pendingFees()).containsEntry(USD, BigInteger.valueOf(108));
        old.await(door.notify(first.id(), Fact.SUCCEEDED));
        assertThat(old.await(door.trialBalance(null, null)).pendingFees()).containsEntry(USD, BigInteger.valueOf(8));
        assertThat(old.await(door.trialBalance(null, before)).pendingFees()).isNull();
    }
}
