package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.state.RuleVersion;

/** More holds expire together than the sweep can release, and no janitor runs. */
final class ExpiredHoldsTest extends LedgerScript {
    private static final int CROWD = 12_000;

    private final String crowd;
    private final String ann;
    private final String shop;

    ExpiredHoldsTest() {
        // A shard can go back from these rules, so a test may go on with any.
        world.follow(RuleVersion.V0_4);
        crowd = create(on(0, "crowd"), AccountKind.CUSTOMER, USD, CROWD, 0);
        ann = customer(0, 100);
        shop = merchant(2);
        world.follow(RuleVersion.LATEST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"V0_3", "V0_4", "V0_5", "V0_6"})
    void anotherCustomersHoldHoldsNothing(RuleVersion placedUnder) {
        world.follow(placedUnder);
        holdAll();
        Recorded hold = applied(hold(ann, 100));
        world.follow(RuleVersion.LATEST);
        expire();
        assertThat(account(ann).held()).isZero();
        assertThat(world.await(gateway.find(hold.id())).orElseThrow().sequel()).isEqualTo(new Sequel.Released(true));
        assertThat(reason(submit(payment(ann, shop, 101, 0)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        applied(payment(ann, shop, 100, 0));
    }

    @Test
    void oneAccountsHoldsAreReleasedOverSeveralEntries() {
        holdAll();
        expire();
        applied(payment(crowd, shop, CROWD, 0));
        assertThat(world.mostRecordsOfOneTime(0)).isLessThanOrEqualTo(5001);
    }

    @Test
    void aReadLeavesOutAnyNumberOfThem() {
        holdAll();
        expire();
        assertThat(account(crowd).held()).isZero();
    }

    @Test
    void aReadNeedsNoneOfThemReleasedIfFewAreStillOpen() {
        holdAll();
        applied(transfer("funding:USD", crowd, 7));
        applied(new Operation.Hold(crowd, shop, 7, USD, 3600, Metadata.NONE));
        expire();
        long records = world.store(0).lastPosition();
        assertThat(account(crowd).held()).isEqualTo(7);
        assertThat(world.store(0).lastPosition()).isEqualTo(records);
    }

    @Test
    void readsShareOneSeriesOfReleasesIfManyAreStillOpen() {
        holdAll();
        applied(transfer("funding:USD", crowd, 1500));
        world.await(Futures.all(IntStream.range(0, 1500).boxed().toList(),
                i -> gateway.submit("open" + i, new Operation.Hold(crowd, shop, 1, USD, 3600, Metadata.NONE))));
        expire();
        var port = new HoldingPort(world.newPort());
        var reader = new Gateway(port, gateway.rules(), world::map);
        var releasing = port.hold(0, Command.Expire.class::isInstance);
        var first = reader.account(crowd);
        Runnable goOn = world.await(releasing);
        var second = reader.account(crowd);
        world.pass(10_000);
        assertThat(second).isNotDone();
        goOn.run();
        assertThat(world.await(first).orElseThrow().held()).isEqualTo(1500);
        assertThat(world.await(second).orElseThrow().held()).isEqualTo(1500);
    }

    @Test
    void aHoldOnAFormerHomeIsNeitherReadNorUsedToProveARefusal() {
        world.endBackfills();
        holdAll();
        applied(hold(ann, 100));
        world.await(gateway.moveSlots(0, SlotMap.SLOTS / 4, 1));
        world.adoptMove(0, SlotMap.SLOTS / 4, 1);
        Gateway informed = world.newGateway();
        expire();
        assertThat(account(ann).held()).isZero();
        value(world.await(informed.submit("all", payment(crowd, shop, CROWD, 0))));
    }

    @Test
    void aFactBorrowsNothingThatAnExpiredHoldCanGive() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 100);
        applied(hold(ann, 100));
        world.pass(61_000_000);
        notify(paid, Fact.Type.REFUND_FAILED, "r", 100);
        assertThat(account(ann).owed()).isZero();
    }

    private void holdAll() {
        List<Integer> all = IntStream.range(0, CROWD).boxed().toList();
        applied(payment(crowd, shop, 1, 0));
        applied(transfer(shop, crowd, 1));
        world.await(Futures.all(all, i -> gateway.submit("{" + crowd + "}" + i, hold(crowd, 1))));
        assertThat(world.await(gateway.home(crowd)).orElseThrow().sums().held().longValueExact()).isEqualTo(CROWD);
    }

    private void expire() {
        world.pass(61_000_000);
        world.await(gateway.calls.write(0, new Command.Tick()));
    }

    private Operation hold(String customer, long amount) {
        return new Operation.Hold(customer, shop, amount, USD, 60, Metadata.NONE);
    }
}
