package org.payledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.storage.files.Disk;

class HardLinksTest {
    private static final Path MEMORY = Path.of("/dev/shm");

    private final NodeDirectory directory;

    HardLinksTest(@TempDir Path root) {
        directory = new NodeDirectory(root);
    }

    @ParameterizedTest
    @ValueSource(strings = {"consensus", "consensus/group-1", "consensus/group-1/checkpoints", "stores",
            "stores/shard-1"})
    void aPartOfTheDataOnAnotherFileSystemIsRefused(String part) throws IOException {
        assumeTrue(Files.isWritable(MEMORY)
                && !Files.getAttribute(MEMORY, "unix:dev").equals(Files.getAttribute(directory.root(), "unix:dev")));
        Path elsewhere = Files.createTempDirectory(MEMORY, "payledger-test-");
        try {
            if (!part.equals("consensus")) Files.createDirectories(directory.data().resolve("consensus"));
            Path link = directory.data().resolve(part);
            Files.createDirectories(link.getParent());
            Files.createSymbolicLink(link, elsewhere);
            assertThatThrownBy(directory::requireOneFileSystem).hasMessageContaining("same file system");
            assertThat(elsewhere).isEmptyDirectory();
        } finally {
            Disk.deleteTree(elsewhere);
        }
    }

    @Test
    void aDiskThatFillsAtAnyStepIsNotTakenForOneWithoutLinks() throws IOException {
        for (int step = 1; step <= 6; step++) {
            var disk = new SimulatedDisk(new SplittableRandom(step), () -> false);
            Path stores = Files.createDirectory(disk.root().resolve("stores"));
            Path logs = Files.createDirectory(disk.root().resolve("consensus"));
            var left = new AtomicInteger(step);
            disk.watch((_, _) -> {
                disk.setFull(left.decrementAndGet() <= 0);
                return true;
            });
            assertThatNoException().isThrownBy(() -> HardLinks.require(stores, List.of(logs)));
        }
    }

    @Test
    void aLinkToTheSameFileSystemIsAcceptedAndNothingIsLeftBehind() throws IOException {
        Path elsewhere = Files.createDirectory(directory.root().resolve("elsewhere"));
        Files.createDirectories(directory.store(1));
        Files.createSymbolicLink(directory.consensus(), elsewhere);
        directory.requireOneFileSystem();
        assertThat(elsewhere).isEmptyDirectory();
        assertThat(directory.store(1)).isEmptyDirectory();
        assertThat(Disk.list(directory.data().resolve("stores"))).containsExactly(directory.store(1));
    }
}
