package org.payledger.server.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A mending has rebuilt a refund's claim in a slot that is not its key's, and the true claim is gone. */
@Timeout(120)
final class RepeatedKeysTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suchAClaimHidesNoSecondRefund(boolean isOfUnknownSlot, @TempDir Path directory) {
        try (Rig rig = new Rig(directory, 1)) {
            rig.call(gateway -> gateway.createAccount(new AccountDefinition("c", AccountKind.CUSTOMER, "USD", 100, 0)));
            rig.call(gateway -> gateway.createAccount(new AccountDefinition("m", AccountKind.MERCHANT, "USD", 0, 0)));
            Recorded paid = applied(rig, "sale", new Order.Payment("c", "m", 100, 0, "USD", Metadata.NONE));
            Order refund = new Order.Refund(paid.id(), "", 1, Metadata.NONE);
            String key = IntStream.iterate(0, i -> i + 1).mapToObj(i -> "refund" + i)
                    .filter(text -> Rig.SLOTS.shardOf(hash(text).slot()) != paid.shard()).findFirst().orElseThrow();
            Recorded first = applied(rig, key, refund);
            forceAndMend(rig, paid.shard());
            misplaceClaim(rig, hash(key), isOfUnknownSlot ? KeyHash.UNKNOWN_SLOT : SlotMap.slotOf("c"), paid.shard());
            assertThat(rig.verify().findings()).isEmpty();

            assertThat(applied(rig, key, refund).id()).isNotEqualTo(first.id());
            Verification.Report report = rig.verify();
            assertThat(report.unchecked()).isEmpty();
            assertThat(report.findings()).singleElement().satisfies(
                    finding -> assertThat(finding.sentence()).contains(Rig.IDS.format(first), "second payment"));
        }
    }

    private static void forceAndMend(Rig rig, int shard) {
        rig.ledger.force(shard);
        Janitor janitor = rig.call(gateway -> completedFuture(new Janitor(gateway, shard)));
        for (boolean isMended = false; !isMended;) {
            isMended = rig.call(gateway -> {
                janitor.noteForcedQuorums(1);
                janitor.run();
                return Janitor.hasMended(gateway, shard);
            });
        }
    }

    private static void misplaceClaim(Rig rig, KeyHash key, int slot, int shard) {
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

    private static Recorded applied(Rig rig, String key, Order order) {
        return ((Outcome.Applied<Recorded>) rig.call(gateway -> gateway.submit(key, order))).value();
    }
}
