package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** The shard of some keys loses the end of its log, while their transactions survive on another. */
final class LostReservationsTest {
    private static final int LOSER = 0;
    private static final int SURVIVOR = 1;
    private static final String USD = "USD";
    private static final Metadata NOTE = new Metadata(List.of(new Metadata.Label("order", "7")));

    private record Done(Operation operation, Recorded recorded) {}

    private final World world = new World(1, LedgerRules.defaults(1), 3, 0);
    private final Gateway gateway = world.newGateway();
    private final Janitor janitor = new Janitor(gateway, LOSER);
    private final String ann = name("ann", id -> world.map.shardOf(SlotMap.slotOf(id)) == SURVIVOR);
    private final String shop = name("shop", id -> world.map.shardOf(SlotMap.slotOf(id)) == LOSER);
    private final Operation payment = new Operation.Payment(ann, shop, 100, 3, USD, NOTE);
    private final Map<String, Done> done = new LinkedHashMap<>();
    private int surviving;

    @BeforeEach
    void open() {
        // A shard can go back from these rules, so a test may go on with any.
        world.follow(RuleVersion.V0_4);
        world.await(gateway.createAccount(new AccountDefinition(ann, AccountKind.CUSTOMER, USD, 1_000_000, 0)));
        world.await(gateway.createAccount(new AccountDefinition(shop, AccountKind.MERCHANT, USD, 0, 0)));
        submit(payment);
        surviving = world.shards.get(LOSER).entries();
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void everyKindOfForceRequestIsReplayedAndStillBoundToItsKey(RuleVersion version) {
        world.follow(version);
        TransactionId paid = submit(payment);
        submit(new Operation.Refund(paid, "", 10, NOTE));
        submit(new Operation.Refund(paid, "re_own", 10, Metadata.NONE));
        submit(new Operation.Reversal(submit(new Operation.Transfer("funding:USD", ann, 5, USD, NOTE)), NOTE));
        submit(new Operation.Legs(List.of(new Leg(shop, USD, 9), new Leg(ann, USD, -9)), NOTE));
        submit(new Operation.Capture(submit(new Operation.Hold(ann, shop, 50, USD, 600, NOTE)), 40, 1, NOTE));
        submit(new Operation.Release(submit(new Operation.Hold(ann, shop, 50, USD, 700, Metadata.NONE))));
        submit("{" + shop + "}tagged", payment);
        submit("{" + name("basket", tag -> isLosers("{" + tag + "}")) + "}tagged", payment);

        force();
        tend();

        assertReplayed();
        Operation other = new Operation.Payment(ann, shop, 101, 3, USD, NOTE);
        done.keySet().forEach(key -> assertThat(world.await(gateway.submit(key, other)))
                .isEqualTo(new Outcome.Refused<>(Refusal.of(Refusal.Reason.IDEMPOTENCY_KEY_REUSED), false)));
        submit(payment);
    }

    @Test
    void everyKindOfCardForceRequestIsReplayedAfterItsReservationIsLost() {
        world.follow(RuleVersion.V0_6);
        List<Split> splits = List.of(new Split(shop, 40, 1));
        TransactionId paid = submit(new Operation.Sale(splits, false, "acme", ann, USD, NOTE));
        submit(new Operation.Sale(splits, true, null, ann, USD, NOTE));
        submit(new Operation.Refund(paid, "re_own", 10, NOTE, IfShort.OWE, shop));
        submit(new Operation.Reversal(submit(new Operation.Transfer(ann, "fees:USD", 5, USD, NOTE, IfShort.OWE)), NOTE,
                IfShort.OWE));
        submit(new Operation.Capture(submit(new Operation.Hold(ann, shop, 50, USD, 600, NOTE, "acme")), 40, 1,
                Metadata.NONE,
                splits));
        submit(new Operation.Transfer(ann, "funding:USD", 50, USD, NOTE, IfShort.MOVE_LESS, 7L));
        submit(new Operation.Transfer(ann, "funding:USD", 5_000_000, USD, NOTE, IfShort.MOVE_LESS));
        force();
        tend();
        assertReplayed();
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aKeyWithNoReservationWaitsUntilEveryOtherShardHasBeenSearched(RuleVersion version) {
        world.follow(version);
        String key = name("lost", this::isLosers);
        submit(key, payment);
        force();
        world.setReachable(SURVIVOR, false);
        tend();
        world.restart(LOSER);
        world.setReachable(SURVIVOR, true);

        assertThatThrownBy(() -> world.await(gateway.submit(key, payment))).isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> world.await(gateway.findByKey(key))).isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> world.await(gateway.moveSlots(0, 1, SURVIVOR))).isInstanceOf(Unavailable.class);
        tend();
        assertReplayed();
    }

    @ParameterizedTest
    @CsvSource({"0, V0_4", "1, V0_4", "0, V0_5", "1, V0_5"})
    void aSecondStepThatANodeHeldBackPaysNothing(int executor, RuleVersion version) {
        world.follow(version);
        String key = name("held", this::isLosers);
        Operation operation = new Operation.Transfer("funding:USD", executor == LOSER ? shop : ann, 5, USD, NOTE);
        KeyHash hash = KeyHash.of(Hashes.sha256(), key);
        Reply reserved = world.send(LOSER,
                new Command.ReserveKey(hash, Fingerprints.of(Hashes.sha256(), operation), executor, null));
        force();
        tend();
        assertThat(world.await(gateway.submit(key, operation))).isInstanceOf(Outcome.Applied.class);
        Command held = new Command.Execute(hash, ((Reply.Reserved) reserved).time(), operation, List.of(), List.of());
        long password = ((Reply.Barred) world.send(executor, held)).password();
        // The password alone does not let it through.
        Reply reply = world.send(executor, new Command.Pass(password, 0), held);
        assertThat(reply).isEqualTo(new Reply.Lapsed());
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aSecondLossDuringTheSearchKeepsTheFirstOnesStart(RuleVersion version) {
        world.follow(version);
        IntStream.range(0, 1500).forEach(_ -> submit(payment));
        force();
        world.await(gateway.snapshot());
        surviving = world.shards.get(LOSER).entries();
        force();
        tend();
        assertReplayed();
    }

    private void assertReplayed() {
        done.forEach((key, then) -> assertThat(world.await(gateway.submit(key, then.operation)))
                .isEqualTo(new Outcome.Applied<>(then.recorded, true)));
    }

    private void force() {
        world.shards.get(LOSER).loseAllBut(surviving);
        world.shards.get(LOSER).inform(janitor);
    }

    private void tend() {
        // This release mends nothing at version 4.
        if (world.shards.get(LOSER).version == RuleVersion.V0_4) world.follow(RuleVersion.LATEST);
        for (int round = 0; round < 3; round++) {
            janitor.run();
            world.pass(1_000_000);
        }
    }

    private TransactionId submit(Operation operation) {
        return submit(name("key-" + done.size() + "-", this::isLosers), operation);
    }

    private TransactionId submit(String key, Operation operation) {
        Recorded recorded = ((Outcome.Applied<Recorded>) world.linked(world.await(gateway.submit(key, operation))))
                .value();
        assertThat(recorded.shard()).isEqualTo(SURVIVOR);
        done.put(key, new Done(operation, recorded));
        return recorded.id();
    }

    private boolean isLosers(String key) {
        return world.map.shardOf(KeyHash.of(Hashes.sha256(), key).slot()) == LOSER;
    }

    private static String name(String prefix, Predicate<String> wanted) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> prefix + i).filter(wanted).findFirst().orElseThrow();
    }
}
