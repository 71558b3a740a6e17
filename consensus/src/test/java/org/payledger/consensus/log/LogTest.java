package org.payledger.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.migration.EarlierFiles;
import org.payledger.simulator.disk.Crash;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.storage.files.Disk;

class LogTest {
    private static final int SEGMENT_BYTES = 4 * Batch.PAGE_BYTES;
    private static final HardState FIRST = new HardState(Lineage.FIRST, 0, HardState.NO_BALLOT, false);

    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedDisk disk = new SimulatedDisk(random.split(), () -> false);
    private final Path directory = disk.root().resolve("log");

    @Test
    void agreesWithAListThroughRandomChangesAndPowerLosses() throws IOException {
        Log log = created(1);
        List<Entry> model = new ArrayList<>();
        HardState state = FIRST;
        long next = 1;
        for (int step = 0; step < 600; step++) {
            switch (random.nextInt(20)) {
                case 0, 1 -> {
                    disk.losePower();
                    log = open();
                }
                case 2, 3 -> {
                    state = new HardState(Lineage.FIRST, step, random.nextInt(2), random.nextBoolean());
                    log.write(state, 0, List.of());
                }
                case 4, 5, 6 -> {
                    long kept = next - random.nextInt(12);
                    model.removeIf(entry -> entry.index() < kept);
                    log.tidy(kept);
                }
                case 7 -> {
                    model.clear();
                    next += random.nextInt(5);
                    log.reset(next);
                }
                default -> {
                    for (int cut = random.nextInt(-20, 6); cut > 0 && !model.isEmpty(); cut--)
                        next = model.removeLast().index();
                    List<Entry> entries = new ArrayList<>();
                    for (int count = random.nextInt(1, 4); count > 0; count--)
                        entries.add(entry(next++, random.nextInt(6000)));
                    log.write(state, 0, entries);
                    model.addAll(entries);
                }
            }
            assertThat(log.state()).isEqualTo(state);
            assertHolds(log, model);
            assertThat(log.at(next)).isNull();
        }
        assertThat(Disk.list(directory)).hasSizeLessThan(30);
    }

    @Test
    void keepsEveryWriteThatReturnedWhereverThePowerFails() throws IOException {
        created(1);
        List<Entry> acknowledged = new ArrayList<>();
        for (int trial = 0; trial < 300; trial++) {
            disk.remount();
            disk.crashAfter(random.nextInt(25), disk::losePower);
            assertThatThrownBy(() -> {
                Log log = open();
                assertHolds(log, acknowledged);
                while (true) {
                    long next = acknowledged.isEmpty() ? 1 : acknowledged.getLast().index() + 1;
                    List<Entry> entries = List.of(entry(next, 3000), entry(next + 1, random.nextInt(4000)));
                    log.write(FIRST, 0, entries);
                    acknowledged.addAll(entries);
                    acknowledged.removeIf(entry -> entry.index() < next - 8);
                    log.tidy(next - 8);
                }
            }).isInstanceOf(Crash.class);
        }
    }

    @Test
    void aBatchWhoseFsyncFailedLeavesNoHoleWhenThePowerFailsLater() throws IOException {
        Log first = created(1);
        first.write(FIRST, 0, List.of(entry(1, 100)));
        AtomicInteger operations = new AtomicInteger();
        disk.failWrites(_ -> operations.incrementAndGet() == 2);
        assertThatThrownBy(() -> first.write(FIRST, 0, List.of(entry(2, 100)))).hasMessageContaining("cannot write");
        open().write(FIRST, 0, List.of(entry(3, 100)));
        disk.losePower();
        assertThat(open().read(1, 3)).hasSize(3);
    }

    @Test
    void aSalvagedLogHasItsLastStateAndEveryEntryFromTheCopysOn() throws IOException {
        Log written = created(1);
        List<Entry> entries = new ArrayList<>();
        HardState state = FIRST;
        for (int step = 1; step <= 30; step++) {
            if (random.nextInt(4) == 0) state = new HardState(Lineage.FIRST, step, step, random.nextBoolean());
            if (step > 2 && random.nextInt(6) == 0) entries.removeLast();
            List<Entry> added = random.nextInt(4) == 0 ? List.of() : List.of(entry(entries.size() + 1, 3000 + step));
            if (added.isEmpty()) added = List.copyOf(entries.subList(Math.max(0, entries.size() - 1), entries.size()));
            else
                entries.addAll(added);
            written.write(state, 0, added);
        }
        SimulatedDisk.Snapshot before = disk.snapshot();
        int withinAFile = 0;
        for (int trial = 0; trial < 300; trial++) {
            disk.restore(before);
            List<Path> files = Disk.list(directory);
            Path file = files.get(random.nextInt(files.size() - 1));
            byte[] bytes = Files.readAllBytes(file);
            int page = random.nextInt(bytes.length / Batch.PAGE_BYTES) * Batch.PAGE_BYTES;
            Arrays.fill(bytes, page + (random.nextBoolean() ? 0 : Batch.HEADER_BYTES), page + Batch.PAGE_BYTES,
                    (byte) 7);
            Files.write(file, bytes);
            int from = random.nextInt(entries.size());
            if (!Salvage.holding(Lineage.FIRST, entries.get(from).position(), directory, EarlierFiles::new)) {
                assertThat(Disk.list(directory)).isEqualTo(files);
                continue;
            }
            Log log = open();
            assertThat(log.state()).isEqualTo(state);
            assertThat(log.serial()).isEqualTo(written.serial());
            assertThat(log.read(from + 1, Long.MAX_VALUE)).map(Entry::position)
                    .isEqualTo(entries.stream().skip(from).map(Entry::position).toList());
            if (!files.contains(Disk.list(directory).getLast())) withinAFile++;
        }
        assertThat(withinAFile).as("the logs whose sound tail was copied").isPositive();
    }

    @Test
    void noCorruptionChangesOrDropsAnEntryUnnoticed() throws IOException {
        List<Entry> entries = LongStream.rangeClosed(1, 12).mapToObj(index -> entry(index, random.nextInt(6000)))
                .toList();
        HardState voted = new HardState(Lineage.FIRST, 2, 5, false);
        Log written = created(1);
        for (Entry entry : entries)
            written.write(FIRST, 0, List.of(entry));
        written.write(voted, 12, List.of());
        written.write(voted, 12, List.of());
        SimulatedDisk.Snapshot before = disk.snapshot();
        int noticed = 0;
        for (int trial = 0; trial < 600; trial++) {
            disk.restore(before);
            List<Path> files = Disk.list(directory);
            Path victim = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.readAllBytes(victim);
            int at = random.nextInt(bytes.length / Batch.PAGE_BYTES) * Batch.PAGE_BYTES;
            switch (trial % 3) {
                case 0 -> bytes[at + random.nextInt(random.nextBoolean() ? 64 : Batch.PAGE_BYTES)] ^= 4;
                case 1 -> Arrays.fill(bytes, at, at + 512, (byte) random.nextInt(2));
                default -> System.arraycopy(bytes, 0, bytes, at, Batch.PAGE_BYTES);
            }
            Files.write(victim, bytes);
            try (Log log = open()) {
                assertThat(log.state()).as("trial %d", trial).isEqualTo(voted);
                assertThat(log.commit()).isEqualTo(12);
                assertHolds(log, entries);
            } catch (Damaged _) {
                noticed++;
            }
        }
        assertThat(noticed).isGreaterThan(300);
    }

    @Test
    void noticesAMissingSegmentAndDamageThatComesAfterOpening() throws IOException {
        Log log = created(1);
        for (long index = 1; index <= 12; index++)
            log.write(FIRST, 0, List.of(entry(index, 1000)));
        Path middle = Disk.list(directory).get(2);
        Files.write(middle, new byte[SEGMENT_BYTES]);
        assertThatThrownBy(() -> log.read(1, 12)).isInstanceOf(Damaged.class).hasMessageContaining("checksum");
        Files.delete(middle);
        assertThatThrownBy(this::open).isInstanceOf(Damaged.class).hasMessageContaining("follows batch");
    }

    @Test
    void openingDeletesNoFileThatOnlyLooksBlank() throws IOException {
        Log log = created(1);
        for (long index = 1; index <= 12; index++)
            log.write(FIRST, 0, List.of(entry(index, 1000)));
        Path oldest = Disk.list(directory).getFirst();
        byte[] bytes = Files.readAllBytes(oldest);
        bytes[10] ^= 1;
        Files.write(oldest, bytes);
        Log reopened = open();
        assertThat(Files.exists(oldest)).isTrue();
        reopened.write(FIRST, 0, List.of());
        assertThat(Files.exists(oldest)).isFalse();
    }

    @Test
    void aFreshnessMarkerSpeaksOnlyForItsOwnLogInOneBootAndForSeconds() throws IOException {
        Path file = disk.root().resolve("witness");
        Log log = created(1);
        new DiskFreshnessMarker(file, "boot").vouch(log, 0, 0);
        assertThat(new DiskFreshnessMarker(file, "boot").judge(log, DiskFreshnessMarker.MAX_AGE_MICROS))
                .isEqualTo(DiskFreshnessMarker.Finding.CURRENT);
        assertThat(new DiskFreshnessMarker(file, "boot").judge(log, DiskFreshnessMarker.MAX_AGE_MICROS + 1))
                .isEqualTo(DiskFreshnessMarker.Finding.NOTHING);
        assertThat(new DiskFreshnessMarker(file, "another").judge(log, 0))
                .isEqualTo(DiskFreshnessMarker.Finding.NOTHING);
        Disk.deleteTree(directory);
        assertThat(new DiskFreshnessMarker(file, "boot").judge(created(2), 0))
                .isEqualTo(DiskFreshnessMarker.Finding.NOTHING);
    }

    @Test
    void noWriteGrowsAFileOnceTheNextHasBeenPrepared() throws IOException {
        Log log = created(1);
        List<Entry> written = new ArrayList<>();
        for (long index = 1; index <= 40; index++) {
            written.add(entry(index, random.nextInt(3000)));
            disk.setFull(index > 4);
            log.write(FIRST, 0, List.of(written.getLast()));
            disk.setFull(false);
            log.tidy(0);
        }
        assertHolds(open(), written);
    }

    private static void assertHolds(Log log, List<Entry> entries) throws IOException {
        for (Entry entry : entries) {
            Entry found = log.read(entry.index(), entry.index()).getFirst();
            assertThat(found.position()).isEqualTo(entry.position());
            assertThat(Arrays.equals(found.data(), entry.data())).as("the data of %s", entry.position()).isTrue();
        }
    }

    private Entry entry(long index, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return new Entry(new Position(1, index, random.nextLong()), Entry.Kind.DATA, bytes);
    }

    /** All of a node's logs are opened at once. */
    @Test
    void opensWithoutHoldingASegmentInMemory(@TempDir Path real) throws IOException {
        int segmentBytes = 16 << 20;
        Path files = real.resolve("log");
        Log.create(files, new Change.Start(1, 1, FIRST, 1), List.of());
        List<Entry> entries = List.of(entry(1, 10), entry(2, 200_000), entry(3, 10));
        try (Log log = Log.open(files, segmentBytes, new EarlierFiles())) {
            log.write(FIRST, 0, entries);
        }
        try (FileChannel last = FileChannel.open(Disk.list(files).getLast(), StandardOpenOption.WRITE)) {
            last.write(ByteBuffer.allocate(1), segmentBytes - 1);
        }
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        try (Log log = Log.open(files, segmentBytes, new EarlierFiles())) {
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(segmentBytes / 4);
            assertHolds(log, entries);
        }
    }

    private Log created(long id) throws IOException {
        Log.create(directory, new Change.Start(id, 1, FIRST, 1), List.of());
        return open();
    }

    private Log open() throws IOException {
        return Log.open(directory, SEGMENT_BYTES, new EarlierFiles());
    }
}
