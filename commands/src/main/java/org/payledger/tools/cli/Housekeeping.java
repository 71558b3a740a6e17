package org.payledger.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.payledger.codec.LaterFormat;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.FileFailures;

/** Work on local files that goes with a command's job. Its failure is a warning, since the exit code tells whether the job was done. */
public final class Housekeeping {
    private Housekeeping() {}

    /** @param what continues "Could not" */
    public static void attempt(String what, Consumer<String> warn, FileFailures.Action action) {
        try {
            action.run();
        } catch (IOException | UncheckedIOException | UnknownFormat | LaterFormat | CommandFailure e) {
            warn.accept("Could not " + what + ": " + CommandFailure.describe(e));
        }
    }
}
