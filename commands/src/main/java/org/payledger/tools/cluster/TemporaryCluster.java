package org.payledger.tools.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.process.PidFile;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;

/** The directory of {@code up --temporary}. A file marks it as one, and no directory without that file is deleted. */
record TemporaryCluster(Path root) {
    /** The locks that this process holds until it ends. Opening and closing such a file again would release its lock. */
    private static final Map<Path, FileChannel> OWNED = new ConcurrentHashMap<>();

    /** The cluster whose directory holds a node's. */
    static TemporaryCluster around(NodeDirectory node) {
        return new TemporaryCluster(node.root().resolveSibling(""));
    }

    /** Makes the directory, empty but for its mark, in place of what an earlier run may have left. */
    void reset() throws IOException {
        removeIfIdle();
        if (Files.exists(root) && !Disk.list(root).isEmpty()) {
            throw new CommandFailure(
                    root + " is in use or not empty, and --temporary would delete it: give another --dir");
        }
        ClusterDirectory.createPrivately(root);
        Disk.writeText(mark(), "This cluster is deleted when it stops.\n");
        FileChannel owner = FileChannel.open(owner(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        owner.lock();
        OWNED.put(root.toRealPath(), owner);
    }

    /** Refuses a directory that a later {@code up --temporary} would delete, unless the one that made it still runs. */
    void refuseIfLeftOver() throws IOException {
        if (!Files.exists(mark()) || OWNED.containsKey(root.toRealPath())) return;
        try (FileChannel owner = FileChannel.open(owner(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (owner.tryLock() == null) return;
        }
        throw new CommandFailure(root + " is left from `up --temporary`, and the next one would delete it."
                + " Give another directory, or delete " + mark() + " to keep this one");
    }

    /** A freshness marker would otherwise outlive its node in the machine's memory, even if all the processes are killed. */
    void keepFreshnessMarkersInside() throws IOException {
        var directory = new ClusterDirectory(root);
        for (int node : directory.nodes())
            directory.node(node).editConfig(json -> json.putObject("tuning").put("witness_directory", "witness"));
    }

    /** Deletes the cluster if it is a temporary one and none of its nodes runs. Processes that call this take turns. */
    void removeIfIdle() throws IOException {
        try (FileChannel mark = FileChannel.open(mark(), StandardOpenOption.WRITE)) {
            mark.lock();
            if (!Files.exists(mark())) return;
            var directory = new ClusterDirectory(root);
            for (int node : directory.nodes()) {
                if (PidFile.isHeld(directory.node(node))) return;
            }
            Disk.deleteTree(root.toRealPath());
        } catch (NoSuchFileException _) {
            // It is not temporary, or another process has deleted it.
        }
    }

    private Path owner() {
        return root.resolve("payledger-temporary.lock");
    }

    private Path mark() {
        return root.resolve("payledger-temporary");
    }
}
