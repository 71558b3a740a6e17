package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.history.Range;
import org.payledger.ledger.gateway.janitor.Evictor;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Catalogue;

/** Counts what a read of 3,000 evicted payments takes, with that history in one volume and in sixty. */
final class OldReadCostTest extends CardScript {
    private static final int PAYMENTS = 3000;

    /** @param frames those sent to the shard that has the payments */
    private record Cost(int frames, int records) {
        void assertAtMost(int mostFrames, int mostRecords) {
            assertThat(frames).as("frames").isLessThanOrEqualTo(mostFrames);
            assertThat(records).as("records").isBetween(1, mostRecords);
        }
    }

    private final HeapArchive archive = new HeapArchive(world);
    private final String ann = customer(0, 1_000_000);
    private final List<Recorded> paid = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
    void aPageTakesAFewFramesAndReadsInProportionToItsRows(int volumes) {
        payAndEvict(volumes);
        long middle = paid.get(PAYMENTS / 2).time();
        for (int rows : new int[]{1, 100, 1000}) {
            costOf(reader -> reader.feed(0, middle, null, rows)).assertAtMost(5, 20 + 2 * rows);
            costOf(reader -> reader.statement(shop, new Range(middle, null, false), null, rows)).assertAtMost(9,
                    120 + rows);
            costOf(reader -> reader.statement(shop, new Range(null, middle, true), null, rows)).assertAtMost(9,
                    120 + rows);
            costOf(reader -> reader.payments(shop, null, middle, null, rows)).assertAtMost(16, 200 + 2 * rows);
            costOf(reader -> reader.searches().transactions("order", null, rows)).assertAtMost(8, 2 * rows);
            costOf(reader -> reader.timeline(paid.getFirst().id(), null, rows)).assertAtMost(5, 33);
            costOf(reader -> reader.balances(middle, null, rows)).assertAtMost(6, 60);
        }
    }

    @Test
    void aPageOfPastBalancesEndsOnceItHasReadAFewThousandRecords() {
        List<String> customers = IntStream.range(0, 600)
                .mapToObj(number -> create(on(0, number + "-"), AccountKind.CUSTOMER, USD, 100, 0)).toList();
        long opened = world.await(gateway.snapshot()).asOf();
        for (int round = 0; round < 20; round++) {
            String prefix = round + ":";
            world.await(Futures.all(customers, id -> gateway.submit(prefix + id, transfer(id, shop, 1))));
        }
        List<Balance> before = all(cursor -> gateway.balances(opened, cursor, 1000));
        gateway.calls.readHistoryFrom(archive);
        sweepAfter(40 * DAY);
        evict();

        costOf(reader -> reader.balances(opened, null, 1000)).assertAtMost(8, 2500);
        assertThat(all(cursor -> gateway.balances(opened, cursor, 1000))).isEqualTo(before);
    }

    private void evict() {
        world.await(new Evictor(gateway.calls, 0).run(new Query.Evictable(0, true),
                frozen -> completedFuture(archive.write(0, frozen))));
    }

    private Cost costOf(Function<Gateway, CompletableFuture<?>> read) {
        var port = new HoldingPort(world.newPort());
        var reader = new Gateway(port, gateway.rules(), world::map);
        reader.calls.readHistoryFrom(archive);
        archive.records = 0;
        world.await(read.apply(reader));
        return new Cost(port.frames[0], archive.records);
    }

    /** Each payment is confirmed 700 payments later, and the first has 30 refunds. */
    private void payAndEvict(int volumes) {
        gateway.calls.readHistoryFrom(archive);
        for (int i = 0; i < PAYMENTS; i++) {
            paid.add(applied(new Operation.Sale(List.of(new Split(shop, 100, 0)), false, null, ann, USD,
                    i % 2 == 0 ? new Metadata(List.of(), "order") : Metadata.NONE)));
            if (i >= 700) confirm(paid.get(i - 700));
            if (i % 100 == 0) applied(refund(paid.getFirst(), "refund-" + i, 1, null, null));
            if ((i + 1) % (PAYMENTS / volumes) == 0) sweepAfter(DAY);
        }
        sweepAfter(40 * DAY);
        for (int era = 1; era <= volumes; era++) {
            long end = paid.get(era * PAYMENTS / volumes - 1).time() + DAY / 2;
            var summed = (Reply.Summed) world.await(gateway.calls.read(0, new Query.Summing(end, null)));
            world.send(0, new Command.Freeze(summed.turnover()));
            evict();
        }
        assertThat(new Catalogue(world.store(0)).volumes()).hasSize(volumes);
    }
}
