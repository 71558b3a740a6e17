package org.payledger.storage.lsm;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.Model;
import org.payledger.storage.NotFetched;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.Stub;

/** Each test starts with a checkpoint that has stubs in place of all its history. */
final class RemoteRunsTest {
    private final SimulatedStore sim = new SimulatedStore(1, 1 << 20);
    private final Model model = new Model();
    private final Random random = new Random(3);
    private final Map<String, byte[]> source = new TreeMap<>();
    private boolean isDown;
    /** While it is set, whole files arrive damaged, and so only blocks can be read. */
    private boolean withholdsFiles = true;

    @BeforeEach
    void leaveHistoryAtTheSource() throws IOException {
        LsmStore first = sim.open("first");
        for (int round = 1; round <= 3; round++) {
            model.exercise(first, random, 1_500);
            sim.await(first.export(sim.path("export-" + round)));
        }
        first.close();
        Files.move(sim.path("export-3"), sim.path("stubs"));
        CheckpointFiles files = filesOf("stubs");
        for (String name : files.history(0, Long.MAX_VALUE)) {
            Path file = sim.path("stubs").resolve(name);
            source.put(name, Files.readAllBytes(file));
            Files.delete(file);
            files.writeStub(name, file, new Stub.Source("there", name), (_, _, at, length) -> part(name, at, length));
        }
        Disk.syncTree(sim.machine.disk().root());
        sim.remote = this::read;
        restart();
    }

    @Test
    void accountsAreNeverLeftBehindAndKeysOnlyIfTheirFiltersFit() throws IOException {
        assertThat(source.keySet()).noneMatch(name -> name.startsWith("accounts"))
                .anyMatch(name -> name.startsWith("claims")).anyMatch(name -> name.startsWith("journal"));
        assertThat(filesOf("stubs").history(0, 0)).isNotEmpty().noneMatch(name -> name.startsWith("claims"));
        assertThat(filesOf("stubs").history(1 << 30, 1 << 30)).isEmpty();
    }

    @Test
    void itReadsAndWritesBeforeAnyFileHasArrivedAndNeedsNoSourceAfterwards() throws IOException {
        LsmStore store = sim.openAt("stubs", "store");
        for (int round = 1; round <= 12; round++) {
            model.exercise(store, random, 300);
            sim.await(store.checkpoint(round, sim.path("early-" + round)));
        }
        model.assertHeldBy(store);
        assertThat(store.checkFiles().advance(() -> false)).isTrue();
        assertThat(store.usage().remoteBytes()).isEqualTo(source.values().stream().mapToLong(all -> all.length).sum());

        fetchAll(store);
        isDown = true;
        model.assertHeldBy(store);
        sim.await(store.checkpoint(13, sim.path("late")));
        assertThat(stubsIn("late")).isEmpty();
        assertThat(stubsIn("store")).isEmpty();
        model.assertHeldBy(sim.openAt("late", "other"));
    }

    @Test
    void aReadFailsWithoutBlamingTheDiskWhileTheSourceIsDown() {
        LsmStore store = sim.openAt("stubs", "store");
        isDown = true;
        assertThatThrownBy(() -> model.assertHeldBy(store)).isInstanceOf(NotFetched.class);
        sim.runUntil(() -> requireNonNull(store.fetching()).problem() != null);
        isDown = false;
        sim.runFor(2_000);
        model.assertHeldBy(store);
    }

    @Test
    void aDamagedFileIsNamedAndNeverUsedUntilItIsPutBack() {
        String name = source.keySet().stream().filter(any -> any.startsWith("claims")).findFirst().orElseThrow();
        requireNonNull(source.get(name))[5] ^= 1;
        withholdsFiles = false;
        LsmStore store = sim.openAt("stubs", "store");
        sim.runFor(60_000);
        assertThat(store.usage().remoteBytes()).isEqualTo(requireNonNull(source.get(name)).length);
        assertThat(requireNonNull(store.fetching()).problem()).contains(name, "damaged");
        assertThatThrownBy(() -> model.assertHeldBy(store)).isInstanceOf(NotFetched.class).hasMessageContaining(name);

        requireNonNull(source.get(name))[5] ^= 1;
        fetchAll(store);
        model.assertHeldBy(store);
    }

    @Test
    void aSourceWithAWrongFilterOrSizeGivesNoStub() throws IOException {
        String name = source.keySet().iterator().next();
        byte[] sound = requireNonNull(source.get(name));
        byte[] flipped = sound.clone();
        flipped[sound.length - 1] ^= 1;
        CheckpointFiles files = filesOf("stubs");
        for (byte[] wrong : List.of(flipped, Arrays.copyOf(sound, sound.length + 1), Arrays.copyOf(sound, 9))) {
            source.put(name, wrong);
            assertThatThrownBy(() -> files.writeStub(name, sim.path(name), new Stub.Source("there", name),
                    (_, _, at, length) -> part(name, at, length))).isInstanceOf(DamagedStore.class);
        }
    }

    @Test
    void aDamagedStubIsDamageOfTheDisk() throws IOException {
        LsmStore store = sim.openAt("stubs", "store");
        Path stub = stubsIn("stubs").getFirst();
        byte[] bytes = Files.readAllBytes(stub);
        bytes[0] ^= 1;
        Files.write(stub, bytes);
        assertThatThrownBy(() -> sim.storage.verify(sim.path("stubs"), stub.getFileName().toString()))
                .isInstanceOf(DamagedStore.class);
        assertThatThrownBy(() -> store.checkFiles().advance(() -> false)).isInstanceOf(DamagedStore.class);
    }

    @Test
    void filesThatHaveArrivedOutlastARestartUnlessTheyHaveRotted() throws IOException {
        fetchAll(sim.openAt("stubs", "store"));
        String name = source.keySet().iterator().next();
        byte[] bytes = requireNonNull(source.get(name)).clone();
        bytes[5] ^= 1;
        Files.write(sim.path("store").resolve(name), bytes);
        restart();
        LsmStore store = sim.openAt("stubs", "store");
        assertThat(store.usage().remoteBytes()).isEqualTo(bytes.length);
        fetchAll(store);
        model.assertHeldBy(store);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aLossOfPowerAmongTheArrivalsLosesNothing(int arrived) {
        withholdsFiles = false;
        LsmStore before = sim.openAt("stubs", "store");
        long all = before.usage().remoteBytes();
        sim.runUntil(() -> before.usage().remoteBytes() <= all - all * arrived / 7);
        sim.machine.losePower();
        sim.start();
        LsmStore store = sim.open("store");
        model.assertHeldBy(store);
        fetchAll(store);
        model.assertHeldBy(store);
    }

    @Test
    void aCheckpointsJournalIsReadThroughItsStubs() throws IOException {
        assertThat(sim.storage.readJournal(sim.path("stubs"), 1)).isEqualTo(sim.openAt("export-1", "store").read(1));
    }

    private void fetchAll(LsmStore store) {
        withholdsFiles = false;
        sim.runUntil(() -> store.fetching() == null);
        assertThat(store.usage().remoteBytes()).isZero();
    }

    private void restart() {
        sim.machine.kill();
        sim.start();
    }

    private byte[] read(String location, String object, long offset, int length) throws IOException {
        if (isDown) throw new IOException(location + " is down");
        byte[] bytes = part(object, offset, length);
        if (withholdsFiles && offset + length == requireNonNull(source.get(object)).length) bytes[length - 1] ^= 1;
        return bytes;
    }

    private byte[] part(String object, long offset, int length) {
        byte[] all = requireNonNull(source.get(object));
        return Arrays.copyOfRange(all, (int) Math.min(offset, all.length), (int) Math.min(offset + length, all.length));
    }

    private CheckpointFiles filesOf(String checkpoint) throws IOException {
        return new CheckpointFiles(Disk.list(sim.path(checkpoint)).stream()
                .filter(file -> CheckpointFiles.isManifest(file.toString())).findAny().orElseThrow());
    }

    private List<Path> stubsIn(String directory) throws IOException {
        return Disk.list(sim.path(directory)).stream().filter(file -> file.toString().endsWith(Stub.SUFFIX)).toList();
    }
}
