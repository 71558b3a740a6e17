package org.payledger.server.process;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cluster.ClusterDirectory;

/** Runs as much of a node's start as awaits an import, until it is closed. */
public final class WaitingNode implements AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final Future<?> waiting;

    public WaitingNode(ClusterDirectory cluster, int node) throws IOException {
        ClusterMap map = Maps.read(cluster.mapFile());
        NodeDirectory directory = cluster.node(node);
        waiting = thread.submit(() -> {
            AwaitedImport.take(directory, node, map);
            return true;
        });
    }

    public void awaitFounding() throws InterruptedException, ExecutionException {
        waiting.get();
    }

    public boolean isWaiting() {
        return !waiting.isDone();
    }

    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }
}
