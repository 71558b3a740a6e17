package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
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
            assertThat(world.await(gateway.calls.read(0, new Query.Claims(move, new byte[0]))))
                    .isInstanceOf(Reply.Parcels.class);
            janitor.run();
            world.pass(1_000_000);
        }
        sweepAfter(0);
        assertThat(world.await(gateway.calls.write(0, begin))).as("the slots are gone").isInstanceOf(Reply.Moved.class);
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
