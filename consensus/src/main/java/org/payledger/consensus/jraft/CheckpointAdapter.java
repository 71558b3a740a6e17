package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.engine.EngineParts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The library's view of the {@link Checkpoints}. A leader's checkpoint is copied before the library hears of it, so the
 * copy outlives elections and timeouts, and the library's own install is over in moments.
 */
final class CheckpointAdapter implements SnapshotStorage, Inert {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointAdapter.class);
    private static final Message COPYING = Answer.error(RaftError.EAGAIN, "copying");

    private final EngineParts parts;
    private volatile @Nullable CompletableFuture<Manifest> copy;
    private volatile long wantedIndex;
    private volatile boolean closed;
    private CompletableFuture<Void> installed = CompletableFuture.completedFuture(null);

    CheckpointAdapter(EngineParts parts) {
        this.parts = parts;
    }

    /** Answers a leader that offers its checkpoint, or returns null and answers later. */
    @Nullable
    Message install(int fromNode, InstallSnapshotRequest request, NodeImpl node, Answer answer) {
        long index = request.getMeta().getLastIncludedIndex();
        synchronized (this) {
            if (!installed.isDone()) return COPYING;
            if (request.getTerm() >= parts.log().vote().term() && index > parts.checkpoints().latest().index()) {
                wantedIndex = index;
                CompletableFuture<Manifest> current = copy;
                if (current != null && !current.isDone()) return COPYING;
                if (current != null && current.isCompletedExceptionally()) {
                    copy = null;
                    return Answer.error("the copy failed: " + current.exceptionNow());
                }
                if (current == null || current.join().index() != index) {
                    copy = startCopy(fromNode, index);
                    return COPYING;
                }
            }
            installed = answer.sent;
        }
        return node.handleInstallSnapshot(request, answer);
    }

    /** Gives up a copy, and completes when it no longer touches the disk. */
    synchronized CompletableFuture<?> close() {
        closed = true;
        CompletableFuture<Manifest> current = copy;
        return current == null ? CompletableFuture.completedFuture(null) : current.exceptionally(_ -> Manifest.NONE);
    }

    private CompletableFuture<Manifest> startCopy(int fromNode, long index) {
        var result = new CompletableFuture<Manifest>();
        LOG.info("Group {} is copying checkpoint {} from node {}", parts.group(), index, fromNode);
        parts.workers().execute(() -> {
            try {
                if (closed) throw new IllegalStateException("the replica has stopped");
                result.complete(parts.download().fetch(parts.sources().at(fromNode, index),
                        () -> !closed && wantedIndex == index));
            } catch (IOException e) {
                parts.host().fail(e);
                result.completeExceptionally(e);
            } catch (RuntimeException e) {
                LOG.info("Group {} did not finish copying checkpoint {}: {}", parts.group(), index, e.getMessage());
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    @Override
    public @Nullable SnapshotCopier startToCopyFrom(String index, SnapshotCopierOptions options) {
        CompletableFuture<Manifest> current = copy;
        if (current == null || !current.isDone() || current.isCompletedExceptionally()) return null;
        Manifest manifest = current.join();
        if (manifest.index() != Long.parseLong(index)) return null;
        copy = null;
        if (!LogAdapter.attempt(parts.host(), () -> parts.download().commit(manifest))) return null;
        return new Snapshots.Copied(new Snapshots.Reader(manifest, null));
    }

    @Override
    public @Nullable SnapshotReader open() {
        Checkpoints.Pin pin = parts.checkpoints().pin();
        return pin == null ? null : new Snapshots.Reader(pin.manifest(), pin);
    }

    @Override
    public SnapshotWriter create() {
        return new Snapshots.Writer(parts);
    }

    @Override
    public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
        throw new UnsupportedOperationException("the library never copies this way");
    }

    @Override
    public boolean setFilterBeforeCopyRemote() {
        return true;
    }

    @Override
    public void setSnapshotThrottle(SnapshotThrottle throttle) {}
}
