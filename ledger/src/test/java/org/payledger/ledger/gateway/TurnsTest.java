package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Command;

/** A transaction that debits several accounts keeps their rights from younger ones, and holds up nothing else. */
final class TurnsTest extends LedgerScript {
    private static final long SECOND = 1_000_000;

    private final String scarce = customer(0, 100);
    private final String shop = merchant(0);
    private final String payer = customer(3, 1000);
    private final String rich = customer(1, 1000);

    TurnsTest() {
        applied(payment(payer, shop, 200, 0));
    }

    @Test
    void aYoungerTransactionWaitsUntilAnAbandonedTurnHasLapsed() {
        abandonATurn();
        var younger = gateway.submit("younger", both(rich, scarce));
        world.pass(SECOND);
        assertThat(younger).isNotDone();
        world.pass(3 * SECOND);
        assertThat(submit("younger", both(rich, scarce))).isInstanceOf(Outcome.Applied.class);
        assertThat(balance(scarce)).isZero();
    }

    @Test
    void aPayoutIgnoresATurn() {
        abandonATurn();
        assertAppliedAtOnce(transfer(scarce, rich, 100));
    }

    @Test
    void aTransactionThatNeedsAShardThatIsDownGetsNoTurn() {
        world.setReachable(3, false);
        assertThatThrownBy(() -> submit(keyOn(0), both(shop, scarce))).isInstanceOf(Unavailable.class);
        assertAppliedAtOnce(both(rich, scarce));
    }

    /** A payout gets to the shop's funds before its first gather can bring them, and its second never arrives. */
    private void abandonATurn() {
        HoldingPort port = new HoldingPort(world.newPort());
        var gather = port.hold(3, Command.Gather.class::isInstance);
        CompletableFuture<Outcome<Recorded>> older = new Gateway(port, LedgerRules.defaults(1), world::map)
                .submit(keyOn(0), both(shop, scarce));
        Runnable release = world.await(gather);
        var execute = port.hold(0, Command.Execute.class::isInstance);
        release.run();
        release = world.await(execute);
        applied(transfer(shop, "funding:USD", 200));
        applied(payment(payer, shop, 200, 0));
        gather = port.hold(3, Command.Gather.class::isInstance);
        release.run();
        world.await(gather);
        assertThat(older).isNotDone();
    }

    private void assertAppliedAtOnce(Operation operation) {
        CompletableFuture<Outcome<Recorded>> outcome = gateway.submit(keyOn(1), operation);
        world.pass(SECOND);
        assertThat(outcome).isCompletedWithValueMatching(Outcome.Applied.class::isInstance);
    }

    /** It is executed on the home of the first. */
    private static Operation both(String first, String second) {
        return new Operation.Legs(
                List.of(new Leg(first, USD, -200), new Leg(second, USD, -100), new Leg("funding:USD", USD, 300)),
                Metadata.NONE);
    }
}
