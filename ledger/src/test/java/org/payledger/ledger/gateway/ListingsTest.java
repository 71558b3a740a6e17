package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Cursors;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.history.PaymentList;
import org.payledger.ledger.gateway.history.Statement;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.simulation.World;

final class ListingsTest extends LedgerScript {
    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);

    @Test
    void aPaymentThatIsAllFeeIsAmongItsMerchantsPaymentsButOnNoStatement() {
        List<Recorded> paid = List.of(applied(payment(ann, shop, 10, 10)), applied(payment(ann, shop, 10, 1)),
                applied(payment(ann, shop, 5, 5)));
        assertThat(all(
                cursor -> gateway.payments(shop, null, null, cursor, 2).thenApply(list -> list.orElseThrow().page())))
                .extracting(Tracked::recorded).isEqualTo(paid);
        assertThat(world.await(gateway.statement(shop, null, null, null, 1)).orElseThrow().page())
                .isEqualTo(new Page<>(List.of(paid.get(1)), null));
    }

    @Test
    void aListUpToATimeThatHasPassedEndsThereThoughNoEntryIsThatLate() {
        Recorded paid = applied(payment(ann, shop, 10, 1));
        world.pass(1_000_000);
        long passed = world.date(0) - 1000;
        PaymentList list = world.await(gateway.payments(shop, null, passed, null, 10)).orElseThrow();
        assertThat(list.asOf()).isEqualTo(passed);
        assertThat(list.page().data()).extracting(Tracked::recorded).containsExactly(paid);
        assertThat(applied(payment(ann, shop, 10, 1)).time()).isGreaterThan(passed);
    }

    @Test
    void aListUpToAFutureTimeSaysWhereItEnds() {
        long asOf = world.await(gateway.payments(shop, null, world.date(0) + DAY, null, 10)).orElseThrow().asOf();
        assertThat(applied(payment(ann, shop, 10, 1)).time()).isGreaterThan(asOf);
    }

    @Test
    void aCursorIsRefusedByAnotherListOfItsAccountAndByAnotherRange() {
        long first = applied(payment(ann, shop, 10, 1)).time();
        applied(payment(ann, shop, 10, 1));
        long last = applied(payment(ann, shop, 10, 1)).time();
        String cursor = world.await(gateway.statement(shop, first, last, null, 1)).orElseThrow().page().nextCursor();
        assertRefused(gateway.payments(shop, first, last, cursor, 10));
        assertRefused(gateway.statement(shop, first - 1, last, cursor, 10));
        assertRefused(gateway.statement(shop, first, last - 1, cursor, 10));
        assertThat(world.await(gateway.statement(shop, first, last, cursor, 10)).orElseThrow().page().data())
                .hasSize(1);
        assertThat(world.await(gateway.statement(shop, null, null, cursor, 10)).orElseThrow().page().data()).hasSize(1);
        assertRefused(gateway.statement(shop, null, null,
                world.await(gateway.payments(shop, null, null, null, 1)).orElseThrow().page().nextCursor(), 10));
    }

    @Test
    void aCursorOfOnePartitionOfTheBalancesIsRefusedByAnother() {
        String lower = world.await(gateway.balances(null, 0, 2, null, 1)).nextCursor();
        assertRefused(gateway.balances(null, 1, 2, lower, 10));
        assertRefused(
                gateway.balances(null, 3, 4, world.await(gateway.balances(null, 0, 1, null, 1)).nextCursor(), 10));
        assertThat(world.await(gateway.balances(null, 0, 2, lower, 10)))
                .isEqualTo(world.await(gateway.balances(null, 0, 0, lower, 10)));
    }

    @Test
    void aCursorOfTheOpenExceptionsIsRefusedAmongTheClosed() {
        List.of("a", "b").forEach(subject -> world.await(gateway.flag(Case.Kind.UNFOLLOWED, subject, "")));
        String cursor = world.await(gateway.cases(true, null, 1)).nextCursor();
        assertRefused(gateway.cases(false, cursor, 10));
        assertThat(world.await(gateway.cases(true, cursor, 10)).data()).hasSize(1);
    }

    @Test
    void aCursorOfTheExceptionsThatRelease4GaveIsTaken() {
        List.of("a", "b").forEach(subject -> world.await(gateway.flag(Case.Kind.UNFOLLOWED, subject, "")));
        Case.Rank first = world.await(gateway.cases(true, null, 1)).data().getFirst().rank();
        assertThat(world.await(gateway.cases(true, Cursors.format(Case.Rank.class, first), 10)).data())
                .hasSize(1);
    }

    @Test
    void aLaterPageMayNameItsRangeInOtherWords() {
        applied(payment(ann, shop, 10, 1));
        applied(payment(ann, shop, 10, 1));
        for (Long to : new Long[]{null, Long.MAX_VALUE}) {
            Statement first = world.await(gateway.statement(shop, null, to, null, 1)).orElseThrow();
            String cursor = first.page().nextCursor();
            Statement rest = world.await(gateway.statement(shop, null, to, cursor, 10)).orElseThrow();
            assertThat(world.await(gateway.statement(shop, null, first.asOf(), cursor, 10))).contains(rest);
            assertThat(world.await(gateway.statement(shop, 0L, first.asOf() + 1, cursor, 10))).contains(rest);
            assertRefused(gateway.statement(shop, null, first.asOf() - 1, cursor, 10));
            assertRefused(gateway.statement(shop, 1L, to, cursor, 10));
        }
        long end = applied(payment(ann, shop, 10, 1)).time();
        assertRefused(gateway.statement(shop, null, end + 1,
                world.await(gateway.statement(shop, null, end, null, 1)).orElseThrow().page().nextCursor(), 10));
    }

    private void assertRefused(CompletableFuture<?> page) {
        assertThatThrownBy(() -> world.await(page)).isInstanceOf(Invalid.class);
    }

    @Test
    void aFeedCursorFromBeyondARestoredBackupIsRefusedAndSkipsNothing() {
        applied(payment(ann, shop, 10, 1));
        String cursor = world.await(gateway.feed(0, null, null, 100)).nextCursor();

        World restored = new World(2, LedgerRules.defaults(1), 4, 0);
        Gateway later = restored.newGateway();
        restored.pass(DAY);
        for (int i = 0; i < 5; i++) {
            assertThatThrownBy(() -> restored.await(later.feed(0, null, cursor, 100))).isInstanceOf(Invalid.class);
            restored.await(
                    later.createAccount(new AccountDefinition(on(0, i + "-"), AccountKind.CUSTOMER, USD, 1, 0)));
        }
    }

    @Test
    void aSnapshotCountsShardsThatItsGatewayHasNotHeardOf() {
        World grown = new World(1, LedgerRules.defaults(1), 2, 1);
        Gateway behind = grown.newGateway();
        grown.await(grown.newGateway().moveSlots(0, 100, 2));
        assertThat(behind.shards()).isEqualTo(2);
        assertThat(grown.await(behind.snapshot()).shards()).isEqualTo(3);
    }
}
