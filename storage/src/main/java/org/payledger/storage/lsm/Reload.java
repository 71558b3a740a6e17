package org.payledger.storage.lsm;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.run.IndexMemory;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Workers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings one store in line with the node's {@link IndexMemory}, a run at a time. It may be added again once it has ended. */
final class Reload implements Job {
    private static final Logger LOG = LoggerFactory.getLogger(Reload.class);

    private final List<Tree> trees;
    private final IndexMemory memory;
    private final AtomicBoolean due = new AtomicBoolean();
    private volatile long seenChanges;

    Reload(List<Tree> trees, IndexMemory memory) {
        this.trees = trees;
        this.memory = memory;
    }

    /** Whether the caller must now add it to a lane. */
    boolean becomesDue() {
        return (memory.isPaging() || memory.changes() != seenChanges) && due.compareAndSet(false, true);
    }

    @Override
    public long step() throws IOException {
        memory.choose();
        long changes = memory.changes();
        for (Tree tree : trees) {
            Layers layers = tree.acquire();
            try {
                for (Run run : layers.runs) {
                    if (run.settle(tree.directory.readers)) return 0;
                }
                layers.summary.files.forEach(file -> file.load(tree.directory.readers));
            } finally {
                layers.release();
            }
        }
        trees.forEach(Tree::reconsiderSeals);
        seenChanges = changes;
        return Workers.DONE;
    }

    /** The run is paged instead, and a read that meets the damage reports it. */
    @Override
    public boolean isFatal(RuntimeException failure) {
        LOG.warn("Could not load or page a run's filter and index: {}", failure.toString());
        return false;
    }

    @Override
    public void end(@Nullable RuntimeException failure) {
        due.set(false);
    }
}
