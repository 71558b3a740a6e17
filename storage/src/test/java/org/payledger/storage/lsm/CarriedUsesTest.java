package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.payledger.ledger.store.RowHash;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.Model;
import org.payledger.storage.StoreView;
import org.payledger.storage.lsm.bytes.Bytes;

/** A use that its claim carries in memory is like any other row to every reader, and is in every later checkpoint. */
class CarriedUsesTest {
    private record Seen(StoreView view, Model model) {}

    @Property(tries = 150)
    void matchesTheModel(@ForAll long seed, @ForAll @IntRange(min = 17, max = 26) int memoryBits) {
        Random random = new Random(seed);
        SimulatedStore node = new SimulatedStore(seed, 1L << memoryBits);
        Model model = new Model();
        for (int life = 1; life <= 2; life++) {
            try (LsmStore store = node.open("store")) {
                List<Seen> views = new ArrayList<>();
                for (int round = 0; round < 8; round++) {
                    model.exerciseUses(store, random, random.nextBoolean() ? 30 : 900);
                    if (random.nextBoolean()) node.runFor(random.nextInt(100));
                    if (random.nextInt(3) == 0) views.add(new Seen(store.view(), model.copy()));
                    try (var check = store.checkMemory()) {
                        check.run();
                    }
                }
                model.assertHeldBy(store);
                node.await(store.checkpoint(life, node.path("at" + life)));
                for (Seen seen : views) {
                    seen.model.assertHeldBy(seen.view);
                    seen.view.close();
                }
                assertThat(store.integrity().faults()).isZero();
            }
        }
    }

    @Example
    void aViewBetweenAClaimAndItsUseSeesOnlyTheClaim() {
        SimulatedStore node = new SimulatedStore(1, 1 << 24);
        try (LsmStore store = node.open("store")) {
            claim(store, 1);
            store.put(Table.CLAIMS, claimOf(2), Bytes.NONE);
            try (StoreView view = store.view()) {
                store.put(Table.KEY_USES, useOf(2), Bytes.NONE);
                claim(store, 3);
                assertThat(usesIn(view)).containsExactly(useOf(1));
                assertThat(view.get(Table.KEY_USES, useOf(2))).isNull();
                assertThat(view.get(Table.KEY_USES, useOf(3))).isNull();
            }
            assertThat(usesIn(store)).containsExactly(useOf(1), useOf(2), useOf(3));
        }
    }

    @Example
    void usesTakeNoMemoryBesideTheirClaims() {
        assertThat(bufferedBytes(true)).isEqualTo(bufferedBytes(false));
    }

    @Example
    void aUseThatIsNotAsItsWriterMadeItIsAFault() {
        SimulatedStore node = new SimulatedStore(1, 1 << 24);
        try (LsmStore store = node.open("store")) {
            Model.write(store, Table.CLAIMS, claimOf(1), Bytes.NONE);
            store.write(Table.KEY_USES, useOf(1), 12, Bytes.NONE, 0, 0, RowHash.of(useOf(2), 0, 12, Bytes.NONE, 0, 0),
                    Slice.NOWHERE);
            node.await(store.export(node.path("at")));
            assertThat(store.integrity().faults()).isOne();
        }
    }

    private static long bufferedBytes(boolean withUses) {
        SimulatedStore node = new SimulatedStore(1, 1 << 28);
        try (LsmStore store = node.open("store")) {
            for (int key = 0; key < 20_000; key++) {
                store.put(Table.CLAIMS, claimOf(key), Bytes.NONE);
                if (withUses) store.put(Table.KEY_USES, useOf(key), Bytes.NONE);
            }
            return store.usage().bufferBytes();
        }
    }

    private static void claim(LsmStore store, int key) {
        store.put(Table.CLAIMS, claimOf(key), Bytes.NONE);
        store.put(Table.KEY_USES, useOf(key), Bytes.NONE);
    }

    private static List<byte[]> usesIn(StoreReader store) {
        List<byte[]> keys = new ArrayList<>();
        store.scan(Table.KEY_USES, Bytes.NONE, (key, _) -> keys.add(key));
        return keys;
    }

    private static byte[] claimOf(int key) {
        return ByteBuffer.allocate(18).putChar((char) 7).putLong(key).putLong(-1).array();
    }

    private static byte[] useOf(int key) {
        return ByteBuffer.allocate(12).putChar((char) 0).put(claimOf(key), 0, 10).array();
    }
}
