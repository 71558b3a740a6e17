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

    private void restart() {
        sim.machine.kill();
        sim.start();
    }
}
