package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;

/** A busy tag's slot moves without a long pause for others, and without starting again. The slots go from shard 1 to 3. */
final class MovePauseTest extends LedgerScript {
    private static final int FROM = SlotMap.SLOTS / 4;
    private static final int TO = SlotMap.SLOTS / 2;

    private final String ann = customer(1, 1_000_000);
    private final String shop = merchant(1);
    private final String tag = "{" + ann + "}";
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final Gateway mover = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));

    @Test
    void aSlotWithManyWaitingNoticesPausesNoOther() {
        each(3000, i -> gateway.notifyByKey(tag + i, Fact.SUCCEEDED));
        CompletableFuture<Runnable> held = port.hold(1,
                call -> call instanceof Query.Packed packed && packed.move().covers(SlotMap.slotOf(ann)));
        CompletableFuture<Pause> move = mover.moveSlots(FROM, TO, 3);
        Runnable release = world.await(held);
        assertThat(IntStream.range(FROM, TO)
                .filter(slot -> world.shard(1).slots().shardOf(slot) != 1 && world.shard(3).slots().shardOf(slot) != 3)
                .count()).isOne();
        release.run();
        world.await(move);
        assertThat(world.shard(3).status().parkedKeys()).isEqualTo(3000);
    }

    @Test
    void aSlotsOwnPauseDoesNotGrowWithItsWaitingNotices() {
        each(3000, i -> gateway.notifyByKey(tag + i, Fact.SUCCEEDED));
        assertThat(world.await(moveTheSlot()).rows()).as("rows that pass over in the pause").isLessThan(1100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAFewPagesTravelAtOnceAndNoneHoldsManyNotices(boolean waitBeforeTheMove) {
        Runnable notify = () -> each(12_000,
                i -> gateway.notifyByKey(tag + i % 6, new Fact(Fact.Type.REFUND_SUCCEEDED, "r" + i, 1)));
        if (waitBeforeTheMove) notify.run();
        CompletableFuture<Runnable> copying = holdTheCopy();
        CompletableFuture<Pause> move = moveTheSlot();
        Runnable goOn = world.await(copying);
        if (!waitBeforeTheMove) notify.run();
        CompletableFuture<Runnable> held = port.hold(3, isPage(3));
        goOn.run();
        Runnable release = world.await(held);
        int before = port.frames[3];
        world.pass(1_000_000);
        assertThat(port.frames[3] - before).isLessThan(4);
        before = port.frames[3];
        release.run();
        world.await(move);
        assertThat(port.frames[3] - before).isGreaterThan(5);
        submit(tag + 0, payment(ann, shop, 5000, 0));
        assertThat(balance(shop)).isEqualTo(3000);
    }

    @Test
    void theNoticesThatComeWhileManyAreCopiedPassOverBeforeThePauseToo() {
        each(5000, i -> gateway.notifyByKey(tag + i, Fact.SUCCEEDED));
        CompletableFuture<Runnable> held = port.hold(3, isPage(3));
        CompletableFuture<Pause> move = moveTheSlot();
        Runnable release = world.await(held);
        each(6000, i -> gateway.notifyByKey(tag + i, new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 1)));
        release.run();
        assertThat(world.await(move).rows()).isLessThan(1100);
        assertThat(world.shard(3).status().parkedKeys()).isEqualTo(6000);
        assertThat(world.shard(1).status().parkedKeys()).isZero();
    }

    @Test
    void aRefusedPageIsSentAgainByItself() {
        CompletableFuture<Runnable> copying = holdTheCopy();
        CompletableFuture<Pause> move = moveTheSlot();
        Runnable goOn = world.await(copying);
        each(8000, i -> gateway.notifyByKey(tag + i, Fact.SUCCEEDED));
        CompletableFuture<Runnable> refused = port.refuse(3, isPage(7));
        goOn.run();
        assertThat(world.await(move).rows()).isBetween(8000, 8010);
        assertThat(refused).isDone();
        assertThat(world.shard(3).status().parkedKeys()).isEqualTo(8000);
    }

    @Test
    void soIsOneThatIsRefusedBeforeThePause() {
        each(8000, i -> gateway.notifyByKey(tag + i, Fact.SUCCEEDED));
        CompletableFuture<Runnable> refused = port.refuse(3, isPage(7));
        CompletableFuture<Pause> move = moveTheSlot();
        world.await(refused);
        CompletableFuture<Runnable> restarted = port.hold(3, Command.Expect.class::isInstance);
        assertThat(world.await(move).rows()).isLessThan(1100);
        assertThat(restarted).isNotDone();
        assertThat(world.shard(3).status().parkedKeys()).isEqualTo(8000);
    }

    @Test
    void theReservationsThatAreMadeDuringTheCopyPassOverBeforeThePause() {
        CompletableFuture<Runnable> held = port.holdReply(1,
                Query.Reservations.class::isInstance);
        CompletableFuture<Pause> move = moveTheSlot();
        Runnable release = world.await(held);
        pay(4200);
        release.run();
        assertThat(world.await(move).rows()).isLessThan(1000);
        assertThat(pay(4200)).allMatch(Outcome::replayed);
        assertThat(balance(shop)).isEqualTo(4200);
        world.adoptMove(SlotMap.slotOf(ann), SlotMap.slotOf(ann) + 1, 3);
        sweepAfter(40 * DAY);
        assertThat(each(4200, i -> gateway.hasEndedUse(tag + i))).containsOnly(true);
    }

    @Test
    void aJanitorCopiesTheSlotAgainOnlyOnceThePauseHasLostItsDriver() {
        CompletableFuture<Runnable> held = port.holdReply(1, Query.Packed.class::isInstance);
        moveTheSlot();
        world.await(held);
        Janitor janitor = new Janitor(gateway, 1);
        janitor.run();
        world.pass(600_000);
        assertThat(world.shard(3).slots().shardOf(SlotMap.slotOf(ann))).isEqualTo(1);
        world.send(1, new Command.Tick());
        janitor.run();
        world.pass(600_000);
        assertThat(world.shard(3).slots().shardOf(SlotMap.slotOf(ann))).isEqualTo(3);
    }

    private List<Outcome<Recorded>> pay(int count) {
        return each(count, i -> gateway.submit(tag + i, payment(ann, shop, 1, 0)));
    }

    /** Notices that come during so short a copy pass over in the pause. A target that had no entry yet would have it start again. */
    private CompletableFuture<Runnable> holdTheCopy() {
        world.send(3, new Command.Tick());
        return port.holdReply(1, Query.Reservations.class::isInstance);
    }

    private CompletableFuture<Pause> moveTheSlot() {
        return mover.moveSlots(SlotMap.slotOf(ann), SlotMap.slotOf(ann) + 1, 3);
    }

    private static Predicate<Object> isPage(int number) {
        return call -> call instanceof Command.Unpack(_, _, var page) && page != null && page.number() == number;
    }

    private <T> List<T> each(int count, IntFunction<CompletableFuture<T>> call) {
        return world.await(Futures.all(IntStream.range(0, count).boxed().toList(), call::apply));
    }
}
