package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Reply;

/** An attempt at a debit may still move rights after another was answered. That must not lower an {@code up_to} payout. */
final class AbandonedAttemptsTest extends TermsScript {
    private final HoldingPort port = new HoldingPort(world.newPort());
    /** Payouts that go by this map run on shard 0, wherever the home is. */
    private final SlotMap firstMap = world.map();

    @ParameterizedTest
    @CsvSource({"true, false, 0", "false, false, 0", "true, true, 0", "false, true, 0", "true, false, 2",
            "false, false, 2", "true, true, 2", "false, true, 2"})
    void aGrantThatFollowsThePayoutsSweepIsTakenBack(boolean hasTerms, boolean isRefund, int home) {
        Recorded sale = soldOn(1, 100);
        applied(transfer(shop, BANK, 100));
        fund(hasTerms, home);
        Operation debit = isRefund ? refund(sale, "re", 100, null, null) : debitOn(1, 100);
        String key = newKeyOn(3);
        HoldingPort slow = new HoldingPort(world.newPort());
        Gateway node = new Gateway(slow, gateway.rules(), world::map);
        // It must have heard the time, or the home would call its attempt outdated by the move.
        world.await(node.home(shop));
        var lateAsk = slow.hold(home,
                hasTerms && !isRefund ? this::followsASweep : Command.Ask.class::isInstance);
        var abandoned = node.submit(key, debit);
        world.await(lateAsk);
        value(submit(key, debit));

        var swept = port.hold(home, this::followsASweep);
        var payout = payOutEverything();
        world.await(swept);
        lateAsk.join().run();
        value(world.await(abandoned));
        swept.join().run();
        assertThat(amountOf(payout)).isEqualTo(900);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGatherThatTakesSomeOfThePayoutsGrantDoesNotLowerIt(boolean hasTerms) {
        fund(hasTerms, 2);
        var granted = port.holdReply(2, this::followsASweep);
        var payout = payOutEverything();
        world.await(granted);
        Counters ofHome = world.await(gateway.home(shop)).orElseThrow().links().stream()
                .filter(link -> link.shard() == 0).findAny().orElseThrow().counters();
        world.send(0, new Command.Gather(shop, ofHome, Exact.valueOf(30), null));
        granted.join().run();
        assertThat(amountOf(payout)).isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"5000", "1000"})
    void norDoesOneThatTakesALaterSaleFromThePayoutsShard(long most) {
        fund(true, 2);
        var swept = port.hold(2, this::followsASweep);
        var payout = new Gateway(port, gateway.rules(), () -> firstMap).submit(newKeyOn(3), payOut(most));
        world.await(swept);
        soldOn(0, 30);
        var given = (Reply.Part) world.send(0, new Command.Gather(shop, Counters.ZERO, Exact.valueOf(30), null));
        world.send(2, new Command.Repay(shop, List.of(new Evidence.Yield(shop, 0, given.counters()))));
        swept.join().run();
        assertThat(amountOf(payout)).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refundsThatFollowEverySweepDoNotStarveThePayout(boolean hasTerms) {
        Recorded sale = soldOn(1, 100);
        fund(hasTerms, 0);
        var swept = port.hold(0, this::followsASweep);
        var payout = payOutEverything();
        for (int refunds = 1; refunds <= 2; refunds++) {
            Runnable release = world.await(swept);
            applied(refund(sale, "re" + refunds, 1, null, null));
            swept = port.hold(0, this::followsASweep);
            release.run();
        }
        assertThat(amountOf(payout)).isBetween(1000L, 1100L);
    }

    private boolean followsASweep(Object message) {
        List<Evidence> evidence = switch (message) {
            case Command.Execute execute -> execute.evidence();
            case Command.Ask ask -> ask.evidence();
            default -> List.of();
        };
        return evidence.stream().anyMatch(item -> item instanceof Evidence.Sold || item instanceof Evidence.Swept);
    }

    /** Each rival is granted some of the shop's rights, and spends none. */
    @Test
    void debitsThatAreRefusedForAnotherLegDoNotStarveThePayout() {
        soldOn(1, 100);
        fund(false, 0);
        var doomed = new Operation.Legs(List.of(new Leg(payer(1), USD, -100), new Leg(shop, USD, -7),
                new Leg(customer(2, 0), USD, -5), new Leg(BANK, USD, 112)), Metadata.NONE);
        var swept = port.hold(0, this::followsASweep);
        var payout = payOutEverything();
        var ended = payout.handle((_, _) -> true);
        while (world.await(CompletableFuture.anyOf(swept, ended)) instanceof Runnable release) {
            assertRefused(doomed);
            swept = port.hold(0, this::followsASweep);
            release.run();
        }
        assertThat(catchThrowable(payout::join)).as("the payout's failure").isNull();
        assertThat(amountOf(payout)).isBetween(1093L, 1100L);
    }

    /** Gives the home 1,000 that are payable. Any earlier sales are past the delay. */
    private void fund(boolean hasTerms, int home) {
        if (home != 0) move(shop, home);
        if (hasTerms) setTerms(1, 0, 0);
        passDays(1);
        applied(transfer(payer(home), shop, 1000));
    }

    private CompletableFuture<Outcome<Recorded>> payOutEverything() {
        return new Gateway(port, gateway.rules(), () -> firstMap).submit(newKeyOn(3), payOut(5000));
    }

    private long amountOf(CompletableFuture<Outcome<Recorded>> payout) {
        return value(world.await(payout)).entries().getLast().amount();
    }
}
