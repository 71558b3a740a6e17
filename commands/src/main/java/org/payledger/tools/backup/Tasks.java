package org.payledger.tools.backup;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.payledger.tools.backup.CutClient.NodeFailure;

/** The parts of a backup that run at the same time. */
final class Tasks {
    private Tasks() {}

    /** Waits for a task, and throws what it threw. */
    static <T> T resultOf(Future<T> task) throws IOException, NodeFailure, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case NodeFailure failure -> throw failure;
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }
}
