package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;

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

    /** Reads all of a copy of the named file. */
    public void verify(String name, Path copy) throws IOException {
        Run.verify(copy, run(name));
    }

    private RunInfo run(String name) {
        return runs.stream().filter(run -> run.file().equals(name)).findFirst().orElseThrow();
    }
}
