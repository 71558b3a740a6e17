package org.payledger.simulator.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.simulator.disk.NameJournal.Edit;

/** One machine's disk, and the faults that it can have. Programs reach it through {@link #root}. */
public final class SimulatedDisk {
    /** The disk's files at one moment, as a copy of them would find them. */
    public static final class Snapshot {
        private final Inode.Directory root;

        private Snapshot(Inode.Directory root) {
            this.root = root;
        }
    }

    final NameJournal names = new NameJournal();

    private final RandomGenerator random;
    private final BooleanSupplier onLoop;
    private final DiskFileSystem fileSystem = new DiskFileSystem(new DiskProvider(this));
    private Inode.Directory top = new Inode.Directory();
    private Predicate<Path> failing = _ -> false;
    private BooleanSupplier unreadable = () -> false;
    private Change.Watcher watcher = (_, _) -> true;
    private boolean full;
    private long freeBytes = Long.MAX_VALUE;
    private int operationsToCrash;
    private @Nullable Runnable crash;
    private boolean crashed;
    private long usesOnLoops;
    private long changes;
    private Consumer<Boolean> usedOnLoop = _ -> {};

    /** @param onLoop whether the running code is on an event loop */
    public SimulatedDisk(RandomGenerator random, BooleanSupplier onLoop) {
        this.random = random;
        this.onLoop = onLoop;
    }

    /** What the disk says that it has free. It fails no write. */
    public long freeBytes() {
        return freeBytes;
    }

    public void setFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    public Path root() {
        return fileSystem.getPath("/");
    }

    /** Makes every write, sync and change of name fail for some paths, until this is called again. */
    public void failWrites(Predicate<Path> which) {
        failing = which;
    }

    /** Lets a power loss keep any of a directory's unsynced changes of different names, as POSIX allows. */
    public void reorderNames() {
        names.reorder();
    }

    /** Makes each read of a file's bytes fail if this says so. */
    public void failReads(BooleanSupplier when) {
        unreadable = when;
    }

    /** Makes every read of one byte of a file fail, under any of its names. */
    public void breakSector(Path file, long offset) throws NoSuchFileException {
        ((Inode.File) get(file)).badByte = offset;
    }

    /** While the disk is full, no file can be made or grow. */
    public void setFull(boolean isFull) {
        full = isFull;
    }

    /** Flips one bit of one of the chosen files, in the cache too. Returns the file, or null if none has any bytes. */
    public @Nullable Path rot(Predicate<Path> which) {
        List<Path> paths = new ArrayList<>();
        List<Inode.File> files = new ArrayList<>();
        collect(root(), top, which, paths, files);
        if (files.isEmpty()) return null;
        int chosen = random.nextInt(files.size());
        files.get(chosen).flipBit(random.nextInt(files.get(chosen).size()), random.nextInt(Byte.SIZE));
        return paths.get(chosen);
    }

    /**
     * Lets some more changes through, then runs an action and throws {@link Crash}. So does every later use, until the
     * disk is {@linkplain #remount remounted}.
     */
    public void crashAfter(int operations, Runnable action) {
        operationsToCrash = operations;
        crash = action;
    }

    /** Calls off a crash that has yet to happen, and makes the disk usable after one that has. */
    public void remount() {
        crash = null;
        crashed = false;
    }

    public void losePower() {
        names.losePower(random);
        Set<Inode.File> files = new LinkedHashSet<>();
        revert(top, files);
        files.forEach(file -> file.losePower(random));
    }

    /** One of the states in which a power loss would leave a directory, on a disk of its own. This one is not touched. */
    public Path afterPowerLoss(Path directory) {
        Map<Inode.Directory, List<Edit>> survivors = new HashMap<>();
        for (Edit edit : names.survivors(random))
            survivors.computeIfAbsent(edit.directory(), _ -> new ArrayList<>()).add(edit);
        var twin = new SimulatedDisk(random, () -> false);
        twin.top = twinOf(top, namesIn(directory), survivors);
        return twin.fileSystem.getPath(directory.toString());
    }

    /** Whether a file has bytes that a power loss could take. */
    public boolean isDirty(Path file) {
        return find(file) instanceof Inode.File found && found.isDirty();
    }

    public void watch(Change.Watcher next) {
        watcher = next;
    }

    public Snapshot snapshot() {
        return new Snapshot(top.copy(new HashMap<>()));
    }

    /** Replaces all files by copies of those of a snapshot, which may be of another disk. */
    public void restore(Snapshot snapshot) {
        rewind(snapshot);
        renew(top);
    }

    /** Goes back to a snapshot as a whole machine or file system does, so that its files do not show as copies. */
    public void rewind(Snapshot snapshot) {
        top = snapshot.root.copy(new HashMap<>());
        names.clear();
    }

    public void erase() {
        restore(new Snapshot(new Inode.Directory()));
    }

    /** How often code on an event loop has used the disk, which on a real machine could block it. */
    public long usesOnLoops() {
        return usesOnLoops;
    }

    /** Runs an action within each such use, so that its stack shows the culprit. It is told whether the use is a change. */
    public void whenUsedOnLoop(Consumer<Boolean> action) {
        usedOnLoop = action;
    }

    DiskFileSystem fileSystem() {
        return fileSystem;
    }

    long nextChange() {
        return ++changes;
    }

    Inode.File asNew(Inode.File file) {
        file.madeAt = nextChange();
        file.changedAt = file.madeAt;
        return file;
    }

    void beforeReadingBytes(boolean bad) throws IOException {
        beforeRead();
        if (bad || unreadable.getAsBoolean()) throw new IOException("Input/output error");
    }

    void beforeRead() {
        beforeUse(false);
    }

    private void beforeUse(boolean change) {
        if (crashed) throw new Crash();
        if (!onLoop.getAsBoolean()) return;
        usesOnLoops++;
        usedOnLoop.accept(change);
    }

    /** Returns whether the change is to be made. */
    boolean beforeChange(Change change, Path path, boolean needsSpace) throws IOException {
        beforeUse(true);
        boolean wanted = watcher.before(change, path);
        Runnable due = crash;
        if (due != null && operationsToCrash-- == 0) {
            crashed = true;
            due.run();
            throw new Crash();
        }
        if (failing.test(path)) throw new FileSystemException(path.toString(), null, "Input/output error");
        if (full && needsSpace) throw new FileSystemException(path.toString(), null, "No space left on device");
        return wanted;
    }

    @Nullable
    Inode find(Path path) {
        beforeRead();
        Inode inode = top;
        for (String name : namesIn(path))
            inode = inode instanceof Inode.Directory directory ? directory.entries.get(name) : null;
        return inode;
    }

    Inode get(Path path) throws NoSuchFileException {
        Inode inode = find(path);
        if (inode == null) throw new NoSuchFileException(path.toString());
        return inode;
    }

    /** The names that lead from the root to a path. */
    static List<String> namesIn(Path path) {
        String text = path.toString();
        List<String> found = new ArrayList<>();
        for (int from = 0, to; from < text.length(); from = to + 1) {
            to = text.indexOf('/', from);
            if (to < 0) to = text.length();
            String name = text.substring(from, to);
            if (name.equals("..") && !found.isEmpty()) found.removeLast();
            else if (!name.isEmpty() && !name.equals(".") && !name.equals("..")) found.add(name);
        }
        return found;
    }

    /** @param way the names to follow first, beside which nothing is copied */
    private Inode.Directory twinOf(Inode.Directory directory, List<String> way,
            Map<Inode.Directory, List<Edit>> survivors) {
        var twin = new Inode.Directory();
        twin.entries.putAll(directory.durable);
        for (Edit edit : survivors.getOrDefault(directory, List.of()))
            twin.entries.compute(edit.name(), (_, _) -> edit.inode());
        if (!way.isEmpty()) twin.entries.keySet().retainAll(way.subList(0, 1));
        twin.entries.replaceAll((_, inode) -> switch (inode) {
            case Inode.Directory below -> twinOf(below, way.isEmpty() ? way : way.subList(1, way.size()), survivors);
            case Inode.File file -> file.afterPowerLoss(random);
        });
        return twin;
    }

    private void renew(Inode inode) {
        switch (inode) {
            case Inode.Directory directory -> directory.entries.values().forEach(this::renew);
            case Inode.File file -> asNew(file);
        }
    }

    private static void revert(Inode.Directory directory, Set<Inode.File> files) {
        directory.deleted = false;
        directory.entries.clear();
        directory.entries.putAll(directory.durable);
        for (Inode inode : directory.entries.values()) {
            switch (inode) {
                case Inode.Directory below -> revert(below, files);
                case Inode.File file -> files.add(file);
            }
        }
    }

    private static void collect(Path path, Inode inode, Predicate<Path> which, List<Path> paths,
            List<Inode.File> files) {
        if (inode instanceof Inode.Directory directory) {
            directory.entries.forEach((name, below) -> collect(path.resolve(name), below, which, paths, files));
        } else if (inode instanceof Inode.File file && file.size() > 0 && which.test(path)) {
            paths.add(path);
            files.add(file);
        }
    }
}
