package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

final class JanitorTest extends LedgerScript {
    @Test
    void leavesAMoveToItsDriverUntilThatFallsSilent() {
        Command begin = new Command.BeginMove(0, 10, 1);
        Move move = ((Reply.Moving) world.await(gateway.calls.write(0, begin))).move();
        Janitor janitor = new Janitor(gateway, 0);
        for (int second = 0; second < 10; second++) {
            assertThat(world.await(gateway.calls.read(0, new Query.Reservations(move, new byte[0]))))
                    .isInstanceOf(Reply.Parcels.class);
            janitor.run();
            world.pass(1_000_000);
        }
        sweepAfter(0);
        assertThat(world.await(gateway.calls.write(0, begin))).as("the slots are gone").isInstanceOf(Reply.Moved.class);
    }

    @Test
    void aDebtorWhoseFundsAreElsewhereDoesNotWaitBehindThousandsWhoHaveNone() {
        String rich = customer(1, 1_000_000);
        List<String> ids = IntStream.range(0, 20_000).mapToObj(i -> "d" + i)
                .filter(id -> SlotMap.even(4).shardOf(SlotMap.slotOf(id)) == 0).limit(4_000)
                .sorted(Comparator.comparingInt(SlotMap::slotOf)).toList();
        String payer = customer(0, 1_000_000);
        for (String id : ids) {
            create(id, AccountKind.MERCHANT, USD, 0, 0);
            Recorded paid = applied(payment(payer, id, 10, 0));
            applied(transfer(id, payer, 10));
            notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 10);
        }
        String last = ids.getLast();
        applied(payment(rich, last, 10, 0));
        assertThat(balance("owed:" + last)).isEqualTo(-10);
        new Janitor(gateway, 0).run();
        world.pass(1_000_000);
        assertThat(balance("owed:" + last)).isZero();
    }

    @Test
    void aLongSweepSpeedsUp() {
        AtomicInteger pages = new AtomicInteger();
        var chore = new Janitor.Chore(_ -> completedFuture(new byte[pages.incrementAndGet() == 5000 ? 0 : 1]));
        int runs = 0;
        for (; pages.get() < 5000; runs++) {
            chore.run();
        }
        assertThat(runs).isBetween(150, 650);
        chore.run();
        assertThat(pages).hasValue(5001);
    }
}
