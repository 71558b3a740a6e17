package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.history.Range;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;

final class SplitAccountsTest extends LedgerScript {
    private final String shop = merchant(0);
    private final List<String> customers = IntStream.range(0, 4).mapToObj(shard -> customer(shard, 1000)).toList();

    @Test
    void racingPayoutsTakeExactlyTheWholeBalance() {
        customers.forEach(customer -> applied(payment(customer, shop, 250, 0)));
        assertThat(account(shop).subAccounts()).isEqualTo(4);
        List<Outcome<Recorded>> outcomes = world.await(Futures.all(IntStream.range(0, 300).boxed().toList(),
                i -> world.newGateway().submit("payout-" + i, transfer(shop, "funding:USD", 10))));
        assertThat(outcomes).filteredOn(Outcome.Applied.class::isInstance).hasSize(100);
        assertThat(balance(shop)).isZero();
    }

    @Test
    void aPayoutIsNotRefusedWhileAPartCannotBeRead() {
        customers.forEach(customer -> applied(payment(customer, shop, 250, 0)));
        world.setReachable(3, false);
        assertThatThrownBy(() -> submit(keyOn(0), transfer(shop, "funding:USD", 1000))).isInstanceOf(Unavailable.class);
        world.setReachable(3, true);
        assertThat(submit(keyOn(0), transfer(shop, "funding:USD", 1000))).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void payoutsThatTheLiveShardsCanFundSucceedBesideOneThatTheyCannot() {
        customers.forEach(customer -> applied(payment(customer, shop, 250, 0)));
        world.setReachable(3, false);
        CompletableFuture<Outcome<Recorded>> large = gateway.submit("{" + shop + "}0",
                transfer(shop, "funding:USD", 800));
        assertThat(submit("{" + shop + "}1", transfer(shop, "funding:USD", 600))).isInstanceOf(Outcome.Applied.class);
        assertThatThrownBy(() -> world.await(large)).isInstanceOf(Unavailable.class);
        assertThat(submit("{" + shop + "}2", transfer(shop, "funding:USD", 150))).isInstanceOf(Outcome.Applied.class);
        assertThatThrownBy(() -> submit("{" + shop + "}3", transfer(shop, "funding:USD", 1)))
                .isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> balance(shop)).isInstanceOf(Unavailable.class);
        world.setReachable(3, true);
        assertThat(balance(shop)).isEqualTo(250);
    }

    @Test
    void aPayoutDoesNotWaitForASilentShardThatItDoesNotNeed() {
        customers.forEach(customer -> applied(payment(customer, shop, 250, 0)));
        HoldingPort port = new HoldingPort(world.newPort());
        port.hold(3, Command.Gather.class::isInstance);
        assertThat(world.await(new Gateway(port, LedgerRules.defaults(1), world::map).submit(keyOn(0),
                transfer(shop, "funding:USD", 750)))).isInstanceOf(Outcome.Applied.class);
        assertThat(balance(shop)).isEqualTo(250);
    }

    @Test
    void aRefundBorrowsNothingBecauseAShardIsDown() {
        Recorded paid = applied(payment(customers.get(1), shop, 250, 0));
        applied(transfer(shop, "funding:USD", 250));
        applied(payment(customers.get(3), shop, 250, 0));
        world.setReachable(3, false);
        assertThatThrownBy(() -> notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 50)).isInstanceOf(Unavailable.class);
        assertThat(balance("owed:" + shop)).isZero();
    }

    @Test
    void racingRefundsAfterAPayoutBecomeDebtThatIsRepaidFirst() {
        List<Recorded> paid = IntStream.range(0, 100).mapToObj(i -> applied(payment(customers.get(i % 4), shop, 10, 0)))
                .toList();
        applied(transfer(shop, "funding:USD", 1000));
        world.await(Futures.all(paid,
                each -> world.newGateway().notify(each.id(), new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 10))));
        sweepAfter(0);
        assertThat(List.of(balance(shop), balance("owed:" + shop))).containsExactly(0L, -1000L);
        customers.forEach(customer -> applied(payment(customer, shop, 300, 0)));
        assertThat(reason(submit(transfer(shop, "funding:USD", 201)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        applied(transfer(shop, "funding:USD", 200));
        assertThat(List.of(balance(shop), balance("owed:" + shop))).containsExactly(0L, 0L);
    }

    @Test
    void aQuietAccountIsReadFromItsHomeAloneUntilItIsUsedAgain() {
        Recorded paid = applied(payment(customers.get(3), shop, 250, 0));
        sweepAfter(LedgerRules.defaults(1).idleMicros());
        world.setReachable(3, false);
        assertThat(balance(shop)).isEqualTo(250);
        world.setReachable(3, true);
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 50);
        assertThat(balance(shop)).isEqualTo(200);
    }

    @Test
    void sumsAreExactBeyond64Bits() {
        world.await(Futures.all(IntStream.range(0, 5000).boxed().toList(),
                i -> gateway.submit("top-up-" + i, transfer("funding:USD", shop, Checks.MAX_AMOUNT))));
        BigInteger sum = BigInteger.valueOf(Checks.MAX_AMOUNT).multiply(BigInteger.valueOf(5000));
        assertThat(account(shop).balance()).isEqualTo(sum);
        assertThat(world.await(gateway.statement(shop, null, null, null, 1)).orElseThrow().closing()).isEqualTo(sum);
    }

    @Test
    void aDebtBeyondTheLargestAmountIsRepaidInEntriesWithinIt() {
        String payer = create(on(1, "rich"), AccountKind.CUSTOMER, USD, 0, 0);
        List<Recorded> payments = IntStream.range(0, 3).mapToObj(_ -> {
            applied(transfer("funding:USD", payer, Checks.MAX_AMOUNT));
            Recorded paid = applied(payment(payer, shop, Checks.MAX_AMOUNT, 0));
            applied(transfer(shop, "funding:USD", Checks.MAX_AMOUNT));
            return paid;
        }).toList();
        payments.forEach(paid -> notify(paid, Fact.Type.PAYMENT_FAILED, "", 0));
        world.await(Futures.all(List.of(0, 1, 2),
                i -> gateway.submit("top-up-" + i, transfer("funding:USD", shop, Checks.MAX_AMOUNT))));
        sweepAfter(0);

        assertThat(account(shop).owed()).isZero();
        assertThat(world.await(gateway.statement(shop, null, null, null, 100)).orElseThrow().page().data())
                .map(row -> Math.abs(row.transaction().entryOf(shop).amount())).containsOnly(Checks.MAX_AMOUNT);
    }

    @Test
    void newestFirstIsTheSameListBackwardsWhereverItsRangeAndPagesEnd() {
        for (int batch = 0; batch < 6; batch++) {
            String prefix = "batch-" + batch + "-";
            world.await(Futures.all(IntStream.range(0, 150).boxed().toList(),
                    i -> gateway.submit(prefix + i, payment(customers.get(i % 4), shop, 2, i % 7 == 0 ? 2 : 0))));
            if (batch == 3) sweepAfter(LedgerRules.defaults(1).idleMicros());
        }
        List<Long> times = entries(new Range(null, null, false), 1000).stream().map(Recorded::time).toList();
        assertThat(times.stream().distinct().count()).as("entries share their times").isLessThan(times.size() / 2);
        for (int limit : new int[]{1, 7, 32, 1000}) {
            for (int skipped : new int[]{0, 100, 300}) {
                Long from = skipped == 0 ? null : times.get(skipped);
                Long to = skipped == 0 ? null : times.get(times.size() - skipped);
                assertThat(entries(new Range(from, to, true), limit)).isNotEmpty()
                        .isEqualTo(entries(new Range(from, to, false), 1000).reversed());
                assertThat(payments(new Range(from, to, true), limit))
                        .isEqualTo(payments(new Range(from, to, false), 1000).reversed());
            }
        }
    }

    @Test
    void aCursorIsRefusedByTheListInTheOtherOrder() {
        customers.forEach(customer -> applied(payment(customer, shop, 1, 0)));
        for (boolean newestFirst : new boolean[]{false, true}) {
            String cursor = world.await(gateway.statement(shop, new Range(null, null, newestFirst), null, 1))
                    .orElseThrow().page().nextCursor();
            assertThatThrownBy(
                    () -> world.await(gateway.statement(shop, new Range(null, null, !newestFirst), cursor, 1)))
                    .isInstanceOf(Invalid.class);
        }
    }

    private List<Recorded> entries(Range range, int limit) {
        return all(
                cursor -> gateway.statement(shop, range, cursor, limit).thenApply(list -> list.orElseThrow().page()));
    }

    private List<Tracked> payments(Range range, int limit) {
        return all(cursor -> gateway.payments(shop, range, cursor, limit).thenApply(list -> list.orElseThrow().page()));
    }

    @Test
    void everyPastBalanceAndPageIsExact() {
        List<Recorded> paid = IntStream.range(0, 300).mapToObj(i -> applied(payment(customers.get(i % 3), shop, 2, 0)))
                .toList();
        for (int i = 0; i < paid.size(); i++) {
            assertThat(world.await(gateway.balanceAt(shop, paid.get(i).time())).orElseThrow().balance())
                    .isEqualTo(2 * (i + 1));
            assertThat(world.await(gateway.statement(shop, paid.get(i).time(), null, null, 70)).orElseThrow().page()
                    .data())
                    .isEqualTo(paid.subList(i + 1, Math.min(i + 71, paid.size())));
        }
        assertThatThrownBy(() -> world.await(gateway.balanceAt(shop, paid.getLast().time() + DAY)))
                .isInstanceOf(Invalid.class);
        assertThatThrownBy(() -> world.await(gateway.statement(shop, null, null, "AAAA", 1)))
                .isInstanceOf(Invalid.class);
    }
}
