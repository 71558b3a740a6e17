package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.shard.state.RuleVersion;

/** Charges that were reported before cluster version 6, which indexed none. */
final class OldChargesTest extends LedgerScript {
    @Test
    void aSearchWaitsUntilTheJanitorHasIndexedThem() {
        world.follow(RuleVersion.V0_5);
        Recorded payment = applied(payment(customer(1, 100), merchant(2), 100, 0));
        world.await(gateway.notify(payment.id(), new Notice.Captured(new Charge("acct", "ch", USD, 100, 100, 0, true)),
                () -> true));
        world.follow(RuleVersion.V0_6);
        world.await(gateway.tick(1));
        assertThatThrownBy(() -> world.await(gateway.searches().payments(SearchBy.CHARGE, "ch", null, 10)))
                .isInstanceOf(Unavailable.class);
        sweepAfter(1_000_000);
        assertThat(world.await(gateway.searches().payments(SearchBy.CHARGE, "ch", null, 10)).page().data())
                .extracting(Tracked::recorded).containsExactly(payment);
    }
}
