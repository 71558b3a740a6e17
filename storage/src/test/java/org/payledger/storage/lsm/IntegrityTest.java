package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.ledger.store.ChangedRow;
import org.payledger.ledger.store.Integrity.Handover;
import org.payledger.ledger.store.RowHash;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.Model;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.RunInfo;

final class IntegrityTest {
    private static final int ROWS = 300;

    private final SimulatedStore node = new SimulatedStore(1, 1 << 24);
    private LsmStore store = node.open("store");
    private int checkpoints;

    @AfterEach
    void close() {
        store.close();
    }

    @ParameterizedTest
    @EnumSource(Table.class)
    void aProofOutlastsMergesRestartsAndCopies(Table table) {
        for (int round = 0; round < 20; round++) {
            fill(table, round * ROWS / 4, round);
            if (!table.expires()) Model.write(store, table, key(round), null);
            checkpoint(Handover.AFTER_CHECK);
            if (round % 7 == 6) reopen("store");
        }
        node.settle(store);
        checkpoint(Handover.AT_ONCE);
        reopen("another");
        assertThat(isProvedAfterCheck()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(Table.class)
    void anOldRowThatChangesBehindTheWritersBackEndsTheProof(Table table) {
        fill(table, 0, 1);
        checkpoint(Handover.AT_ONCE);
        reopen("store");
        store.put(table, key(7), key(0));
        assertThat(isProvedAfterCheck()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(Table.class)
    void noCheckpointWithSuchARowCarriesAProof(Table table) {
        fill(table, 0, 1);
        checkpoint(Handover.AT_ONCE);
        store.delete(table, key(7));
        checkpoint(Handover.AT_ONCE);
        assertThat(store.integrity().isProved()).isFalse();
        reopen("another");
        assertThat(store.integrity().isProved()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(Table.class)
    void aWrongRowIsFoundThoughItHasBeenOverwritten(Table table) {
        fill(table, 0, 1);
        store.put(table, key(7), key(0));
        fill(table, 0, 2);
        assertThat(isProvedAfterCheck()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(Table.class)
    void aCheckedReadThrowsAtAWrongRowAndAtNoOther(Table table) {
        fill(table, 0, 1);
        checkpoint(Handover.AT_ONCE);
        reopen("store");
        fill(table, ROWS / 2, 2);
        store.integrity().checkEachRead(true);
        store.scan(table, Bytes.NONE, (key, value) -> Arrays.equals(store.get(table, key), value));
        assertThat(store.integrity().hasReadWrongRow()).isFalse();

        store.delete(table, key(7));
        try (StoreView checked = store.checkedView(); StoreView plain = store.view()) {
            for (StoreReader reader : List.of(store, checked)) {
                assertThat(reader.get(table, key(8))).isNotNull();
                assertThatExceptionOfType(ChangedRow.class).isThrownBy(() -> reader.get(table, key(7)));
                assertThatExceptionOfType(ChangedRow.class)
                        .isThrownBy(() -> reader.scan(table, Bytes.NONE, (_, _) -> true));
            }
            assertThat(plain.get(table, key(7))).isNull();
        }
        assertThat(store.integrity().hasReadWrongRow()).isTrue();
    }

    @Test
    void twoRowsCannotSwapTheirValues() {
        for (int row = 0; row < 2; row++)
            store.write(Table.STATES, key(row), 4, key(1 - row), 0, 4, RowHash.of(key(row), 0, 4, key(row), 0, 4),
                    Slice.NOWHERE);
        assertThat(isProvedAfterCheck()).isFalse();
    }

    @Test
    void aStoreIsProvedAgainOnlyByACheckThatBeganAfterItsLastFault() {
        fill(Table.ACCOUNTS, 0, 1);
        store.put(Table.ACCOUNTS, key(7), key(0));
        checkpoint(Handover.AT_ONCE);
        store.integrity().prove(0);
        assertThat(isProvedAfterCheck()).isFalse();
        store.integrity().prove(store.integrity().faults());
        fill(Table.ACCOUNTS, 0, 2);
        checkpoint(Handover.AFTER_CHECK);
        reopen("another");
        assertThat(isProvedAfterCheck()).isTrue();
    }

    @Test
    void aCheckpointFromBeforeTheProofDoesNotCarryIt() {
        fill(Table.ACCOUNTS, 0, 1);
        store.integrity().doubt();
        var taken = store.checkpoint(++checkpoints, last(), Handover.AT_ONCE, false);
        store.integrity().prove(store.integrity().faults());
        node.await(taken);
        reopen("another");
        assertThat(store.integrity().isProved()).isFalse();
    }

    @Test
    void aProofDoesNotHoldForAManifestThatHasBeenRewritten() throws IOException {
        fill(Table.ACCOUNTS, 0, 1);
        fill(Table.STATES, 0, 1);
        checkpoint(Handover.AT_ONCE);
        Manifest whole = Manifest.ofCheckpoint(last());
        new Manifest(whole.logIndex(), 0, List.of(), whole.runs().subList(0, 1)).write(fileOf(Manifest.SUFFIX));
        reopen("another");
        assertThat(store.integrity().isProved()).isFalse();
    }

    @Test
    void aMergeThatReadsOtherRowsThanWereWrittenIsNotKept() throws IOException {
        Model.write(store, Table.STATES, key(0), key(1));
        checkpoint(Handover.AT_ONCE);
        RunInfo run = Manifest.ofCheckpoint(last()).runs().getFirst();
        Path file = fileOf(RunInfo.SUFFIX);
        byte[] bytes = Files.readAllBytes(file);
        int end = (int) run.blockBytes() - Integer.BYTES;
        bytes[end - 1] ^= 1;
        Bytes.putInt(bytes, end, run.blockChecksum(0, bytes, 0, end));
        Files.write(file, bytes, StandardOpenOption.WRITE);
        for (int row = 1; row < 20; row++) {
            Model.write(store, Table.STATES, key(row), key(1));
            checkpoint(Handover.AT_ONCE);
        }
        node.settle(store);
        assertThat(store.mergeFailure()).isInstanceOf(DamagedStore.class).hasMessageContaining("other rows");
        assertThat(store.integrity().isProved()).isFalse();
    }

    @Test
    void aCheckpointSaysWhetherItHoldsUnvouchedWritesAndKeepsItsProof() {
        fill(Table.ACCOUNTS, 0, 1);
        node.await(store.checkpoint(++checkpoints, last(), Handover.AT_ONCE, true));
        Path marked = last();
        reopen("another");
        assertThat(store.openedUnvouched()).isTrue();
        assertThat(store.integrity().isProved()).isTrue();
        checkpoint(Handover.AT_ONCE);
        store.restore(last());
        assertThat(store.openedUnvouched()).isFalse();
        store.restore(marked);
        assertThat(store.openedUnvouched()).isTrue();
    }

    private void fill(Table table, int from, int value) {
        store.advance(1, 0, Long.MAX_VALUE);
        for (int row = from; row < from + ROWS; row++)
            Model.write(store, table, key(row), key(value));
    }

    private void checkpoint(Handover proof) {
        node.await(store.checkpoint(++checkpoints, last(), proof, false));
    }

    private void reopen(String home) {
        store.close();
        store = node.openAt("at" + checkpoints, home);
    }

    private boolean isProvedAfterCheck() {
        try (var check = store.checkMemory()) {
            check.run();
        }
        return store.integrity().isProved();
    }

    private Path last() {
        return node.path("at" + checkpoints);
    }

    private Path fileOf(String suffix) throws IOException {
        return Disk.list(last()).stream().filter(file -> file.toString().endsWith(suffix)).findAny().orElseThrow();
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
