package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;

/** Debits under payout terms that wait together on one node. */
final class SharedSweepTest extends TermsScript {
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final Gateway node = new Gateway(port, gateway.rules(), world::map);

    @Test
    void aSweepReachesAPartThatReopenedAfterOneOfItsDebitsSawTheHome() {
        setTerms(1, 0, 0);
        Recorded old = soldOn(1, 1000);
        passDays(2);
        sweepAfter(gateway.rules().idleMicros() + 1);
        assertThat(world.await(gateway.home(shop)).orElseThrow().activeLinks()).isEmpty();
        CompletableFuture<Runnable> held = port.holdReply(0, Command.Execute.class::isInstance);
        debit(9999);
        Runnable oldView = world.await(held);
        soldOn(1, 500);
        applied(refund(old, "re", 500, null, null));
        assertThat(payable()).containsExactly(1000L, 500L, 0L, 500L);

        Runnable sweep = holdASweep();
        CompletableFuture<Outcome<Recorded>> tooMuch = debit(501);
        oldView.run();
        world.pass(20_000);
        sweep.run();
        assertThat(reason(world.await(tooMuch))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void aDebitIsNotRefusedByASweepThatBeganBeforeIt() {
        setTerms(1, 0, 0);
        soldOn(1, 1000);
        Runnable sweep = holdASweep();
        applied(transfer(payer(1), shop, 100));
        CompletableFuture<Outcome<Recorded>> enough = debit(100);
        sweep.run();
        value(world.await(enough));
    }

    /** Stops a sweep once it has read all that it will. */
    private Runnable holdASweep() {
        CompletableFuture<Runnable> held = port.holdReply(1, Query.PartAndSales.class::isInstance);
        debit(9999);
        return world.await(held);
    }

    private CompletableFuture<Outcome<Recorded>> debit(long amount) {
        CompletableFuture<Outcome<Recorded>> outcome = node.submit(newKeyOn(0), transfer(shop, BANK, amount));
        world.pass(20_000);
        return outcome;
    }
}
