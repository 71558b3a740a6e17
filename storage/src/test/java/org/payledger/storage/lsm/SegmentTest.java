package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.store.StoreReader;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.JournalPage;
import org.payledger.storage.lsm.run.Segment;

class SegmentTest {
    private static final int RECORDS = Segment.PAGES * JournalPage.RECORDS;

    private static byte[] record(long position) {
        return ByteBuffer.allocate(Integer.BYTES).putInt((int) position / 3).array();
    }

    /** Appends up to a position, with a checkpoint after about so many records. */
    private static void fill(SimulatedStore node, LsmStore store, long last, int between) {
        Random random = new Random(between);
        while (store.lastPosition() < last) {
            long until = Math.min(last, store.lastPosition() + random.nextInt(2 * between));
            while (store.lastPosition() < until)
                store.append(record(store.lastPosition() + 1));
            node.await(store.checkpoint(until, node.path("at-" + node.simulation.scheduler().nowNanos())));
        }
        node.settle(store);
    }

    private static Map<String, String> sealedFiles(SimulatedStore node, LsmStore store, String name)
            throws IOException {
        node.await(store.checkpoint(store.lastPosition(), node.path(name)));
        Map<String, String> files = new HashMap<>();
        for (Path file : Disk.list(node.path(name))) {
            String own = file.getFileName().toString();
            if (Segment.isSealed(own)) files.put(own, HexFormat.of().formatHex(Files.readAllBytes(file)));
        }
        assertThat(Disk.list(node.path(name))).hasSizeLessThan(files.size() + 18);
        return files;
    }

    private static void assertWhole(StoreReader store) {
        for (long position = 1; position <= store.lastPosition(); position += 49_999)
            assertThat(store.read(position)).isEqualTo(record(position));
    }

    @Test
    void replicasThatCheckpointAtOtherTimesSealTheSameFiles() throws IOException {
        List<Map<String, String>> sealed = new ArrayList<>();
        for (int between : new int[]{RECORDS / 25, 3 * RECORDS}) {
            SimulatedStore node = new SimulatedStore(between, 64 << 20);
            try (LsmStore store = node.open("store")) {
                fill(node, store, 2L * RECORDS, between);
                fill(node, store, 33L * RECORDS + 1_000, 30 * between);
                sealed.add(sealedFiles(node, store, "last"));
            }
            node.machine.losePower();
            node.start();
            try (LsmStore store = node.open("store")) {
                assertThat(store.lastPosition()).isEqualTo(33L * RECORDS + 1_000);
                assertWhole(store);
                assertThat(store.checkFiles().advance(() -> false)).isTrue();
            }
        }
        assertThat(sealed.getFirst().keySet()).as("a large one and a small one").hasSize(2);
        assertThat(sealed.getFirst().equals(sealed.getLast())).isTrue();
    }

    @Test
    void aSegmentMayBeSealedAgainWhileItsFirstCopyIsInUse() throws IOException {
        SimulatedStore node = new SimulatedStore(1, 64 << 20);
        try (LsmStore store = node.open("store")) {
            fill(node, store, 1_000, 1_000);
            sealedFiles(node, store, "early");
            fill(node, store, 2L * RECORDS, RECORDS);
            Set<String> first = sealedFiles(node, store, "first").keySet();
            try (StoreView view = store.view()) {
                store.restore(node.path("early"));
                fill(node, store, 2L * RECORDS, RECORDS / 2);
                assertWhole(view);
            }
            node.runFor(1_000);
            assertThat(sealedFiles(node, store, "second").keySet()).isEqualTo(first).hasSize(2);
            assertWhole(store);
        }
    }
}
