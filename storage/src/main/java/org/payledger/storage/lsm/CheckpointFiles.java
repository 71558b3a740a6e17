package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.RemoteFiles;
import org.payledger.storage.lsm.run.IndexMemory;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.run.Stub;

/** Checks copies of a checkpoint's files one at a time, wherever they are. Damage is thrown as {@link DamagedStore}. */
public final class CheckpointFiles {
    private final List<RunInfo> runs;

    /** Reads and checks the checkpoint's manifest. */
    public CheckpointFiles(Path manifest) throws IOException {
        runs = Manifest.read(manifest).runs();
    }

    public static boolean isManifest(String name) {
        return name.endsWith(Manifest.SUFFIX);
    }

    /** Whether some checkpoint could have a file of this name. */
    public static boolean couldHave(String name) {
        return isManifest(name) || name.endsWith(RunInfo.SUFFIX);
    }

    /** The checkpoint's other files. None has a directory in its name. */
    public List<String> names() {
        return runs.stream().map(RunInfo::file).toList();
    }

    public long bytesOf(String name) {
        return run(name).fileBytes();
    }

    /**
     * The files that a store can run without for a time. Its accounts and small tables are never among them. Nor are its keys, if their
     * filters would not fit, since the summary that replaces those is made from the keys.
     *
     * @param newestBytes how much of the newest other files is left out too
     * @param filterBytes the memory that the keys' filters can count on
     */
    public Set<String> history(long newestBytes, long filterBytes) {
        boolean filtersFit = runs.stream().filter(run -> Shape.named(run.tree()).use() == Shape.Use.RANDOM)
                .mapToLong(RunInfo::filterBytes).sum() <= filterBytes;
        Set<String> history = new TreeSet<>();
        long room = newestBytes;
        for (RunInfo run : runs.stream().sorted(Comparator.comparingLong(RunInfo::newestMicros).reversed()).toList()) {
            Shape shape = Shape.named(run.tree());
            if (shape.needOfIndexes() == IndexMemory.Need.ROWS || (shape.use() == Shape.Use.RANDOM && !filtersFit))
                continue;
            if (run.fileBytes() <= room) room -= run.fileBytes();
            else
                history.add(run.file());
        }
        return history;
    }

    /** Writes and checks a {@link Stub} in place of a copy of the named file. */
    public void writeStub(String name, Path copy, Stub.Source source, RemoteFiles remote) throws IOException {
        Stub.write(copy, run(name), source, remote);
    }

    /** Reads all of a copy of the named file. */
    public void verify(String name, Path copy) throws IOException {
        Run.verify(copy, run(name));
    }

    private RunInfo run(String name) {
        return runs.stream().filter(run -> run.file().equals(name)).findFirst().orElseThrow();
    }
}
