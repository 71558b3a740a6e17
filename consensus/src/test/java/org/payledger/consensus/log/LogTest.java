package org.payledger.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.storage.files.Disk;

class LogTest {
    private static final Member SELF = new Member(1, 0);
    private static final int SEGMENT_BYTES = 4 * Batch.PAGE_BYTES;
    private static final Device UNSYNCED = (file, bytes, offset) -> file.write(bytes, offset);

    @TempDir
    Path root;

    @Test
    void agreesWithAListThroughRandomChangesAndRestarts() throws IOException {
        Random random = new Random(1);
        Log log = created();
        List<Entry> model = new ArrayList<>();
        Vote vote = Vote.NONE;
        long next = 1;
        for (int step = 0; step < 600; step++) {
            switch (random.nextInt(20)) {
                case 0 -> {
                    log.close();
                    log = open(UNSYNCED);
                }
                case 1, 2 -> {
                    vote = new Vote(step, random.nextBoolean() ? SELF : null);
                    log.vote(vote);
                }
                case 3, 4 -> {
                    for (int cut = random.nextInt(6); cut > 0 && !model.isEmpty(); cut--)
                        next = model.removeLast().index();
                    log.cutAfter(next - 1);
                }
                case 5, 6 -> {
                    long kept = next - random.nextInt(12);
                    model.removeIf(entry -> entry.index() < kept);
                    log.dropBefore(kept);
                    if (step % 2 == 0) log.prepare();
                }
                case 7 -> {
                    model.clear();
                    next += random.nextInt(5);
                    log.reset(next);
                }
                default -> {
                    List<Entry> entries = new ArrayList<>();
                    for (int count = random.nextInt(1, 4); count > 0; count--)
                        entries.add(entry(step + 1, next++, random));
                    log.append(entries);
                    model.addAll(entries);
                }
            }
            assertThat(log.vote()).isEqualTo(vote);
            assertThat(log.lastIndex()).isEqualTo(next - 1);
            for (Entry entry : model)
                assertThat(log.read(entry.index())).as("step %d", step).isEqualTo(entry);
        }
        log.close();
        assertThat(Disk.list(directory())).hasSizeLessThan(30);
    }

    @Test
    void dropsATornLastBatchHoweverItWasTorn() throws IOException {
        Random random = new Random(2);
        created().close();
        long acknowledged = 0;
        for (int trial = 0; trial < 40; trial++) {
            boolean[] tearing = {false};
            Device device = (file, bytes, offset) -> {
                if (!tearing[0]) {
                    file.write(bytes, offset);
                    return;
                }
                // Power fails with any of the batch's sectors written, save one.
                int lost = random.nextInt(12);
                for (int sector = 0; sector < bytes.limit() / 512; sector++) {
                    if (sector != lost && random.nextInt(4) > 0)
                        file.write(bytes.slice(sector * 512, 512), offset + sector * 512L);
                }
                throw new PowerLoss();
            };
            try (Log log = open(device)) {
                assertThat(log.lastIndex()).isEqualTo(acknowledged);
                for (int count = random.nextInt(4); count > 0; count--)
                    log.append(List.of(data(1, ++acknowledged, 100, random)));
                log.seal();
                tearing[0] = true;
                List<Entry> torn = List.of(data(1, acknowledged + 1, 3000, random),
                        data(1, acknowledged + 2, 4000, random));
                assertThatThrownBy(() -> log.append(torn)).isInstanceOf(PowerLoss.class);
            }
        }
    }

    @Test
    void noCorruptionChangesOrDropsAnEntryUnnoticed() throws IOException {
        Random random = new Random(3);
        List<Entry> entries = LongStream.rangeClosed(1, 12).mapToObj(index -> entry(2, index, random)).toList();
        Vote vote = new Vote(2, SELF);
        try (Log log = created()) {
            for (Entry entry : entries)
                log.append(List.of(entry));
            log.vote(vote);
        }
        int noticed = 0;
        for (int trial = 0; trial < 600; trial++) {
            List<Path> files = Disk.list(directory());
            Path victim = files.get(random.nextInt(files.size()));
            byte[] sound = Files.readAllBytes(victim);
            byte[] bytes = sound.clone();
            int at = random.nextInt(bytes.length / Batch.PAGE_BYTES) * Batch.PAGE_BYTES;
            switch (trial % 3) {
                case 0 -> bytes[at + random
                        .nextInt(random.nextBoolean() ? 64 : Batch.PAGE_BYTES)] ^= (byte) (1 << random.nextInt(8));
                case 1 -> Arrays.fill(bytes, at, at + 512, (byte) random.nextInt(2));
                default -> System.arraycopy(sound, 0, bytes, at, Batch.PAGE_BYTES);
            }
            Files.write(victim, bytes);
            try (Log log = open(UNSYNCED)) {
                assertThat(log.vote()).as("trial %d", trial).isEqualTo(vote);
                for (Entry entry : entries)
                    assertThat(log.read(entry.index())).as("trial %d", trial).isEqualTo(entry);
            } catch (Damaged _) {
                noticed++;
            }
            Files.write(victim, sound);
        }
        assertThat(noticed).isGreaterThan(300);
    }

    @Test
    void noticesAMissingSegmentAndDamageThatComesAfterOpening() throws IOException {
        Random random = new Random(4);
        try (Log log = created()) {
            for (long index = 1; index <= 12; index++)
                log.append(List.of(data(1, index, 1000, random)));
            Path second = Disk.list(directory()).get(1);
            Files.write(second, new byte[SEGMENT_BYTES]);
            assertThatThrownBy(() -> log.read(1)).isInstanceOf(Damaged.class).hasMessageContaining("entry 1");
            Files.delete(second);
        }
        assertThatThrownBy(() -> open(UNSYNCED)).isInstanceOf(Damaged.class).hasMessageContaining("follows batch");
    }

    @Test
    void aWitnessSpeaksOnlyForItsOwnLog() throws IOException {
        Path witness = root.resolve("witness");
        try (Log log = created()) {
            assertThat(log.witnessed(witness)).isEmpty();
            log.vouch(witness);
            log.vote(new Vote(3, null));
            assertThat(log.witnessed(witness)).hasValue(log.serial());
        }
        Disk.deleteTree(directory());
        try (Log log = created()) {
            assertThat(log.witnessed(witness)).isEmpty();
        }
    }

    @Test
    void noWriteGrowsAFileOnceTheNextHasBeenPrepared() throws IOException {
        Random random = new Random(4);
        created().close();
        List<Long> grewAt = new ArrayList<>();
        List<Entry> written = new ArrayList<>();
        try (Log log = open((file, bytes, offset) -> {
            if (offset + bytes.remaining() > file.size()) grewAt.add((long) written.size());
            file.write(bytes, offset);
        })) {
            for (long index = 1; index <= 40; index++) {
                Entry entry = data(1, index, random.nextInt(3000), random);
                log.append(List.of(entry));
                written.add(entry);
                log.prepare();
            }
        }
        assertThat(grewAt).allMatch(count -> count < 4);
        try (Log log = open(UNSYNCED)) {
            for (Entry entry : written)
                assertThat(log.read(entry.index())).isEqualTo(entry);
        }
    }

    private static final class PowerLoss extends RuntimeException {}

    private static Entry entry(long term, long index, Random random) {
        return random.nextInt(8) == 0
                ? new Entry.Members(term, index, Configuration.of(List.of(SELF)))
                : data(term, index, random.nextInt(6000), random);
    }

    private static Entry data(long term, long index, int length, Random random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return new Entry.Data(term, index, ByteBuffer.wrap(bytes));
    }

    private Path directory() {
        return root.resolve("log");
    }

    private Log created() throws IOException {
        Log.create(directory(), SELF, 1, List.of());
        return open(UNSYNCED);
    }

    private Log open(Device device) throws IOException {
        return Log.open(directory(), device, SEGMENT_BYTES);
    }
}
