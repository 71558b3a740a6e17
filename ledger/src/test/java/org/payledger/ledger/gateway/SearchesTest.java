package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.history.PaymentList;
import org.payledger.ledger.gateway.history.TrialBalance;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** Finding transactions by reference and by charge, and the trial balance. */
final class SearchesTest extends CardScript {
    private static Metadata referring(String reference) {
        return new Metadata(List.of(), reference);
    }

    private Recorded saleOn(int shard, String reference) {
        return value(submit(newKeyOn(shard),
                new Operation.Sale(List.of(new Split(shop, 100, 0)), false, "acme", null, USD, referring(reference))));
    }

    private List<Recorded> payments(SearchBy by, String text) {
        return all(cursor -> gateway.searches().payments(by, text, cursor, 2).thenApply(PaymentList::page)).stream()
                .map(Tracked::recorded).toList();
    }

    @Test
    void aReferenceFindsItsTransactionsOnEveryShardInOrderAndAfterTheirSlotsHaveMoved() {
        List<Recorded> sales = IntStream.range(0, 9).mapToObj(i -> saleOn(i % 4, "order-1")).toList();
        saleOn(1, "order-2");
        Recorded topUp = applied(new Operation.Transfer(BANK, shop, 1, USD, referring("order-1")));
        world.await(gateway.moveSlots(0, 5000, 3));
        assertThat(payments(SearchBy.REFERENCE, "order-1")).isEqualTo(sales);
        assertThat(all(cursor -> gateway.searches().transactions("order-1", cursor, 3))).hasSize(10).endsWith(topUp);
        assertThat(payments(SearchBy.REFERENCE, "order")).isEmpty();
    }

    @Test
    void aCaptureTakesItsHoldsReferenceUnlessItHasItsOwn() {
        Operation hold = new Operation.Hold(customer(1, 100), shop, 10, USD, 600, referring("cart"));
        Recorded first = applied(new Operation.Capture(applied(hold).id(), 10, 0, Metadata.NONE));
        Recorded second = applied(new Operation.Capture(applied(hold).id(), 10, 0, referring("own")));
        assertThat(payments(SearchBy.REFERENCE, "cart")).containsExactly(first);
        assertThat(payments(SearchBy.REFERENCE, "own")).containsExactly(second);
    }

    @Test
    void aHoldThatEndedBeforeVersion7IsFoundWithItsEndOrNotAtAll() {
        world.follow(RuleVersion.V0_6);
        String ann = customer(1, 10_000);
        List<Recorded> expected = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            expected.add(applied(new Operation.Hold(ann, shop, 10, USD, 600, referring("cart"))));
            expected.add(applied(new Operation.Release(expected.getLast().id())));
        }
        expected.add(saleOn(1, "cart"));
        assertThat(all(cursor -> gateway.searches().transactions("cart", cursor, 1000))).hasSize(601);

        world.follow(RuleVersion.V0_7);
        saleOn(1, "later");
        assertThatThrownBy(() -> world.await(gateway.searches().transactions("cart", null, 10)))
                .hasMessageContaining("still indexing");
        assertThat(payments(SearchBy.REFERENCE, "cart")).containsExactly(expected.getLast());
        sweepAfter(1_000_000);
        sweepAfter(1_000_000);
        assertThat(all(cursor -> gateway.searches().transactions("cart", cursor, 1000))).isEqualTo(expected);
    }

    @Test
    void aChargeFindsThePaymentsThatShowItNow() {
        List<Recorded> both = List.of(cardOn(1, 100, 0), cardOn(2, 100, 0));
        both.forEach(payment -> notify(payment, captured("first", 100)));
        notify(both.getFirst(), captured("second", 50));
        assertThat(payments(SearchBy.CHARGE, "first")).isEqualTo(both);
        assertThat(payments(SearchBy.CHARGE, "second")).isEmpty();

        notify(both.getFirst(), new Notice.Failed(Charge.own("first", 0)));
        assertThat(payments(SearchBy.CHARGE, "first")).containsExactly(both.getLast());
        assertThat(payments(SearchBy.CHARGE, "second")).containsExactly(both.getFirst());
    }

    @Test
    void theTrialBalanceOfAnyRangeIsTheSumOfItsEntriesAndReadsLittleOnceItHasBeenKept() {
        String ann = customer(1, 1_000_000);
        String bank = create(on(2, "bank"), AccountKind.UNLIMITED_INTERNAL, USD, 0, 0);
        List<Long> times = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            int batch = round;
            world.await(CompletableFuture.allOf(IntStream.range(0, 3000)
                    .mapToObj(i -> gateway.submit(batch + "-" + i, payment(ann, shop, 10, 1)))
                    .toArray(CompletableFuture[]::new)));
            Recorded card = cardOn(1, 500, 50);
            notify(card, Fact.Type.DISPUTE_OPENED, "dp", 100);
            times.add(applied(transfer(bank, PROCESSOR, 7)).time());
            sweepAfter(1_000_000);
        }

        assertThat(world.await(gateway.trialBalance(times.get(1), times.get(3))).rows())
                .extracting(row -> row.kind() + " " + row.opening() + " " + row.debits() + " " + row.credits() + " "
                        + row.closing())
                .containsExactly("CUSTOMER 940000 60000 0 880000", "MERCHANT 54720 180 54900 109440",
                        "FEES 6080 20 6100 12160",
                        "FUNDING -1000000 0 0 -1000000", "DISPUTES 200 0 200 400", "PROCESSOR -986 1000 14 -1972",
                        "INTERNAL -14 14 0 -28");

        assertThat(world.await(gateway.trialBalance(null, null)).rows().stream().map(TrialBalance.Row::closing)
                .reduce(BigInteger::add))
                .contains(BigInteger.ZERO);
        Reply.Summed kept = (Reply.Summed) world.await(gateway.calls.read(1, new Query.Summing(0, null)));
        assertThat(kept.whole()).as("one page reaches the end of over 15,000 records").isTrue();
    }
}
