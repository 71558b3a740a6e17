package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.WholeTimeline;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.state.RuleVersion;

/** Every shard goes back to a backup, and callers send again what they had sent since, with the ids they were given. */
final class RestoreTest {
    private static final String USD = "USD";
    private static final Metadata NONE = Metadata.NONE;
    private static final Operation PAYMENT = new Operation.Payment("ann", "shop", 100, 10, USD, NONE);
    private static final Fact FAILED = new Fact(Fact.Type.PAYMENT_FAILED, "", 0);

    private final World world = new World(1, LedgerRules.defaults(1), 3, 1);
    private final Map<String, Operation> sent = new LinkedHashMap<>();
    private Gateway gateway = world.newGateway();
    private List<Integer> backup = List.of();

    @BeforeEach
    void open() {
        // A shard can go back from these rules, so a test may go on with any.
        world.follow(RuleVersion.V0_4);
        world.await(gateway.createAccount(new AccountDefinition("ann", AccountKind.CUSTOMER, USD, 1000, 0)));
        world.await(gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, USD, 0, 0)));
        backup = world.shards.stream().map(SimulatedShard::entries).toList();
        world.follow(RuleVersion.LATEST);
    }

    /** With a shard added after the backup, the lost ids name a shard that the restored ledger lacks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resendingInOrderGivesTheSameBalances(boolean grown) {
        if (grown) grow();
        send(new Operation.Refund(send(PAYMENT), "", 30, NONE));
        TransactionId captured = send(new Operation.Capture(send(hold()), 40, 4, NONE));
        send(new Operation.Refund(captured, "re_1", 10, NONE));
        send(new Operation.Release(send(hold())));
        send(new Operation.Reversal(send(new Operation.Transfer("ann", "shop", 7, USD, NONE)), NONE));
        send(new Operation.Reversal(
                send(new Operation.Legs(List.of(new Leg("ann", USD, -9), new Leg("shop", USD, 9)), NONE)),
                NONE));
        List<Object> before = accounts();

        restore();
        for (boolean again : List.of(false, true)) {
            sent.forEach((key, operation) -> assertThat(world.await(gateway.submit(key, operation))).as(key)
                    .isInstanceOf(Outcome.Applied.class).matches(outcome -> outcome.replayed() == again));
            assertThat(accounts()).isEqualTo(before);
        }
    }

    @Test
    void aLostIdRecordsNothingUntilItsRequestIsSentAgain() {
        TransactionId lost = send(PAYMENT);
        Operation refund = new Operation.Refund(lost, "", 30, NONE);
        restore();
        assertThatThrownBy(() -> world.await(gateway.submit("refund", refund)))
                .isInstanceOfSatisfying(Unavailable.class, wait -> assertThat(wait.namesLostId()).isTrue());
        assertThatThrownBy(() -> world.await(gateway.notify(lost, FAILED))).isInstanceOf(Unavailable.class);
        assertThat(world.await(gateway.find(lost))).isEmpty();

        Recorded again = applied("key-0", PAYMENT);
        assertThat(again.id()).isNotEqualTo(lost);
        assertThat(world.await(gateway.find(lost)).orElseThrow().recorded()).isEqualTo(again);
        applied("refund", refund);
        assertThat(world.await(WholeTimeline.of(gateway, lost))).hasSize(2);
        assertThat(world.await(gateway.notify(lost, FAILED))).isEqualTo(Delivery.APPLIED);
    }

    @Test
    void aLostIdWhoseRequestIsNowRefusedFindsNothing() {
        TransactionId lost = send(PAYMENT);
        restore();
        applied("spend", new Operation.Transfer("ann", "funding:USD", 1000, USD, NONE));
        assertThat(world.await(gateway.submit("key-0", PAYMENT))).isInstanceOf(Outcome.Refused.class);
        assertThat(world.await(gateway.submit("refund", new Operation.Refund(lost, "", 30, NONE))))
                .isEqualTo(new Outcome.Refused<>(Refusal.of(Refusal.Reason.PAYMENT_NOT_FOUND), false));
        assertThat(world.await(gateway.notify(lost, FAILED))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    @Test
    void aLostIdDoesNotLeadToALaterUseOfItsKey() {
        TransactionId lost = send(PAYMENT);
        restore();
        applied("key-0", PAYMENT);
        world.age(TimeUnit.DAYS.toMicros(33));
        applied("key-0", new Operation.Payment("ann", "shop", 500, 0, USD, NONE));
        assertThat(world.await(gateway.find(lost))).isEmpty();
        assertThat(world.await(gateway.notify(lost, FAILED))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertIdLost(refundOf(lost));
    }

    @Test
    void eachNoticeForAPaymentThatIsNowRefusedIsListedUnderItsOwnId() {
        List<TransactionId> lost = List.of(send(PAYMENT), send(PAYMENT), send(PAYMENT));
        restore();
        applied("spend", new Operation.Transfer("ann", "funding:USD", 1000, USD, NONE));
        sent.forEach((key, operation) -> assertThat(world.await(gateway.submit(key, operation)))
                .isInstanceOf(Outcome.Refused.class));
        for (int round = 0; round < 2; round++) {
            lost.forEach(id -> assertThat(world.await(gateway.notify(id, FAILED))).isEqualTo(Delivery.UNKNOWN_PAYMENT));
        }
        assertListed(lost);
    }

    @Test
    void anIdOfALostShardFindsNothingUntilItsRequestIsSentAgain() {
        grow();
        TransactionId lost = send(PAYMENT);
        restore();
        assertThat(world.await(gateway.find(lost))).isEmpty();
        Recorded again = applied("key-0", PAYMENT);
        assertThat(world.await(gateway.find(lost)).orElseThrow().recorded()).isEqualTo(again);
    }

    @Test
    void anIdOfALostShardThatCarriesNoKeyFindsNothingAndItsNoticeIsListed() {
        grow();
        TransactionId lost = withoutKey(applied("old", PAYMENT));
        restore();
        assertThat(world.await(gateway.find(lost))).isEmpty();
        assertIdLost(refundOf(lost));
        assertThat(world.await(gateway.notify(lost, FAILED))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertListed(List.of(lost));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayWithAnOldMapTakesNoIdOfANewShardForLost(boolean keyed) {
        world.follow(RuleVersion.V0_4);
        World.Node old = world.new Node();
        grow();
        if (!keyed) world.follow(RuleVersion.V0_3);
        TransactionId id = send(PAYMENT);
        world.follow(RuleVersion.LATEST);
        assertThat(world.await(old.gateway.find(id))).isPresent();
        assertThat(world.await(old.gateway.submit("refund", new Operation.Refund(id, "", 30, NONE))))
                .isInstanceOf(Outcome.Applied.class);
        assertThat(world.await(old.gateway.notify(id, Fact.SUCCEEDED))).isEqualTo(Delivery.APPLIED);
        world.setReachable(1, false);
        assertThat(world.await(old.gateway.find(id))).isPresent();
    }

    @Test
    void aLostIdThatCarriesNoKeyIsRefusedForGoodAndItsReplacementWorks() {
        world.follow(RuleVersion.V0_3);
        TransactionId payment = send(PAYMENT);
        TransactionId hold = send(hold());
        TransactionId transfer = send(new Operation.Transfer("ann", "shop", 7, USD, NONE));
        restore();
        world.follow(RuleVersion.LATEST);
        Recorded again = applied("key-0", PAYMENT);

        List.of(refundOf(payment), new Operation.Capture(hold, 40, 4, NONE), new Operation.Release(hold),
                new Operation.Reversal(transfer, NONE)).forEach(this::assertIdLost);
        applied("new", refundOf(again.id()));
    }

    @Test
    void aLostIdIsRefusedForGoodIfItsRequestIsSentAgainAfterTheRetention() {
        TransactionId lost = send(PAYMENT);
        restore();
        world.await(gateway.snapshot());
        world.age(TimeUnit.DAYS.toMicros(33));
        Recorded again = applied("key-0", PAYMENT);
        assertIdLost(refundOf(lost));
        applied("new", refundOf(again.id()));
    }

    /** Sending the request again, as a 503 would advise, would pay it twice. */
    @Test
    void aLostIdIsRefusedForGoodOnceItsReplacementsKeyHasExpired() {
        TransactionId lost = send(PAYMENT);
        restore();
        applied("key-0", PAYMENT);
        world.await(gateway.snapshot());
        world.age(TimeUnit.DAYS.toMicros(33));
        world.await(gateway.snapshot());
        assertIdLost(refundOf(lost));
        assertThat(world.await(gateway.notify(lost, FAILED))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertListed(List.of(lost));
    }

    @Test
    void aLostIdDoesNotLeadToAnEarlierUseOfItsKey() {
        world.follow(RuleVersion.V0_4);
        Recorded earlier = applied("reused", PAYMENT);
        backup = world.shards.stream().map(SimulatedShard::entries).toList();
        world.await(gateway.snapshot());
        world.age(TimeUnit.DAYS.toMicros(33));
        TransactionId lost = applied("reused", new Operation.Payment("ann", "shop", 500, 0, USD, NONE)).id();
        restore();
        world.follow(RuleVersion.LATEST);

        assertThat(world.await(gateway.findByKey("reused"))).as("the restored ledger still has the key").isPresent();
        assertThat(world.await(gateway.find(lost))).isEmpty();
        assertIdLost(refundOf(lost));
        assertThat(world.await(WholeTimeline.of(gateway, earlier.id()))).hasSize(1);
    }

    private void assertIdLost(Operation operation) {
        for (boolean again : List.of(false, true)) {
            assertThat(world.await(gateway.submit(operation.getClass().getSimpleName(), operation)))
                    .isEqualTo(new Outcome.Refused<>(Refusal.of(Refusal.Reason.ID_LOST), again));
        }
    }

    private static Operation refundOf(TransactionId payment) {
        return new Operation.Refund(payment, "", 30, NONE);
    }

    private static TransactionId withoutKey(Recorded made) {
        return TransactionId.of(made.shard(), made.position(), made.time(), KeyHash.NO_PREFIX);
    }

    private void assertListed(List<TransactionId> payments) {
        assertThat(world.await(gateway.cases(true, null, 100)).data()).map(listed -> listed.raised().subject())
                .containsExactlyInAnyOrderElementsOf(
                        payments.stream().map(id -> new Ids(world.rules).format(Ids.PAYMENT, id)).toList());
    }

    private void grow() {
        world.endBackfills();
        world.await(gateway.moveSlots(0, SlotMap.SLOTS, 3));
        world.adoptMove(0, SlotMap.SLOTS, 3);
        gateway = world.newGateway();
    }

    private void restore() {
        for (int shard = 0; shard < backup.size(); shard++) {
            world.shards.get(shard).goBackTo(backup.get(shard));
        }
        world.pass(TimeUnit.MINUTES.toMicros(1));
        world.setReachable(3, false);
        world.map = world.genesis;
        gateway = world.newGateway();
    }

    private List<Object> accounts() {
        return Stream.of("ann", "shop", "fees:USD").map(id -> world.await(gateway.account(id)).orElseThrow())
                .<Object>map(view -> List.of(view.balance(), view.held())).toList();
    }

    private static Operation hold() {
        return new Operation.Hold("ann", "shop", 50, USD, 600, NONE);
    }

    private TransactionId send(Operation operation) {
        String key = "key-" + sent.size();
        sent.put(key, operation);
        return applied(key, operation).id();
    }

    private Recorded applied(String key, Operation operation) {
        return ((Outcome.Applied<Recorded>) world.linked(world.await(gateway.submit(key, operation)))).value();
    }
}
