package org.payledger.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.Consensus;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.importer.Move;

/** A node's side of an import, on a simulated disk. */
@Timeout(300)
class AwaitedImportTest {
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), () -> false);
    private final Move move;
    private final ClusterMap map;

    AwaitedImportTest(@TempDir Path root) throws IOException {
        move = Move.begin(root, 1, 2);
        move.write(1,
                """
                        {'id':'a','time':'2025-03-01T09:00:00Z','account':{'id':'ann','kind':'customer','currency':'USD','opening_balance':7}}
                        {'balance':{'account':'ann','amount':7}}
                        {'end':{'records':1}}""")
                .finishWell(1);
        map = Maps.read(new ClusterDirectory(move.dir()).mapFile());
        Disk.createDirectories(nodeOn(disk.root()).data());
        Disk.replace(nodeOn(disk.root()).awaitedImport(), new byte[0]);
    }

    @Test
    void aKillOrAPowerLossAtEachChangeLeadsToTheSameStates() throws IOException {
        List<Path> images = new ArrayList<>();
        disk.watch((_, _) -> {
            var killed = new SimulatedDisk(new SplittableRandom(1), () -> false);
            killed.rewind(disk.snapshot());
            return images.addAll(List.of(killed.root(), disk.afterPowerLoss(disk.root())));
        });
        List<String> undisturbed = take(disk.root());
        assertThat(undisturbed).hasSizeGreaterThan(6);
        assertThat(images).hasSizeGreaterThan(100);
        for (Path image : images)
            assertThat(take(image)).isEqualTo(undisturbed);
    }

    @Test
    void aShardThatHasRunIsNotFoundedAgain() throws IOException {
        String shard = new ClusterArchive(new DirectoryStore(move.archive()), map.cluster()).folder() + "shard-1/";
        Files.createDirectories(move.archive().resolve(shard).resolve("0-0-0-1"));
        NodeDirectory node = nodeOn(disk.root());
        AwaitedImport.take(node, 0, map);
        assertThat(Consensus.hasLog(node.consensus(), 0)).isTrue();
        assertThat(Consensus.hasLog(node.consensus(), 1)).isFalse();
    }

    /** Returns each file of the replicas' states, with a hash of its bytes. */
    private List<String> take(Path root) throws IOException {
        NodeDirectory node = nodeOn(root);
        AwaitedImport.take(node, 0, map);
        assertThat(Disk.list(node.data())).containsExactly(node.consensus());
        for (int shard = 0; shard < 2; shard++)
            assertThat(Consensus.hasLog(node.consensus(), shard)).isTrue();
        List<String> files = new ArrayList<>();
        for (Path file : Disk.filesUnder(node.consensus())) {
            if (file.toString().matches(".*\\.(run|manifest)"))
                files.add(file.getFileName() + " " + Arrays.hashCode(Files.readAllBytes(file)));
        }
        return files;
    }

    private static NodeDirectory nodeOn(Path root) {
        return new NodeDirectory(root.resolve("node"));
    }
}
