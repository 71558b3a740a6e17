package org.payledger.server.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.host.log.WrongRows;
import org.payledger.storage.DamagedStore;

/** A sole source's full check beside a disk that fails some reads. The shard has a transfer and its reversal. */
final class RowProofTest {
    private final List<String> accounts = IntStream.iterate(0, next -> next + 1).mapToObj(number -> "c" + number)
            .filter(id -> Rig.SLOTS.shardOf(SlotMap.slotOf(id)) == 0).limit(2).toList();
    private final byte[] payer = RowKeys.account(accounts.getFirst());
    private final WrongRows found = new WrongRows();
    private final Rig rig;
    private final Store store;
    private final byte[] payersEarlierRow;

    RowProofTest(@TempDir Path directory) {
        rig = new Rig(directory, 1);
        store = rig.nodes.getFirst().stores.getFirst();
        for (String id : accounts)
            rig.call(gateway -> gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 90, 0)));
        var transfer = new Operation.Transfer(accounts.getFirst(), accounts.getLast(), 5, "USD", Metadata.NONE);
        Recorded first = ((Outcome.Applied<Recorded>) rig.call(gateway -> gateway.submit("first", transfer))).value();
        payersEarlierRow = requireNonNull(store.get(Table.ACCOUNTS, payer));
        rig.call(gateway -> gateway.submit("back", new Operation.Reversal(first.id(), Metadata.NONE)));
        for (int key = 0; key < 20; key++) {
            String name = "k" + key;
            rig.call(gateway -> gateway.submit(name,
                    new Operation.Transfer(accounts.getFirst(), accounts.getLast(), 1, "USD", Metadata.NONE)));
        }
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aDamagedStateHidesNoWrongBalance() {
        store.put(Table.ACCOUNTS, payer, payersEarlierRow);
        assertThatThrownBy(() -> check(damageTo(Table.STATES))).isInstanceOf(DamagedStore.class);
        assertThat(found.isEmpty()).isFalse();
    }

    @Test
    void aDamagedMarkHidesNoLostKey() {
        for (Table table : RepeatedKeys.TABLES) {
            List<byte[]> keys = new ArrayList<>();
            store.scan(table, RowKeys.FIRST, (key, _) -> keys.add(key));
            keys.forEach(key -> store.delete(table, key));
        }
        assertThatThrownBy(() -> check(damageTo(Table.MARKS))).isInstanceOf(DamagedStore.class);
        assertThat(found.isEmpty()).isFalse();
    }

    @Test
    void noDamageMakesASoundRowLookWrong() {
        for (Table table : List.of(Table.ACCOUNTS, Table.STATES, Table.MARKS, Table.CLAIMS, Table.RESULTS)) {
            assertThatThrownBy(() -> check(damageTo(table))).isInstanceOf(DamagedStore.class);
            assertThat(found.isEmpty()).as("beside damage to %s", table).isTrue();
        }
    }

    @Test
    void anErrorThatPassesCutsNothingShort() {
        var reads = new AtomicInteger();
        check(_ -> reads.incrementAndGet());
        for (int failing = reads.get(); failing > 0; failing--) {
            reads.set(failing);
            check(_ -> {
                if (reads.decrementAndGet() == 0) throw new UncheckedIOException(new IOException("planted"));
            });
            assertThat(found.isEmpty()).as("after an error at read %d", failing).isTrue();
        }
    }

    private static Consumer<Table> damageTo(Table damaged) {
        return table -> {
            if (table == damaged) throw new DamagedStore(Path.of("run"), "planted");
        };
    }

    private void check(Consumer<Table> beforeEachRead) {
        var proof = new RowProof(0, 0, rig.nodes.getFirst().rules(), Rig.SLOTS, found, 1);
        StoreReader view = new StoreReader() {
            @Override
            public byte @Nullable [] get(Table table, byte[] key) {
                beforeEachRead.accept(table);
                return store.get(table, key);
            }

            @Override
            public void scan(Table table, byte[] from, RowVisitor visitor) {
                beforeEachRead.accept(table);
                store.scan(table, from, visitor);
            }

            @Override
            public long lastPosition() {
                return store.lastPosition();
            }

            @Override
            public byte[] read(long position) {
                return store.read(position);
            }
        };
        for (boolean hasEnded = false; !hasEnded;)
            hasEnded = proof.advance(view);
    }
}
