package org.payledger.tools.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.objects.Location;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.LockFile;

/** A vault in a directory, where files are checked in place, and an operator may have made symbolic links. */
final class DirectoryVault extends Vault {
    final Path root;

    DirectoryVault(Path root) {
        super(Location.of(root), Location.of(root).open());
        this.root = root;
    }

    Path files() {
        return root.resolve(shared.folder());
    }

    @Override
    Closeable lock() throws IOException {
        new DirectoryStore(root).createRoot();
        Disk.createDirectories(files());
        // A file system with no hard links would otherwise fail only the last step.
        String trial = shared.folder() + "trial.draft";
        store.create(trial, new byte[0]);
        store.delete(trial);
        FileChannel channel = LockFile.tryLock(root.resolve("lock"));
        if (channel == null) throw new CommandFailure("another backup is writing to " + root);
        return channel;
    }

    @Override
    Path draftOf(String name) {
        return files().resolve(name + ".draft");
    }

    @Override
    void keep(Path draft, String name) throws IOException {
        Disk.sync(draft);
        Files.move(draft, files().resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    void check(CheckpointFiles files, String name) throws IOException {
        shared.verify(files, name, files().resolve(name));
        // Whoever put it here may not have synced it.
        Disk.sync(files().resolve(name));
    }

    @Override
    String add(RestorePoint backup) throws IOException {
        Disk.sync(files());
        return super.add(backup);
    }

    @Override
    RestorePoint read(String name) throws IOException {
        Path file = root.resolve(name);
        if (Files.isSymbolicLink(file) && Files.notExists(file)) throw BadObject.brokenLink(store, name);
        return super.read(name);
    }

    /** For a link, that may be at either end. */
    @Override
    Location holding(String name, RestorePoint backup) throws IOException {
        RestorePoint.Replays replays = backup.replays();
        boolean here = backup.cuts().stream().allMatch(cut -> Files.exists(files().resolve(cut.manifest())))
                && (replays == null
                        || Files.exists(root.resolve(new ClusterArchive(store, replays.cluster()).folder())));
        Path file = root.resolve(name);
        return here || !Files.isSymbolicLink(file) ? location : Location.of(file.toRealPath().resolveSibling(""));
    }

    @Override
    String targetOf(String name) throws IOException {
        Path file = root.resolve(name);
        if (!Files.isSymbolicLink(file)) return name;
        return String.valueOf((Files.exists(file) ? file.toRealPath() : Files.readSymbolicLink(file)).getFileName());
    }

    /** A link that has a backup's own name only stands in for it. */
    @Override
    Set<String> linkedAmong(List<String> own) throws IOException {
        Set<Path> targets = new HashSet<>();
        for (Path entry : Disk.list(root)) {
            if (Files.isSymbolicLink(entry) && Files.exists(entry) && !own.contains(entry.getFileName().toString()))
                targets.add(entry.toRealPath());
        }
        Set<String> linked = new HashSet<>();
        for (String name : own) {
            if (Files.exists(root.resolve(name)) && targets.contains(root.resolve(name).toRealPath())) linked.add(name);
        }
        return linked;
    }
}
