package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.simulation.World;

/** A key lasts 32 days of its shard's running, also once it has moved. Shards 0 and 1 give all their slots to shard 2. */
final class MovedKeysTest {
    private static final long DAY = LedgerScript.DAY;
    private static final int HALF = SlotMap.SLOTS / 2;

    private final World world = new World(1, LedgerRules.defaults(1), 2, 2);

    /** After 30 days of running, the stop has put the key beyond what the other source still knows. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "0, 30", "1, 30"})
    void aKeyKeepsItsShardsDowntime(int source, int daysBefore) {
        String key = paidOn(source);
        world.age(daysBefore * DAY);
        stop(source, 5 * DAY);
        move(0);
        world.restart(2);
        move(1);
        assertLasts(key, 32 - daysBefore);
    }

    @Test
    void aShardThatIsDownHoldsUpNoOthersMove() {
        String key = paidOn(0);
        world.setReachable(1, false);
        move(0);
        assertThat(isReplayed(key)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovedKeyLastsItsLifeThroughAStopAfterItsReservationWasCopied(boolean whileItsSlotIsPaused) {
        String key = paidOn(1);
        move(0);
        moveWithAStop(5 * DAY, whileItsSlotIsPaused);
        assertLasts(key, 32);
    }

    /** After over a week the source does not believe the date, so the stop is no gap there yet. */
    @Test
    void aMovedKeyLastsItsLifeThroughAStopThatLeavesItsShardsTimeBehind() {
        String key = paidOn(1);
        move(0);
        moveWithAStop(10 * DAY, false);
        assertLasts(key, 32);
    }

    private void moveWithAStop(long micros, boolean whileItsSlotIsPaused) {
        var port = new HoldingPort(world.newPort());
        var held = port.hold(1, Command.Pack.class::isInstance);
        var moved = new Gateway(port, LedgerRules.defaults(1), world::map).moveSlots(HALF, SlotMap.SLOTS, 2);
        Runnable release = world.await(held);
        if (whileItsSlotIsPaused) {
            var moving = (Reply.Moving) world.send(1, new Command.BeginMove(HALF, SlotMap.SLOTS, 2));
            world.send(1, new Command.Pack(moving.move(), new byte[0]));
        }
        stop(1, micros);
        release.run();
        world.await(moved);
        world.adoptMove(HALF, SlotMap.SLOTS, 2);
    }

    @Test
    void theSourcesStopsDoNotAddUp() {
        assertStopsDoNotAddUp();
    }

    private void assertStopsDoNotAddUp() {
        String key = paidOn(1);
        stop(0, 5 * DAY);
        stop(1, 5 * DAY);
        world.await(world.newGateway().advanceTime(world.date(0)));
        move(0);
        move(1);
        assertLasts(key, 32 - 5);
    }

    /** The target may have dropped rows by then, and each of its replicas others. */
    @Test
    void anOldTargetBringsNoExpiredKeyBack() {
        move(0);
        String key = paidOn(0);
        world.age(33 * DAY);
        stop(1, 5 * DAY);
        long horizon = Header.keyHorizon(world.store(2), LedgerRules.defaults(1));
        move(1);
        assertThat(Header.keyHorizon(world.store(2), LedgerRules.defaults(1))).isGreaterThanOrEqualTo(horizon);
        assertThat(isReplayed(key)).isFalse();
    }

    @Test
    void aKeyThatMovesToAnOldTargetAfterAStopLastsTheRestOfItsLife() {
        move(0);
        world.age(40 * DAY);
        String key = paidOn(1);
        world.age(20 * DAY);
        stop(1, 5 * DAY);
        move(1);
        stop(2, 0);
        assertLasts(key, 32 - 20);
    }

    @Test
    void aMovedKeyLastsItsLifeThoughTheOldTargetsHorizonHasPassedIt() {
        move(0);
        String key = olderByTheCalendarThanItsLife();
        move(1);
        assertThat(world.await(world.newGateway().findByKey(key))).isPresent();
        assertLasts(key, 32 - 29);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyLastsThoughItsSourceIsDownForAKeysLifeDuringTheMove(boolean whileItsSlotIsPaused) {
        String key = paidOn(1);
        move(0);
        moveWithAStop(40 * DAY, whileItsSlotIsPaused);
        assertLasts(key, 32);
    }

    @Test
    void aKeyThatItsTargetPassedAtVersion5DoesNotPayAgain() {
        String key = passedByItsTargetAtVersion5();
        world.restart(0);
        assertThat(isReplayed(key + "-2")).isFalse();
        assertIsRefusedFor(key, 31 - 29);
    }

    @Test
    void aKeyThatWasPassedAtVersion5DoesNotPayAgainOnceItHasMovedOn() {
        String key = passedByItsTargetAtVersion5();
        move(1, 3);
        assertIsRefusedFor(key, 31 - 29);
    }

    @Test
    void aStopOfUnderAWindowDelaysNoExpiredKey() {
        move(0);
        String key = paidOn(1);
        world.age(33 * DAY);
        stop(1, DAY / 2);
        move(1);
        assertThat(isReplayed(key)).isFalse();
    }

    /** An import forgets old keys, though no shard has seen their time pass. */
    @Test
    void aKeyThatAnImportForgotIsNewOnceItHasMoved() {
        String key = paidOn(1);
        world.pass(40 * DAY);
        world.reboot(0);
        world.reboot(1);
        long now = world.await(world.newGateway().advanceTime(world.date(0)));
        for (int shard = 0; shard < 2; shard++)
            world.send(shard, new Command.ForgetKeys(now - LedgerRules.defaults(1).keyLifeMicros()));
        move(0);
        move(1);
        assertThat(isReplayed(key)).isFalse();
    }

    private String olderByTheCalendarThanItsLife() {
        String key = paidOn(1);
        world.age(29 * DAY);
        stop(1, 5 * DAY);
        return key;
    }

    private String passedByItsTargetAtVersion5() {
        world.follow(RuleVersion.V0_5);
        String key = olderByTheCalendarThanItsLife();
        world.follow(RuleVersion.V0_6);
        world.endBackfills();
        move(1, 0);
        return key;
    }

    private void assertIsRefusedFor(String key, int days) {
        assertThatThrownBy(() -> isReplayed(key)).isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> world.await(world.newGateway().findByKey(key))).isInstanceOf(Unavailable.class);
        world.age(days * DAY - DAY / 24);
        assertThatThrownBy(() -> isReplayed(key)).isInstanceOf(Unavailable.class);
        world.age(4 * DAY);
        assertThat(isReplayed(key)).isFalse();
        assertThat(isReplayed(key)).isTrue();
    }

    private void assertLasts(String key, int days) {
        world.age((days - 1) * DAY);
        assertThat(isReplayed(key)).isTrue();
        world.age(2 * DAY);
        assertThat(isReplayed(key)).isFalse();
    }

    /** The reservation and the result are both on that shard. */
    private String paidOn(int shard) {
        String customer = LedgerScript.on(2 * shard, "customer");
        world.age(0);
        world.await(
                world.newGateway().createAccount(new AccountDefinition(customer, AccountKind.CUSTOMER, "USD", 0, 0)));
        String key = "{" + customer + "}top-up";
        assertThat(isReplayed(key)).isFalse();
        return key;
    }

    private boolean isReplayed(String key) {
        var topUp = new Operation.Transfer("funding:USD", key.substring(1, key.indexOf('}')), 5, "USD", Metadata.NONE);
        return world.await(world.newGateway().submit(key, topUp)).replayed();
    }

    private void move(int source) {
        move(source, 2);
    }

    private void move(int half, int target) {
        world.await(world.newGateway().moveSlots(half * HALF, (half + 1) * HALF, target));
        world.adoptMove(half * HALF, (half + 1) * HALF, target);
    }

    private void stop(int shard, long micros) {
        world.pass(micros);
        world.restart(shard);
        world.age(0);
    }
}
