package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Table;

/** A key lasts until every shard has run for 32 days since. Its reservation is on shard 0, and its result on shard 1. */
final class SharedHorizonTest extends ForcedLedger {
    private static final long DAY = 86_400 * SECOND;
    private static final Fact REFUND = new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40);

    @ParameterizedTest
    @ValueSource(ints = {LOSER, SURVIVOR, THIRD})
    void anyShardsStopKeepsAKeyThatMuchLongerAndItsRowsThenGo(int shard) {
        TransactionId paid = payAt(RuleVersion.LATEST);
        stop(shard, 5 * DAY);
        world.age(31 * DAY);
        assertThat(applied(key, payment)).isEqualTo(paid);
        assertThat(rowsOfKeys()).isEqualTo(2);
        world.age(2 * DAY);
        world.age(SECOND);
        assertThat(rowsOfKeys()).isZero();
        assertThat(applied(key, payment)).isNotEqualTo(paid);
    }

    @Test
    void theStopsOfDifferentShardsDoNotAddUp() {
        TransactionId paid = payAt(RuleVersion.LATEST);
        List.of(LOSER, SURVIVOR, THIRD).forEach(shard -> stop(shard, 4 * DAY));
        assertLasts(paid, 32 - 8);
    }

    @Test
    void noKeyExpiresWhileAShardIsOutOfReach() {
        TransactionId paid = payAt(RuleVersion.LATEST);
        List<Janitor> janitors = janitors();
        world.setReachable(THIRD, false);
        world.pass(33 * DAY);
        tend(janitors);
        assertThat(applied(key, payment)).isEqualTo(paid);
        world.setReachable(THIRD, true);
        tend(janitors);
        world.pass(85 * SECOND);
        tend(janitors);
        assertThat(applied(key, payment)).isNotEqualTo(paid);
    }

    @Test
    void aRestoreKeepsTheHorizonAndTheTimeSinceItsBackupAgesNoKey() {
        payAt(RuleVersion.LATEST);
        world.age(40 * DAY);
        TransactionId paid = applied(key, payment);
        List<Long> before = horizons(world);
        world.pass(6 * DAY);
        restore();
        world.await(gateway.advanceTime(world.date(LOSER)));
        assertThat(horizons(world)).isEqualTo(before).doesNotContain(0L);
        world.age(0);
        assertLasts(paid, 32);
    }

    @Test
    void theUpgradeBringsNoKeyBackAndForgetsNoneEarly() {
        open(RuleVersion.V0_5);
        world.age(0);
        TransactionId expired = applied(key("early"), payment);
        world.age(20 * DAY);
        TransactionId paid = applied(key, payment);
        world.age(13 * DAY);
        List<Long> before = horizons(world);
        world.follow(RuleVersion.V0_6);
        world.shards.forEach(shard -> world.send(world.shards.indexOf(shard), new Command.Tick()));
        assertThat(horizons(world)).isEqualTo(before);
        assertThat(applied(key("early"), payment)).isNotEqualTo(expired);
        assertLasts(paid, 32 - 13);
    }

    @Test
    void aShardThatHasYetToHearOfVersion6IgnoresACommandToForget() {
        TransactionId paid = payAt(RuleVersion.V0_5);
        world.send(LOSER, new Command.ForgetKeys(world.date(LOSER)));
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @Test
    void keysStillExpireAfterShard0IsForcedOnAnOldCopy() {
        open(RuleVersion.LATEST);
        world.age(0);
        world.age(40 * DAY);
        surviving = loser.entries();
        TransactionId paid = applied(key, payment);
        world.age(3 * DAY);
        loser.loseAllBut(surviving);
        mend();
        assertLasts(paid, 32);
        assertThat(horizons(world)).containsOnly(horizons(world).getFirst());
    }

    /** The copy has seen none of the time between the two uses, and only the key's shard was told to forget the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyFromBeforeTwoUsesOfAKeyIsGivenTheSecond(boolean annPaysFirst) {
        open(RuleVersion.LATEST);
        String cy = account("cy", THIRD);
        world.await(gateway.createAccount(new AccountDefinition(cy, AccountKind.CUSTOMER, USD, FUNDS, 0)));
        Operation ofCy = new Operation.Payment(cy, shop, 100, 0, USD, Metadata.NONE);
        Operation second = annPaysFirst ? ofCy : payment;
        applied(key, annPaysFirst ? payment : ofCy);
        world.age(31 * DAY);
        world.pass(2 * DAY);
        world.send(LOSER, new Command.ForgetKeys(world.date(LOSER) - 32 * DAY));
        TransactionId paid = applied(key, second);
        loser.loseAllBut(surviving);
        mend();
        assertThat(world.await(gateway.notifyByKey(key, REFUND))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertLasts(paid, 32);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatMissedAKeysExpiryGivesNoRefundToItsNextPayment(boolean aNoticeNamedTheFirst) {
        open(RuleVersion.LATEST);
        world.age(40 * DAY);
        applied(key, payment);
        if (aNoticeNamedTheFirst) world.await(gateway.notifyByKey(key, Fact.SUCCEEDED));
        world.age(32 * DAY - 30 * SECOND);
        surviving = loser.entries();
        world.age(60 * SECOND);
        applied(key, payment);
        loser.loseAllBut(surviving);
        mend();
        assertThat(world.await(gateway.notifyByKey(key, REFUND))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertThat(balance(shop)).isEqualTo(200);
    }

    @Test
    void aSearchForLostReservationsLeavesOutAForgottenResultThatIsStillStored() {
        payAt(RuleVersion.LATEST);
        Query search = new Query.ImpliedReservations(new Doubt(LOSER, 1, 0, world.genesis, 1L), Long.MAX_VALUE,
                new byte[0]);
        assertThat(((Reply.Parcels) world.ask(SURVIVOR, search)).parcels()).hasSize(1);
        Runnable putBack = keepResults(SURVIVOR);
        world.age(33 * DAY);
        putBack.run();
        assertThat(((Reply.Parcels) world.ask(SURVIVOR, search)).parcels()).isEmpty();
    }

    @Test
    void aShardThatHasYetToGetSlotsHoldsNoKeyBack() {
        World grown = new World(1, LedgerRules.defaults(1), 1, 2);
        grown.age(0);
        grown.age(20 * DAY);
        grown.await(grown.newGateway().moveSlots(0, SlotMap.SLOTS / 2, 2));
        grown.adoptMove(0, SlotMap.SLOTS / 2, 2);
        grown.age(13 * DAY);
        assertThat(horizons(grown)).allMatch(horizon -> horizon > grown.date(0) - 32 * DAY - SECOND);
    }

    @Test
    void aShardThatTheJanitorsMapLacksHoldsTheHorizonBack() {
        World grown = new World(1, LedgerRules.defaults(1), 1, 1);
        grown.age(0);
        grown.await(grown.newGateway().moveSlots(0, SlotMap.SLOTS / 2, 1));
        grown.age(33 * DAY);
        assertThat(horizons(grown)).containsOnly(0L);
        grown.send(1, new Command.Tick());
        grown.age(0);
        assertThat(horizons(grown)).doesNotContain(0L);
    }

    @Test
    void eachOfAThousandShardsLogsOneCommandToForgetIn84Seconds() {
        World large = new World(1, LedgerRules.defaults(1), 1000, 0);
        large.age(0);
        large.pass(33 * DAY);
        Janitor janitor = new Janitor(large.newGateway(), 0);
        for (int second = 0; second < 200; second += 10) {
            for (int shard = 0; shard < 1000; shard++)
                large.send(shard, new Command.Tick());
            janitor.run();
            large.pass(9 * SECOND);
        }
        assertThat(horizons(large)).containsOnly(horizons(large).getFirst());
        assertThat(large.shards).map(shard -> shard.commands().filter(Command.ForgetKeys.class::isInstance).count())
                .containsOnly(3L);
    }

    private TransactionId payAt(RuleVersion version) {
        open(version);
        world.age(0);
        return applied(key, payment);
    }

    private void stop(int shard, long micros) {
        world.pass(micros);
        world.restart(shard);
        world.age(0);
        world.await(gateway.advanceTime(world.date(shard)));
    }

    private void assertLasts(TransactionId paid, int days) {
        world.age(days * DAY - DAY / 2);
        assertThat(world.await(gateway.findByKey(key))).get().isInstanceOfSatisfying(Outcome.Applied.class,
                found -> assertThat(((Tracked) found.value()).recorded().id()).isEqualTo(paid));
        world.age(DAY);
        assertThat(applied(key, payment)).isNotEqualTo(paid);
    }

    /** A store may keep expired rows for as long as it likes. */
    private Runnable keepResults(int shard) {
        List<Runnable> puts = new ArrayList<>();
        world.store(shard).scan(Table.RESULTS, new byte[0],
                (row, value) -> puts.add(() -> world.store(shard).put(Table.RESULTS, row, value)));
        return () -> puts.forEach(Runnable::run);
    }

    private int rowsOfKeys() {
        var rows = new AtomicInteger();
        for (SimulatedShard shard : world.shards) {
            for (Table table : List.of(Table.CLAIMS, Table.RESULTS))
                shard.store.scan(table, new byte[0], (_, _) -> rows.incrementAndGet() > 0);
        }
        return rows.get();
    }

    private static List<Long> horizons(World of) {
        return of.shards.stream().map(shard -> Header.keyHorizon(shard.store, of.rules)).toList();
    }
}
