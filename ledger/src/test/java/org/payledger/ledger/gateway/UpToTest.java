package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Reply;

/** Transfers of as much as an account has. */
final class UpToTest extends CardScript {
    @Test
    void anUpToTransferMovesWhatEverySubAccountHasConfirmedLessTheDebt() {
        applied(new Operation.Transfer(shop, FEES, 50, USD, Metadata.NONE, IfShort.OWE));
        for (int shard = 1; shard < 4; shard++)
            confirmedOn(shard, 100);
        cardOn(2, 7000, 0);
        assertThat(moved(payOut(10_000))).isEqualTo(250);
        assertThat(figures(shop)).containsExactly(7000L, 7000L, 0L, 0L);
        assertThat(reason(submit(payOut(10_000)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void anUpToTransferMovesNoMoreThanItsAmountAndMayUseTheCreditLimit() {
        String ann = create(on(1, "ann"), AccountKind.CUSTOMER, USD, 30, 100);
        Operation sweep = new Operation.Transfer(ann, BANK, 90, USD, Metadata.NONE, IfShort.MOVE_LESS);
        assertThat(List.of(moved(sweep), moved(sweep))).containsExactly(90L, 40L);
        assertThat(reason(submit(sweep))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @ParameterizedTest
    @CsvSource({"0", "3"})
    void aTransferThatNamesItsFirstAmountGathersJustThatAndSharesItsKeyWithTheFirstBody(int keysShard) {
        confirmedOn(1, 100);
        confirmedOn(2, 100);
        assertThat(reason(submit(newKeyOn(keysShard), again(201)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        String key = newKeyOn(keysShard);
        Recorded made = value(submit(key, again(150)));
        assertThat(made.entries().getLast().amount()).isEqualTo(150);
        assertThat(List.of(submit(key, again(150)), submit(key, payOut(1000))))
                .containsOnly(new Outcome.Applied<>(made, true));
        assertThat(moved(payOut(1000))).isEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"0", "3"})
    void aTransferThatWasNotLostIsReplayedOnlyForTheAmountThatItMoved(int keysShard) {
        confirmedOn(0, 100);
        String key = newKeyOn(keysShard);
        Recorded first = value(submit(key, payOut(1000)));
        confirmedOn(0, 500);
        assertThat(submit(key, again(99))).isEqualTo(new Outcome.Refused<>(Refusal.MOVED_ANOTHER_AMOUNT, false));
        assertThat(submit(key, again(100))).isEqualTo(new Outcome.Applied<>(first, true));
        assertThat(moved(payOut(1000))).isEqualTo(500);
    }

    private Operation again(long exactly) {
        return new Operation.Transfer(shop, BANK, 1000, USD, Metadata.NONE, IfShort.MOVE_LESS, exactly);
    }

    @Test
    void whileASubAccountIsSilentAnUpToTransferMovesItsWholeAmountOrNothing() {
        confirmedOn(1, 100);
        confirmedOn(2, 100);
        applied(transfer(BANK, customer(0, 0), 1));
        world.setReachable(2, false);
        String key = newKeyOn(0);
        assertThatThrownBy(() -> submit(key, payOut(150))).isInstanceOf(Unavailable.class);
        assertThat(value(submit(newKeyOn(0), payOut(60))).entries().getLast().amount()).isEqualTo(60);
        world.setReachable(2, true);
        assertThat(value(submit(key, payOut(150))).entries().getLast().amount()).isEqualTo(140);
    }

    @Test
    void anUpToTransferTakesBackAGrantThatWasLostOnItsWay() {
        confirmedOn(0, 100);
        cardOn(1, 1, 0);
        Need need = new Need(shop, 70, Exact.valueOf(70), true, Counters.ZERO, null, null);
        assertThat(world.send(0, new Command.Ask(1, need, List.of()))).isInstanceOf(Reply.Provided.class);
        assertThat(moved(payOut(1000))).isEqualTo(100);
    }

    @Test
    void anEmptyGatherIsNoReasonToRefuse() {
        confirmedOn(1, 100);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.hold(1, Command.Gather.class::isInstance);
        var payout = new Gateway(port, gateway.rules(), world::map).submit(newKeyOn(0), payOut(1000));
        Runnable release = world.await(held);
        // The rights go round the gather: to the home, and from there towards a part that it does not visit.
        var given = (Reply.Part) world.send(1, new Command.Gather(shop, Counters.ZERO, Exact.valueOf(100), null));
        cardOn(2, 1, 0);
        world.send(0, new Command.Ask(2, new Need(shop, 100, Exact.valueOf(100), true, Counters.ZERO, null, null),
                List.of(new Evidence.Yield(shop, 1, given.counters()))));
        release.run();
        assertThat(value(world.await(payout)).entries().getLast().amount()).isEqualTo(100);
    }

    @Test
    void anUpToTransferDoesNotWaitForCreditsThatCameAfterItsGather() {
        confirmedOn(1, 100);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.holdReply(1, Command.Gather.class::isInstance);
        var payout = new Gateway(port, gateway.rules(), world::map).submit(newKeyOn(0), payOut(1000));
        Runnable release = world.await(held);
        confirmedOn(1, 5);
        release.run();
        assertThat(value(world.await(payout)).entries().getLast().amount()).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void aRichAccountPaysTheWholeAmountThoughRivalsSpendWhatWasGathered(int rivals) {
        confirmedOn(1, 10_000);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.holdReply(1, Command.Gather.class::isInstance);
        var payout = new Gateway(port, gateway.rules(), world::map).submit(newKeyOn(0), payOut(100));
        Runnable release = world.await(held);
        for (int rival = 0; rival < rivals; rival++)
            applied(transfer(shop, BANK, 97));
        release.run();

        assertThat(value(world.await(payout)).entries().getLast().amount()).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"1000, 170", "120, 120"})
    void anUpToTransferMovesAsMuchOnAShardThatTheHomeHasLeftSinceItsReservation(long most, long expected) {
        confirmedOn(0, 100);
        confirmedOn(1, 70);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.hold(0, Command.Execute.class::isInstance);
        var payout = new Gateway(port, gateway.rules(), world::map).submit(newKeyOn(3), payOut(most));
        Runnable release = world.await(held);
        move(shop, 2);
        release.run();
        Recorded transfer = value(world.await(payout));
        assertThat(transfer.shard()).isZero();
        assertThat(transfer.entries().getLast().amount()).isEqualTo(expected);
    }

    /** The first attempt has gathered everything. A second is granted that, and a third takes it back and stalls. */
    @Test
    void retriesThatRaceAfterTheHomeHasLeftDoNotMakeItMoveLess() {
        confirmedOn(0, 100);
        confirmedOn(1, 70);
        SlotMap old = world.map();
        move(shop, 2);
        String key = newKeyOn(3);
        Predicate<Object> swept = message -> message instanceof Command.Ask ask
                && ask.evidence().stream().anyMatch(Evidence.Swept.class::isInstance);
        List<HoldingPort> ports = Stream.generate(() -> new HoldingPort(world.newPort())).limit(3).toList();
        List<CompletableFuture<Runnable>> held = List.of(ports.get(0).hold(2, swept), ports.get(1).holdReply(2, swept),
                ports.get(2).hold(2, swept));
        List<CompletableFuture<Outcome<Recorded>>> attempts = new ArrayList<>();
        for (int attempt = 0; attempt < ports.size(); attempt++) {
            attempts.add(new Gateway(ports.get(attempt), gateway.rules(), () -> old).submit(key, payOut(1000)));
            world.await(held.get(attempt));
        }
        confirmedOn(2, 1);
        held.getFirst().join().run();
        assertThat(value(world.await(attempts.getFirst())).entries().getLast().amount()).isGreaterThanOrEqualTo(170);
    }
}
