package org.payledger.tools.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.payledger.server.archive.ImportedStates;
import org.payledger.server.archive.ImportedStates.Receipt;
import org.payledger.server.cluster.Member;

/** Answers each offer of final states as if every node had copied them, for tests that start the nodes later or never. */
final class StandInNodes implements AutoCloseable {
    private final CountDownLatch closed = new CountDownLatch(1);
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final Future<?> running;

    StandInNodes(NewCluster cluster, Path scratchFolder) throws IOException {
        this(cluster, scratchFolder, Duration.ZERO);
    }

    StandInNodes(NewCluster cluster, Path scratchFolder, Duration clockShift) throws IOException {
        Path scratch = Files.createTempFile(scratchFolder, "receipt", "");
        running = thread.submit(() -> {
            while (!closed.await(50, TimeUnit.MILLISECONDS)) {
                long clock = NewCluster.nowMicros() + TimeUnit.MICROSECONDS.convert(clockShift);
                ImportedStates.States states = cluster.imported().latest().orElse(null);
                if (states == null || !states.isOffer() || cluster.imported().finished().isPresent()) continue;
                for (Member member : cluster.map().members())
                    cluster.imported().answer(member.id(), new Receipt(states.offer(), clock, true, 0, ""), scratch);
            }
            return true;
        });
    }

    @Override
    public void close() {
        closed.countDown();
        thread.close();
        if (running.state() == Future.State.FAILED) throw new AssertionError(running.exceptionNow());
    }
}
