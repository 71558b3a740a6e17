package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.tracking.Tracked;

/** The largest requests that the API allows must not make a reply that the network refuses, or a row without bound. */
final class SizesTest extends LedgerScript {
    private static final int COUNT = 1000;
    private static final Metadata LARGEST = new Metadata(
            IntStream.range(0, 20).mapToObj(i -> new Metadata.Label("label" + i, "x".repeat(4 * 500))).toList());

    private final String ann = customer(0, 1_000_000);
    private final String shop = merchant(2);

    @Test
    void pagesOfTheLargestPaymentsAreShortButHoldThemAll() {
        IntStream.range(0, COUNT).forEach(_ -> applied(new Operation.Payment(ann, shop, 10, 1, USD, LARGEST)));
        assertThat(all(cursor -> gateway.payments(shop, null, null, cursor, COUNT)
                .thenApply(list -> list.orElseThrow().page())))
                .hasSize(COUNT);
        assertThat(all(cursor -> gateway.statement(shop, null, null, cursor, COUNT)
                .thenApply(statement -> statement.orElseThrow().page()))).hasSize(COUNT);
        assertThat(all(cursor -> gateway.feed(0, null, cursor, COUNT)
                .thenApply(page -> page.data().isEmpty() ? new Page<>(page.data(), null) : page)))
                .filteredOn(row -> !(row.cause() instanceof Cause.Creation)).hasSize(COUNT + 1);
    }

    @Test
    void aBatchOfSmallRequestsWithLargeAnswersFinishesWhenItsRemainderIsSentAgain() {
        List<Recorded> holds = new ArrayList<>();
        IntStream.range(0, COUNT)
                .forEach(_ -> holds.add(applied(new Operation.Hold(ann, shop, 10, USD, 600, LARGEST))));
        for (int round = 0; round < 3; round++) {
            List<CompletableFuture<Outcome<Recorded>>> voids = holds.stream()
                    .map(hold -> gateway.submit("{" + ann + "}" + hold.position(), new Operation.Release(hold.id())))
                    .toList();
            world.pass(1_000_000);
            for (int i = voids.size() - 1; i >= 0; i--) {
                if (!voids.get(i).isCompletedExceptionally()) holds.remove(i);
            }
        }
        assertThat(holds.size()).isZero();
        assertThat(account(ann).held()).isZero();
    }

    @Test
    void pagesOfLargeTransactionsEndEarlyAndSkipNothing() {
        List<Recorded> paid = IntStream.range(0, 400)
                .mapToObj(_ -> applied(new Operation.Payment(ann, shop, 1, 0, USD, LARGEST))).toList();
        assertThat(world.await(gateway.statement(shop, null, null, null, 1000)).orElseThrow().page().data())
                .hasSizeBetween(1, 200);
        assertThat(this.<Tracked>all(
                cursor -> gateway.payments(shop, null, null, cursor, 1000)
                        .thenApply(list -> list.orElseThrow().page())))
                .map(Tracked::recorded).isEqualTo(paid);
    }

    @Test
    void aPaymentTakesOnlySoManyRefunds() {
        Operation refund = new Operation.Refund(applied(payment(ann, shop, 5000, 0)).id(), "", 1, Metadata.NONE);
        IntStream.range(0, 1000).forEach(_ -> applied(refund));
        assertThat(reason(submit(refund))).isEqualTo(Refusal.Reason.TOO_MANY_REFUNDS);
    }
}
