package org.payledger.tools.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.LockFile;

/**
 * A new cluster's files, in a hidden directory within the one that they are for. The first node's directory is moved first: no rename
 * replaces a directory that holds something, so of two commands that write there at once, one alone gets any further.
 * {@code cluster.json} is moved last, and says that there is a cluster.
 *
 * @param lock shows that the draft is in use, as no process id could between containers. Its file lies beside the draft, since syncing it
 *        with the rest would drop the lock
 */
record Draft(ClusterDirectory files, ClusterDirectory home, FileChannel lock) implements AutoCloseable {
    /** Lists the names that are moved between those two. */
    static final String CONTENTS = "contents";
    /** It has the product's name, since the directory is the user's, and whatever is named so may be deleted. */
    private static final String PREFIX = ".payledger-draft-";
    private static final Pattern NAME = Pattern.compile("(" + Pattern.quote(PREFIX) + "[0-9]+-[0-9]+)(\\.lock)?");

    static Draft begin(ClusterDirectory home) throws IOException {
        Draft draft = claim(home,
                PREFIX + ProcessHandle.current().pid() + "-" + new SecureRandom().nextLong(Long.MAX_VALUE));
        if (draft == null) throw new CommandFailure("another command is writing a cluster in " + home.root());
        Files.createDirectory(draft.files.root(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        return draft;
    }

    /** Null if another command has the draft. */
    private static @Nullable Draft claim(ClusterDirectory home, String name) throws IOException {
        Path root = home.root().resolve(name);
        FileChannel lock = LockFile.tryLock(lockOf(root));
        return lock == null ? null : new Draft(new ClusterDirectory(root), home, lock);
    }

    private static Path lockOf(Path root) {
        return root.resolveSibling(root.getFileName() + ".lock");
    }

    /** A command that was killed leaves its draft, which after a restore is as large as the ledger. */
    static void clearAbandoned(ClusterDirectory home) throws IOException {
        for (Path entry : Disk.list(home.root())) {
            Matcher name = NAME.matcher(entry.getFileName().toString());
            Draft draft = name.matches() ? claim(home, name.group(1)) : null;
            if (draft == null) continue;
            // One that cannot be moved back is kept.
            try (FileChannel _ = draft.lock) {
                if (draft.isHalfMoved()) draft.moveBack();
                draft.close();
            }
        }
    }

    /** It replaces any map that an earlier cluster has left. */
    void moveIntoPlace() throws IOException {
        List<Path> all = Disk.list(files.root());
        for (Path file : all) {
            if (!file.endsWith(OperatorsMap.FILE_NAME) && Files.exists(placeOf(file)) && home.nodes().isEmpty())
                throw new CommandFailure(home.root() + " already has a file named " + file.getFileName());
        }
        Path first = files.node(0).root();
        List<Path> between = all.stream()
                .filter(file -> !file.endsWith(first.getFileName()) && !file.equals(files.accessFile())).toList();
        Disk.writeText(contents(),
                between.stream().map(file -> file.getFileName() + "\n").collect(Collectors.joining()));
        Disk.syncTree(files.root());
        try {
            Files.move(first, placeOf(first), ATOMIC_MOVE);
        } catch (FileSystemException e) {
            if (home.nodes().isEmpty()) throw e;
            throw new CommandFailure(
                    "another command has meanwhile written a cluster in " + home.root()
                            + ", and this one wrote nothing");
        }
        Files.deleteIfExists(home.root().resolve(OperatorsMap.FILE_NAME));
        for (Path file : between)
            Files.move(file, placeOf(file));
        // The file that says that there is a cluster must not reach the disk before the cluster does.
        Disk.sync(home.root());
        Files.move(files.accessFile(), home.accessFile(), ATOMIC_MOVE);
        Disk.sync(home.root());
    }

    /** The list goes first, so that what is left of a draft that was being deleted does not pass for one that was being moved. */
    @Override
    public void close() throws IOException {
        try (lock) {
            if (Files.deleteIfExists(contents())) Disk.sync(files.root());
            Disk.deleteTree(files.root());
            Files.deleteIfExists(lockOf(files.root()));
        }
    }

    private boolean isHalfMoved() {
        return Files.exists(contents()) && files.holdsCluster() && Files.notExists(files.node(0).root());
    }

    /** A node that has been started may hold payments, so nothing is taken back then. */
    private void moveBack() throws IOException {
        for (int id : home.nodes()) {
            if (Files.exists(home.node(id).pid()) || Files.exists(home.node(id).latestMap()))
                throw new CommandFailure(
                        home.root() + " holds part of a cluster, whose node " + id + " has been started");
        }
        List<Path> moved = Disk.readText(contents()).lines().map(files.root()::resolve).toList();
        for (Path file : moved)
            moveBack(file);
        Disk.sync(home.root());
        moveBack(files.node(0).root());
        Disk.sync(home.root());
    }

    private void moveBack(Path file) throws IOException {
        if (Files.notExists(file) && Files.exists(placeOf(file))) Files.move(placeOf(file), file, ATOMIC_MOVE);
    }

    private Path placeOf(Path file) {
        return home.root().resolve(file.getFileName());
    }

    private Path contents() {
        return files.root().resolve(CONTENTS);
    }
}
