package org.payledger.server.process;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Consensus;
import org.payledger.server.archive.AllAtOnce;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.ImportedStates;
import org.payledger.server.archive.ImportedStates.Receipt;
import org.payledger.server.archive.ImportedStates.States;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.FileFailures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a new node back until an import has finished, and then founds its replicas with the final states. Meanwhile it copies the
 * import's latest files, so that few are left to fetch, and tells the import once it has those that are offered as the last. A restart
 * goes on where it stopped.
 */
final class AwaitedImport {
    private static final Logger LOG = LoggerFactory.getLogger(AwaitedImport.class);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration ASK_EVERY = Duration.ofSeconds(5);

    private final NodeDirectory directory;
    private final int node;
    private final ClusterMap map;
    private final ImportedStates imported;
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile @Nullable States copied;
    private volatile @Nullable Failures failures;
    private long askedNanos = System.nanoTime();

    private record Failures(States of, int count, String complaint) {}

    private AwaitedImport(NodeDirectory directory, int node, ClusterMap map, ObjectStore store) {
        this.directory = directory;
        this.node = node;
        this.map = map;
        imported = new ImportedStates(new ClusterArchive(store, map.cluster()));
    }

    /** @param map the cluster's first, since a node that awaits an import has never run */
    static void take(NodeDirectory directory, int node, ClusterMap map) throws IOException {
        if (Files.notExists(directory.awaitedImport())) return;
        Location location = Objects.requireNonNull(map.archive()).from(directory.root());
        LOG.info("This node serves nothing until `payledger import finish` has run. It copies the import from {}",
                location);
        try (ObjectStore store = location.open(); ExecutorService threads = Executors.newCachedThreadPool()) {
            new AwaitedImport(directory, node, map, store).await(threads);
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while waiting for the import");
        }
        Disk.syncTree(directory.consensus());
        for (int shard : map.shardsOn(node))
            Disk.deleteTree(directory.archiveCopy(shard));
        Files.deleteIfExists(directory.importReceipt());
        Files.delete(directory.awaitedImport());
        Disk.sync(directory.data());
    }

    private void await(ExecutorService threads) throws InterruptedException {
        threads.execute(this::answerOffers);
        try {
            for (String complaint = "";; Thread.sleep(POLL)) {
                try {
                    if (isTooLate() || step(threads)) return;
                } catch (IOException e) {
                    complaint = warn("Could not copy the import", e, complaint);
                }
            }
        } finally {
            ended.countDown();
        }
    }

    /**
     * Whether this disk is from before a cut-over that the archive no longer shows. A shard starts only with all its founders, so
     * if others serve this node's shards, it catches up from them as any node with an old disk does.
     */
    private boolean isTooLate() throws IOException, InterruptedException {
        if (System.nanoTime() - askedNanos < ASK_EVERY.toNanos()) return false;
        askedNanos = System.nanoTime();
        if (archiveShowsItsEnd() || !PeerHealth.othersServeShardsOf(node, map, directory)) return false;
        LOG.warn("The cluster serves already, so this node leaves the import, and catches up from its peers");
        return true;
    }

    private boolean archiveShowsItsEnd() {
        try {
            return imported.finished().isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    /** It has a thread of its own, so that a long copy does not look like a dead node. */
    private void answerOffers() {
        try {
            for (String complaint = ""; !ended.await(POLL.toMillis(), TimeUnit.MILLISECONDS);) {
                try {
                    States offered = imported.latest().filter(States::isOffer).orElse(null);
                    if (offered != null) imported.answer(node, receiptFor(offered), directory.importReceipt());
                } catch (IOException e) {
                    complaint = warn("Could not answer the import", e, complaint);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Receipt receiptFor(States offered) {
        Failures failed = failuresOf(offered);
        return new Receipt(offered.offer(), ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                offered.equals(copied), failed.count, failed.complaint);
    }

    private Failures failuresOf(States states) {
        Failures last = failures;
        return last != null && last.of.equals(states) ? last : new Failures(states, 0, "");
    }

    /** Logs a failure unless it is the same as the last, and returns its reason. */
    private static String warn(String what, IOException failure, String last) {
        String reason = FileFailures.describe(failure);
        if (!reason.equals(last)) LOG.warn("{}, and will try again: {}", what, reason);
        return reason;
    }

    private boolean step(ExecutorService threads) throws IOException {
        Optional<States> finished = imported.finished();
        States states = (finished.isPresent() ? finished : imported.latest()).orElse(null);
        if (states == null || (finished.isEmpty() && states.equals(copied))) return false;
        try {
            copy(states, finished.isPresent(), threads);
        } catch (IOException e) {
            failures = new Failures(states, failuresOf(states).count + 1, FileFailures.describe(e));
            throw e;
        }
        copied = states;
        LOG.info(finished.isPresent()
                ? "The import has finished with file {}"
                : "The import has been copied up to file {}", states.file());
        return finished.isPresent();
    }

    private void copy(States states, boolean areFinal, ExecutorService threads) throws IOException {
        AllAtOnce.runToTheEnd(map.shardsOn(node), threads, shard -> {
            // A node with no log of a shard that has run has lost its disk, and must catch up as any such node does.
            if (Consensus.hasLog(directory.consensus(), shard) || (areFinal && imported.hasRun(shard)))
                return false;
            Path state = directory.archiveCopy(shard);
            imported.filesOf(shard).update(state, states.manifests().get(shard));
            if (areFinal) Consensus.found(directory.consensus(), shard, node, map.holdersOf(shard), state);
            return true;
        });
    }
}
