package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.shard.Shard;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.ImportedStates;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.storage.files.Disk;

/**
 * Runs an import and its finish on a simulated disk, and resumes from what a kill or a power loss would have left at each change. Of
 * the changes to the stores' own files it takes a sample, unless {@code -Dimport.stride=1} is given.
 */
@Timeout(1800)
class ImportCrashTest {
    private static final int STRIDE = Integer.getInteger("import.stride", 151);
    private static final Pattern RANDOM_NAME = Pattern.compile("[0-9a-f][0-9a-f-]{7,}");
    private static final int FILES = 2;
    private static final long CUT_OVER_MICROS = Instant.parse("2025-03-01T00:00:00Z").toEpochMilli() * 1000;

    private record Image(String moment, Path root) {}

    private record Result(List<Long> digests, List<String> ids) {}

    private final List<Image> images = new ArrayList<>();
    /** How often each change has come. The threads' order varies, so a crash goes by that and not by the count of all changes. */
    private final Map<String, Integer> steps = new HashMap<>();

    @Test
    void everyCrashLeadsToTheLedgerOfAnUndisturbedRun(@TempDir Path root) throws Exception {
        Move move = Move.begin(root, 1, 2);
        Instant start = Instant.parse("2025-01-01T00:00:00Z");
        var books = new OldBooks(7, start);
        for (int file = 1; file <= FILES; file++)
            move.write(file, books.export(60, start.plus(Duration.ofDays(20L * file))));

        var disk = new SimulatedDisk(new SplittableRandom(1), () -> false);
        var work = new WorkDirectory(disk.root().resolve("work"));
        work.requireOwn();
        work.commit(move.commit());
        work.request(new WorkDirectory.Request(1, FILES, null));
        try (NewCluster cluster = clusterOn(move, disk.root())) {
            cluster.beginArchive();
        }
        disk.watch((change, path) -> {
            boolean isOfAStore = path.toString().matches(".*/(shard|index)-[0-9].*");
            String step = change + " " + RANDOM_NAME.matcher(path.toString()).replaceAll("*");
            int times = steps.merge(step, 1, Integer::sum);
            var dice = new SplittableRandom(31L * step.hashCode() + times);
            if (isOfAStore && dice.nextInt(STRIDE) != 0) return true;
            boolean losesPower = Math.floorMod(step.hashCode() + times, 2) == 0;
            String moment = " before " + step + ", time " + times;
            if (STRIDE == 1 || losesPower)
                images.add(new Image("a power loss" + moment, disk.afterPowerLoss(disk.root())));
            if (STRIDE == 1 || !losesPower) {
                var killed = new SimulatedDisk(new SplittableRandom(1), () -> false);
                killed.rewind(disk.snapshot());
                images.add(new Image("a kill" + moment, killed.root()));
            }
            return true;
        });
        finish(move, disk.root());
        disk.watch((_, _) -> true);
        Result undisturbed = resultIn(move, disk.root());

        assertThat(images).hasSizeGreaterThan(50);
        System.out.println("Resuming from " + images.size() + " crashes");
        while (!images.isEmpty()) {
            Image image = images.removeLast();
            try {
                finish(move, image.root);
                assertThat(resultIn(move, image.root)).as(image.moment).isEqualTo(undisturbed);
            } catch (IOException | RuntimeException e) {
                throw new AssertionError(image.moment, e);
            }
        }
    }

    private static void finish(Move move, Path root) throws IOException, InterruptedException {
        var work = new WorkDirectory(root.resolve("work"));
        try (NewCluster cluster = clusterOn(move, root);
                var _ = new StandInNodes(cluster, move.root());
                var importer = new Importer(cluster, work, work.commit().orElseThrow(),
                        new ProgressReport(new PrintWriter(Writer.nullWriter())), () -> CUT_OVER_MICROS)) {
            assertThat(importer.run(() -> false)).isPresent();
        }
    }

    private static Result resultIn(Move move, Path root) throws IOException {
        List<String> ids = new ArrayList<>();
        for (Path file : Disk.list(root.resolve("work/ids")))
            ids.add(Files.readString(file));
        assertThat(ids).hasSize(FILES);
        try (NewCluster cluster = clusterOn(move, root)) {
            return new Result(
                    Move.ofFinalShards(cluster.imported(), cluster.map(), root.resolve("node"), Shard::digest), ids);
        }
    }

    private static NewCluster clusterOn(Move move, Path root) throws IOException {
        Disk.createDirectories(root.resolve("archive"));
        try (NewCluster real = NewCluster.open(move.dir())) {
            return new NewCluster(real.directory(), real.map(),
                    new ImportedStates(
                            new ClusterArchive(new DirectoryStore(root.resolve("archive")), real.map().cluster())));
        }
    }
}
