package org.payledger.tools.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import org.payledger.runtime.LowPriority;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.process.WarmUp;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warms a node up by running a {@link ThrowawayCluster} in the node's process, until the compilers rest. Its threads have a
 * low priority, so the real node's replicas vote and keep up meanwhile.
 */
final class Rehearsal implements WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    private static final long LEAST_HEAP_BYTES = 400L << 20;
    private static final long LEAST_FREE_DISK_BYTES = 2L << 30;
    private static final long LOOK_MILLIS = 500;
    /** The optimizing compiler takes a method up after some thousands of calls, and much runs once for a log entry. */
    private static final long FEWEST_ENTRIES = 5_000;
    private static final int CALM_LOOKS = 3;
    private static final long CALM_COMPILING_MILLIS = LOOK_MILLIS / 4;

    private final NodeDirectory real;
    private final Callable<List<Site>> sites;

    Rehearsal(NodeDirectory real) {
        this(real, ThrowawayCluster::freeSites);
    }

    Rehearsal(NodeDirectory real, Callable<List<Site>> sites) {
        this.real = real;
        this.sites = sites;
    }

    @Override
    public void run(BooleanSupplier worthwhile) throws IOException {
        // A node that was killed in a rehearsal has left one.
        Disk.deleteTree(real.rehearsal());
        NodeConfig config = real.readConfig();
        // However long it took to catch up, that has run none of the code of a leader or for callers.
        Duration limit = config.tuningOrDefault().warmUp();
        if (!limit.isPositive() || !hasRoom() || !worthwhile.getAsBoolean()) return;
        LOG.info("Warming up for at most {} s before listening", limit.toSeconds());
        long startNanos = System.nanoTime();
        // The JDK's one thread for timeouts takes after whoever starts it, so that must not be the rehearsal.
        new CompletableFuture<Boolean>().completeOnTimeout(true, 0, MILLISECONDS).join();
        ThreadFactory factory = stageThreads();
        ExecutorService threads = Executors.newThreadPerTaskExecutor(factory);
        BooleanSupplier goOn = () -> System.nanoTime() - startNanos < limit.toNanos() && worthwhile.getAsBoolean();
        var stage = new ThrowawayCluster(real.rehearsal(), sites, threads);
        Future<Process> load = threads
                .submit(() -> stage.open(config.tls() != null, config.tuningOrDefault().loopCount()));
        try {
            while (!load.isDone() && goOn.getAsBoolean())
                Thread.sleep(LOOK_MILLIS / 2);
            if (load.isDone()) awaitCompilers(stage, load.get(), goOn);
            LOG.info("Warmed up for {} ms", NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        } catch (ExecutionException | InterruptedException e) {
            LOG.warn("Could not warm up, so the first requests will be slow", e);
        } finally {
            if (load.state() == Future.State.SUCCESS) load.resultNow().destroyForcibly();
            // A node that is needed must not wait for this, which takes seconds on a busy core.
            factory.newThread(() -> clearAway(stage, load, threads)).start();
        }
    }

    private static void clearAway(ThrowawayCluster stage, Future<Process> load, ExecutorService threads) {
        try {
            load.get().destroyForcibly();
        } catch (ExecutionException | InterruptedException _) {
            // There is no load to end.
        }
        try (threads) {
            stage.clear();
        } catch (IOException | InterruptedException _) {
            // The next start deletes what is left.
        }
    }

    /** The rehearsal must not take the last of what the real node needs. */
    private boolean hasRoom() {
        return Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES
                && real.root().toFile().getUsableSpace() >= LEAST_FREE_DISK_BYTES;
    }

    /** The threads and processes that these start inherit their priority and their silence. */
    private static ThreadFactory stageThreads() {
        ThreadFactory low = LowPriority.threads("rehearsal-");
        return work -> low.newThread(() -> {
            RehearsalLogFilter.mute();
            work.run();
        });
    }

    private static void awaitCompilers(ThrowawayCluster stage, Process load, BooleanSupplier goOn)
            throws InterruptedException, ExecutionException {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        for (int calm = 0; compilers != null && (calm < CALM_LOOKS || stage.entries() < FEWEST_ENTRIES)
                && goOn.getAsBoolean();) {
            long before = compilers.getTotalCompilationTime();
            if (load.waitFor(LOOK_MILLIS, MILLISECONDS)) {
                throw new ExecutionException("the load ended with status " + load.exitValue(), null);
            }
            calm = compilers.getTotalCompilationTime() - before < CALM_COMPILING_MILLIS ? calm + 1 : 0;
        }
    }
}
