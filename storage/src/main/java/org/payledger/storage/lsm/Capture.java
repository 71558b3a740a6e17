package org.payledger.storage.lsm;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Workers;

/** Lists the trees' runs in a manifest, once the flushes that were asked for before it are done. */
final class Capture implements Job {
    /** Uses a manifest while its runs and their summaries are sure to exist. */
    interface ManifestUser {
        void accept(Manifest manifest, List<SummaryFile> summaries) throws IOException;
    }

    /** Completes on the owner's thread. */
    final CompletableFuture<Void> done = new CompletableFuture<>();

    private final List<Tree> trees;
    private final Workers workers;
    private final ManifestUser user;
    private final Manifest head;

    /** @param head the manifest without its runs */
    Capture(List<Tree> trees, Workers workers, ManifestUser user, Manifest head) {
        this.trees = trees;
        this.workers = workers;
        this.user = user;
        this.head = head;
    }

    @Override
    public long step() throws IOException {
        List<Layers> held = trees.stream().map(Tree::acquire).toList();
        try {
            user.accept(new Manifest(head.logIndex(), head.lastPosition(), head.journalTail(),
                    held.stream().flatMap(layers -> layers.infos().stream()).toList()),
                    held.stream().flatMap(layers -> layers.summary.files.stream()).toList());
        } finally {
            held.forEach(Layers::release);
        }
        return Workers.DONE;
    }

    @Override
    public boolean isFatal(RuntimeException failure) {
        return false;
    }

    @Override
    public void end(@Nullable RuntimeException failure) {
        workers.onOwner(() -> {
            if (failure == null) done.complete(null);
            else
                done.completeExceptionally(failure);
        });
    }
}
