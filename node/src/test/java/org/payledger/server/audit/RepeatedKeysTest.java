package org.payledger.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.recovery.OldLossReview;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A mending has rebuilt a reservation in a slot that is not its key's, and the true reservation is gone. */
@Timeout(120)
final class RepeatedKeysTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMisplacedReservationHidesNoSecondRefund(boolean isOfUnknownSlot, @TempDir Path directory) {
        try (Rig rig = new Rig(directory, 1)) {
            rig.call(gateway -> gateway.createAccount(new AccountDefinition("c", AccountKind.CUSTOMER, "USD", 100, 0)));
            rig.call(gateway -> gateway.createAccount(new AccountDefinition("m", AccountKind.MERCHANT, "USD", 0, 0)));
            Recorded paid = applied(rig, "sale", new Operation.Payment("c", "m", 100, 0, "USD", Metadata.NONE));
            Operation refund = new Operation.Refund(paid.id(), "", 1, Metadata.NONE);
            String key = name("refund", text -> Rig.SLOTS.shardOf(hash(text).slot()) != paid.shard());
            Recorded first = applied(rig, key, refund);
            forceAndMend(rig, paid.shard());
            misplaceReservation(rig, hash(key), isOfUnknownSlot ? KeyHash.UNKNOWN_SLOT : SlotMap.slotOf("c"),
                    paid.shard());
            assertThat(rig.verify().findings()).isEmpty();

            assertThat(applied(rig, key, refund).id()).isNotEqualTo(first.id());
            assertFound(rig, first);
        }
    }

    @Test
    void aSecondPaymentOnAnotherShardIsFound(@TempDir Path directory) {
        payAgainOnAnotherShard(directory, RuleVersion.V0_4);
    }

    @Test
    void aSecondPaymentOnAnotherShardIsFoundThoughTheFirstDoesNotTellItsTag(@TempDir Path directory) {
        payAgainOnAnotherShard(directory, RuleVersion.V0_3);
    }

    @Test
    void aSecondPaymentOfATaggedKeyWhoseSlotHasMovedIsFound(@TempDir Path directory) {
        payAgainAfterTheTagLeft(directory, false);
    }

    @Test
    void aSecondPaymentIsFoundThoughAMendingTookItsTaggedKeyForAPlainOne(@TempDir Path directory) {
        payAgainAfterTheTagLeft(directory, true);
    }

    @Test
    void amongResultsThatFillTheScratchFileOnlyTheOlderUseOfARetainedKeyIsNamed(@TempDir Path directory) {
        List<RepeatedKeys.Use> found = new ArrayList<>();
        try (var repeats = new RepeatedKeys(directory.resolve("scratch"))) {
            for (int i = 1; i <= 400_000; i++)
                repeats.add(result("key-" + i, i, 0, i));
            repeats.add(result("key-10", 500_000, 1, 1));
            repeats.add(result("key-11", 500_000, 1, 2));
            repeats.add(result("key-12", 12, 0, 12));
            repeats.find(10, found::add);
        }
        assertThat(found).containsExactly(new RepeatedKeys.Use(hash("key-11").digest(), 11, 0, 11));
        assertThat(directory).isEmptyDirectory();
    }

    private static byte[] result(String key, long reservationTime, int shard, long position) {
        return Objects.requireNonNull(
                RepeatedKeys.packer(Table.RESULTS, shard, 1).pack(RowKeys.result(reservationTime, hash(key).digest()),
                        Codec.of(KeyResult.class).encode(new KeyResult.Posted(position))))
                .bytes();
    }

    /** The mending of the payee's home does the guessing. */
    private static void payAgainOnAnotherShard(Path directory, RuleVersion madeBy) {
        try (Rig rig = new Rig(directory, 1)) {
            rig.ledger.follow(madeBy);
            Operation.Transfer transfer = openAccounts(rig);
            String key = name("order", text -> Rig.SLOTS.shardOf(hash(text).slot()) == 2);
            Recorded first = applied(rig, key, transfer);
            rig.ledger.follow(RuleVersion.LATEST);
            forceAndMend(rig, 1);
            move(rig, transfer.from(), 2);
            rig.ledger.announce(rig.nodes.getFirst().settledSlots().orElseThrow());
            loseReservation(rig, key, 2);
            assertThat(applied(rig, key, transfer).shard()).isNotEqualTo(first.shard());
            assertFound(rig, first);
        }
    }

    /** The tag's slot is with the payer at first, so the result leaves it out. */
    private static void payAgainAfterTheTagLeft(Path directory, boolean isGuessed) {
        try (Rig rig = new Rig(directory, 1)) {
            Operation.Transfer transfer = openAccounts(rig);
            String tag = account("basket", 2);
            String key = name("{" + tag + "}",
                    text -> Rig.SLOTS.shardOf(KeyHash.untaggedSlot(hash(text).digest())) == 1);
            move(rig, tag, 0);
            Recorded first = applied(rig, key, transfer);
            if (isGuessed) forceAndMend(rig, 1);
            move(rig, tag, 2);
            loseReservation(rig, key, 2);
            assertThat(applied(rig, key, transfer).id()).isNotEqualTo(first.id());
            assertFound(rig, first);
        }
    }

    private static void assertFound(Rig rig, Recorded first) {
        Verification.Report report = rig.verify();
        assertThat(report.unchecked()).isEmpty();
        assertThat(report.findings()).singleElement().satisfies(
                finding -> assertThat(finding.sentence()).contains(Rig.IDS.format(first), "second payment"));
    }

    /** Returns a transfer from shard 0 to shard 1. */
    private static Operation.Transfer openAccounts(Rig rig) {
        String payer = account("c", 0);
        String payee = account("m", 1);
        rig.call(gateway -> gateway.createAccount(new AccountDefinition(payer, AccountKind.CUSTOMER, "USD", 100, 0)));
        rig.call(gateway -> gateway.createAccount(new AccountDefinition(payee, AccountKind.MERCHANT, "USD", 0, 0)));
        return new Operation.Transfer(payer, payee, 1, "USD", Metadata.NONE);
    }

    private static void move(Rig rig, String account, int target) {
        rig.moveSlots(SlotMap.slotOf(account), SlotMap.slotOf(account) + 1, target);
    }

    private static void loseReservation(Rig rig, String key, int owner) {
        synchronized (rig.ledger) {
            rig.nodes.getFirst().stores.get(owner).delete(Table.CLAIMS, RowKeys.key(hash(key)));
        }
    }

    private static String account(String prefix, int shard) {
        return name(prefix, id -> Rig.SLOTS.shardOf(SlotMap.slotOf(id)) == shard);
    }

    private static String name(String prefix, Predicate<String> wanted) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> prefix + i).filter(wanted).findFirst().orElseThrow();
    }

    /** It also waits for the review that follows, which would give back a reservation that a test took meanwhile. */
    private static void forceAndMend(Rig rig, int shard) {
        rig.ledger.force(shard);
        Janitor janitor = rig.call(gateway -> completedFuture(new Janitor(gateway, shard)));
        for (boolean isMended = false; !isMended;) {
            isMended = rig.call(gateway -> {
                janitor.noteForcedQuorums(1);
                janitor.run();
                return gateway.calls.read(shard, new Query.GetRegister(OldLossReview.REGISTER))
                        .thenApply(reply -> ((Reply.Value) reply).register().version() > 0);
            });
        }
    }

    private static void misplaceReservation(Rig rig, KeyHash key, int slot, int shard) {
        synchronized (rig.ledger) {
            Store owner = rig.nodes.getFirst().stores.get(Rig.SLOTS.shardOf(key.slot()));
            rig.nodes.getFirst().stores.get(shard).put(Table.CLAIMS, RowKeys.key(new KeyHash(slot, key.digest())),
                    Objects.requireNonNull(owner.get(Table.CLAIMS, RowKeys.key(key))));
            owner.delete(Table.CLAIMS, RowKeys.key(key));
        }
    }

    private static KeyHash hash(String key) {
        return KeyHash.of(Hashes.sha256(), key);
    }

    private static Recorded applied(Rig rig, String key, Operation operation) {
        return ((Outcome.Applied<Recorded>) rig.call(gateway -> gateway.submit(key, operation))).value();
    }
}
