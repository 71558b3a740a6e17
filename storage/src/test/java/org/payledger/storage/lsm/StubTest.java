package org.payledger.storage.lsm;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.simulator.disk.Crash;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.Model;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.RunInfo;

/** Each test starts with a checkpoint that has stubs in place of its runs, as release 0.8.0 wrote them. */
final class StubTest {
    private final SimulatedStore sim = new SimulatedStore(1, 1 << 20);
    private final Model model = new Model();
    private final TreeMap<String, byte[]> source = new TreeMap<>();

    @BeforeEach
    void leaveTheRunsAtTheSource() throws IOException {
        LsmStore first = sim.open("first");
        model.exercise(first, new Random(3), 3_000);
        sim.await(first.export(sim.path("stubs")));
        first.close();
        for (RunInfo run : Manifest.ofCheckpoint(sim.path("stubs")).runs()) {
            byte[] bytes = Files.readAllBytes(sim.path("stubs").resolve(run.file()));
            source.put(run.file(), bytes);
            Files.delete(sim.path("stubs").resolve(run.file()));
            Path stub = sim.path("stubs").resolve(run.file() + Stub.SUFFIX);
            Files.write(stub, Arrays.copyOfRange(bytes, (int) run.blockBytes(), bytes.length));
            Files.write(stub, Stub.FORMAT.seal(Stub.CODEC.encode(new Stub.Source("there", run.file()))),
                    StandardOpenOption.APPEND);
        }
        Disk.syncTree(sim.machine.disk().root());
        sim.remote = (location, object, file) -> {
            if (!source.containsKey(object)) throw new IOException(location + " lacks it");
            Files.write(file, source.get(object));
        };
        restart();
    }

    @Test
    void aStoreOpensWholeAndNeedsNoSourceAfterwards() throws IOException {
        sim.openAt("stubs", "store");
        source.clear();
        restart();
        LsmStore store = sim.openAt("stubs", "store");
        model.assertHeldBy(store);
        sim.await(store.checkpoint(1, sim.path("next")));
        assertThat(Disk.list(sim.path("next"))).noneMatch(file -> file.toString().endsWith(Stub.SUFFIX));
    }

    @Test
    void itDoesNotOpenUntilTheSourceHasASoundCopy() {
        String name = source.lastKey();
        byte[] bytes = requireNonNull(source.remove(name));
        assertThatThrownBy(() -> sim.openAt("stubs", "store")).hasMessageContaining("yet to fetch there/" + name);
        bytes[0] ^= 1;
        source.put(name, bytes);
        assertThatThrownBy(() -> sim.openAt("stubs", "store")).hasMessageContaining("yet to fetch there/" + name);
        bytes[0] ^= 1;
        model.assertHeldBy(sim.openAt("stubs", "store"));
    }

    @Test
    void norOnceItHasMergedTheRunsAway() throws IOException {
        LsmStore store = sim.openAt("stubs", "store");
        Model later = model.copy();
        for (int round = 1; round <= 6; round++) {
            later.exercise(store, new Random(round), 3_000);
            sim.await(store.checkpoint(round, sim.path("draft-" + round)));
            sim.settle(store);
        }
        assertThat(source.keySet()).anyMatch(name -> Files.notExists(sim.path("store").resolve(name)));
        source.clear();
        restart();
        model.assertHeldBy(sim.openAt("stubs", "store"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedStubIsDamageOfTheDisk(boolean isCutShort) throws IOException {
        Path stub = sim.path("stubs").resolve(source.firstKey() + Stub.SUFFIX);
        byte[] bytes = Files.readAllBytes(stub);
        bytes[bytes.length - 6] ^= 1;
        Files.write(stub, isCutShort ? Arrays.copyOf(bytes, 3) : bytes);
        assertThatThrownBy(() -> sim.openAt("stubs", "store")).isInstanceOf(DamagedStore.class);
    }

    @Test
    void aStubsOwnFilterIsNeverUsed() throws IOException {
        rot(sim.path("stubs").resolve(source.firstKey() + Stub.SUFFIX));
        model.assertHeldBy(sim.openAt("stubs", "store"));
    }

    @Test
    void aFileThatHasRottedSinceItArrivedIsFetchedAgain() throws IOException {
        sim.openAt("stubs", "store");
        String name = source.firstKey();
        byte[] sound = requireNonNull(source.get(name));
        rot(sim.path("store").resolve(name));
        source.clear();
        restart();
        assertThatThrownBy(() -> sim.openAt("stubs", "store")).hasMessageContaining("yet to fetch there/" + name);
        source.put(name, sound);
        model.assertHeldBy(sim.openAt("stubs", "store"));
    }

    @Test
    void aLossOfPowerAtAnyStepOfTheFetchLosesNothing() {
        boolean hasOpened = false;
        for (int steps = 1; !hasOpened; steps++) {
            String store = "store-" + steps;
            sim.machine.crashAfter(steps, true);
            try {
                sim.openAt("stubs", store);
                hasOpened = sim.machine.process() != null;
            } catch (Crash _) {
                assertThat(sim.machine.process()).isNull();
            }
            sim.machine.losePower();
            sim.start();
            model.assertHeldBy(sim.openAt("stubs", store));
            restart();
        }
    }

    private static void rot(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[5] ^= 1;
        Files.write(file, bytes);
    }

    private void restart() {
        sim.machine.kill();
        sim.start();
    }
}
