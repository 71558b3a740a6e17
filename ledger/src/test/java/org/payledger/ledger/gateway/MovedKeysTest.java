package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Header;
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
        run(daysBefore * DAY);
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
    void alsoAStopThatComesAfterItsClaimWasCopied(boolean whileItsSlotIsPaused) {
        String key = paidOn(1);
        move(0);
        moveWithAStop(5 * DAY, whileItsSlotIsPaused);
        assertLasts(key, 32);
    }

    /** After over a week the source does not believe the date, so the stop is no gap there yet. */
    @Test
    void alsoAStopAfterWhichItsShardsTimeIsStillBehind() {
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
        move(0);
        move(1);
        assertLasts(key, 32 - 5);
    }

    /** The target may have dropped rows by then, and each of its replicas others. */
    @Test
    void anOldTargetBringsNoExpiredKeyBack() {
        move(0);
        String key = paidOn(0);
        run(30 * DAY);
        stop(1, 5 * DAY);
        long horizon = Header.keyHorizon(world.store(2), LedgerRules.defaults(1));
        move(1);
        assertThat(Header.keyHorizon(world.store(2), LedgerRules.defaults(1))).isGreaterThanOrEqualTo(horizon);
        assertThat(isReplayed(key)).isFalse();
    }

    @Test
    void alsoOnAnOldTarget() {
        move(0);
        run(40 * DAY);
        String key = paidOn(1);
        run(20 * DAY);
        stop(1, 5 * DAY);
        long horizon = Header.keyHorizon(world.store(2), LedgerRules.defaults(1));
        move(1);
        stop(2, 0);
        run(4 * DAY);
        assertThat(Header.keyHorizon(world.store(2), LedgerRules.defaults(1))).isBetween(horizon, horizon + DAY / 24);
        assertLasts(key, 32 - 20 - 4);
    }

    @Test
    @ExpectedToFail(value = "its horizon cannot go back, so the key gets 503", withExceptions = AssertionError.class)
    void alsoIfTheOldTargetsHorizonHasPassedTheKey() {
        String key = passedByItsTarget();
        assertThatNoException().isThrownBy(() -> isReplayed(key));
        assertLasts(key, 32 - 29);
    }

    @Test
    void aKeyThatItsTargetHasPassedDoesNotPayAgain() {
        String key = passedByItsTarget();
        world.restart(2);
        assertThat(isReplayed(key + "-2")).isFalse();
        assertIsRefusedFor(key, 31 - 29);
    }

    @Test
    void norOnceItHasMovedOn() {
        String key = passedByItsTarget();
        world.await(world.newGateway().moveSlots(HALF, SlotMap.SLOTS, 3));
        world.adoptMove(HALF, SlotMap.SLOTS, 3);
        assertIsRefusedFor(key, 31 - 29);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfItsSourceIsDownForAKeysLifeDuringTheMove(boolean whileItsSlotIsPaused) {
        String key = paidOn(1);
        move(0);
        moveWithAStop(40 * DAY, whileItsSlotIsPaused);
        assertIsRefusedFor(key, 31);
    }

    @Test
    void aStopOfUnderAWindowDelaysNoExpiredKey() {
        move(0);
        String key = paidOn(1);
        run(33 * DAY);
        stop(1, DAY / 2);
        move(1);
        assertThat(isReplayed(key)).isFalse();
    }

    private String passedByItsTarget() {
        move(0);
        String key = paidOn(1);
        run(29 * DAY);
        stop(1, 5 * DAY);
        move(1);
        return key;
    }

    private void assertIsRefusedFor(String key, int days) {
        assertThatThrownBy(() -> isReplayed(key)).isInstanceOf(Unavailable.class);
        run(days * DAY - DAY / 24);
        assertThatThrownBy(() -> isReplayed(key)).isInstanceOf(Unavailable.class);
        run(4 * DAY);
        assertThat(isReplayed(key)).isFalse();
        assertThat(isReplayed(key)).isTrue();
    }

    private void assertLasts(String key, int days) {
        run((days - 1) * DAY);
        assertThat(isReplayed(key)).isTrue();
        run(2 * DAY);
        assertThat(isReplayed(key)).isFalse();
    }

    /** The claim and the result are both on that shard. */
    private String paidOn(int shard) {
        String customer = LedgerScript.on(2 * shard, "customer");
        run(0);
        world.await(
                world.newGateway().createAccount(new AccountDefinition(customer, AccountKind.CUSTOMER, "USD", 0, 0)));
        String key = "{" + customer + "}top-up";
        assertThat(isReplayed(key)).isFalse();
        return key;
    }

    private boolean isReplayed(String key) {
        var topUp = new Order.Transfer("funding:USD", key.substring(1, key.indexOf('}')), 5, "USD", Metadata.NONE);
        return world.await(world.newGateway().submit(key, topUp)).replayed();
    }

    private void move(int source) {
        world.await(world.newGateway().moveSlots(source * HALF, (source + 1) * HALF, 2));
        world.adoptMove(source * HALF, (source + 1) * HALF, 2);
    }

    private void stop(int shard, long micros) {
        world.pass(micros);
        world.restart(shard);
        run(0);
    }

    private void run(long micros) {
        world.pass(micros);
        IntStream.range(0, world.map().shards()).forEach(shard -> world.await(world.newGateway().tick(shard)));
    }
}
