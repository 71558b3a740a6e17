package org.payledger.tools.chaos.fault;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.StatusCommand;
import picocli.CommandLine;

/** Hurts the archive of a cluster that keeps it in its own directory. The nodes reach it through a link, which is turned away. */
public record ArchiveFaults(Testbed bed) {
    private static final Duration TO_NOTICE = Duration.ofSeconds(60);

    /** What happens while the archive is hurt. */
    public interface Meanwhile {
        void run() throws IOException, InterruptedException, TimeoutException;
    }

    /** The location that the nodes are given. */
    public static Path locationIn(Path cluster) {
        return cluster.resolve("archive");
    }

    /** Call it before the nodes start. */
    public void prepare() throws IOException {
        pointAt(Files.createDirectories(objects()));
    }

    /** Every request to the archive fails meanwhile. */
    public void downDuring(Meanwhile meanwhile) throws IOException, InterruptedException, TimeoutException {
        pointAt(Files.writeString(objects().resolveSibling("no-archive"), ""));
        try {
            meanwhile.run();
        } finally {
            pointAt(objects());
        }
    }

    /** Waits until {@code payledger status} says that the archive is behind. */
    public void awaitAlarm() throws InterruptedException, TimeoutException {
        for (long end = System.nanoTime() + TO_NOTICE.toNanos(); System.nanoTime() - end < 0; Thread.sleep(500)) {
            var said = new StringWriter();
            new CommandLine(new StatusCommand()).setOut(new PrintWriter(said, true)).setErr(new PrintWriter(said, true))
                    .execute("--dir", bed.cluster().root().toString());
            if (said.toString().contains("s behind on the shards")) return;
        }
        throw new TimeoutException("the status does not say that the archive is down");
    }

    /** The latest chunk of each shard is damaged or missing meanwhile, which is what a new leader has to go on from. So is the latest piece of its history. */
    String damagedDuring(RandomGenerator random, Meanwhile meanwhile)
            throws IOException, InterruptedException, TimeoutException {
        Map<Path, Path> latest = new TreeMap<>();
        for (Path log : logs()) {
            Disk.list(log).stream().filter(file -> file.getFileName().toString().matches("[0-9]+|.*\\.piece"))
                    .forEach(chunk -> latest.put(log, chunk));
        }
        Map<Path, byte[]> sound = new TreeMap<>();
        boolean deletes = random.nextBoolean();
        for (Path chunk : latest.values()) {
            byte[] bytes = Files.readAllBytes(chunk);
            sound.put(chunk, bytes.clone());
            bytes[random.nextInt(Math.min(bytes.length, 64))] ^= 1;
            if (deletes) Files.delete(chunk);
            else
                Files.write(chunk, bytes);
        }
        try {
            meanwhile.run();
        } finally {
            for (Map.Entry<Path, byte[]> chunk : sound.entrySet()) {
                // A leader that has found a chunk missing has written another in its place.
                if (!deletes || Files.notExists(chunk.getKey())) Files.write(chunk.getKey(), chunk.getValue());
            }
        }
        return sound.size() + (deletes ? " objects missing" : " objects damaged");
    }

    Path objects() {
        return bed.cluster().root().resolve("archived");
    }

    /** It looks only at folders, since drafts come and go. */
    private List<Path> logs() throws IOException {
        List<Path> folders = List.of(objects());
        List<Path> found = new ArrayList<>();
        for (int depth = 0; depth < 4; depth++) {
            List<Path> within = new ArrayList<>();
            for (Path folder : folders)
                Disk.list(folder).stream().filter(Files::isDirectory).forEach(within::add);
            folders = within;
            found.addAll(within);
        }
        return found.stream().filter(
                folder -> folder.endsWith("log") || objects().relativize(folder).toString().startsWith("ledger-"))
                .toList();
    }

    private void pointAt(Path target) throws IOException {
        Path link = locationIn(bed.cluster().root());
        Files.move(Files.createSymbolicLink(link.resolveSibling("archive.next"), target.getFileName()), link,
                StandardCopyOption.ATOMIC_MOVE);
    }
}
