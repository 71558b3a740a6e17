package org.payledger.tools.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.backup.CutRoutes;
import org.payledger.server.backup.CutRoutes.CutState;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.NamedOutputStream;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.backup.CutClient.NodeFailure;

/**
 * Brings cuts into a vault. A file gets its name there only once it has been checked and synced.
 *
 * @param remindEvery how often to tell a node that its cut is still wanted, since it drops one that goes unused
 * @param copied told of each part's bytes, on any thread
 */
record ShardCopier(CutClient client, Vault vault, Duration remindEvery, LongConsumer copied) {
    static final Duration REMIND_EVERY = Duration.ofSeconds(30);

    private static final int PARTS_AHEAD = 4;
    private static final Duration POLL = Duration.ofMillis(100);

    /**
     * Which objects of old history a copy may do without. It always does without those that arrive damaged.
     *
     * @param unreadable whether it also does without those that the node cannot read
     * @param reasons told of each, on any thread
     */
    record Omissions(boolean unreadable, Consumer<String> reasons) {}

    /** Waits for a cut that has been asked for, and copies the files of which the vault has no sound copy. */
    RestorePoint.Cut copy(String node, long ledgerId, int shard, long timeMicros, Duration patience,
            Omissions omissions)
            throws IOException, NodeFailure, InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        CutState cut = client.request(node, shard, timeMicros);
        while (cut.manifest() == null) {
            if (System.nanoTime() - deadline > 0) {
                throw new NodeFailure(node, "the clock of shard " + shard + " stands still; has it a leader?", false);
            }
            Thread.sleep(POLL);
            cut = client.request(node, shard, timeMicros);
        }
        RestorePoint.Cut part = RestorePoint.Cut.of(node, cut.manifest(),
                Objects.requireNonNullElse(cut.volumes(), List.of()));
        Thread reminder = Thread.startVirtualThread(() -> remind(node, shard, timeMicros));
        try {
            // These come first, so that little has been copied in vain if the node cannot read them.
            for (VolumeFiles.Name volume : part.volumes())
                copyVolume(node, cut.id(), new VolumeFiles(vault.store, ledgerId, shard), volume, omissions);
            Path manifest = download(node, cut.id(), part.manifest(), 0);
            CheckpointFiles files = new CheckpointFiles(manifest);
            Optional<String> threat = vault.deletions.threatTo(Set.copyOf(files.names()));
            if (threat.isPresent()) throw new NodeFailure(node, threat.get(), false);
            Set<String> listed = vault.shared.sizes().keySet();
            for (String name : files.names()) {
                if (listed.contains(name) && isHeld(files, name)) continue;
                Path copy = download(node, cut.id(), name, files.bytesOf(name));
                files.verify(name, copy);
                vault.keep(copy, name);
            }
            vault.keep(manifest, part.manifest());
        } catch (DamagedStore e) {
            throw new NodeFailure(node, "shard " + shard + " sent a bad file: " + e.getMessage(), false);
        } finally {
            reminder.interrupt();
            reminder.join();
        }
        return part;
    }

    /** It goes through the node, which can reach the archive even if this machine cannot. */
    private void copyVolume(String node, String cut, VolumeFiles files, VolumeFiles.Name volume, Omissions omissions)
            throws IOException, NodeFailure {
        List<BadObject> faults;
        try {
            faults = files.copy(volume, (name, bytes) -> {
                try {
                    return readHistory(node, cut, name, bytes, omissions);
                } catch (NodeFailure | InterruptedException e) {
                    throw new IOException(e);
                }
            }, name -> "the archive's " + name + " of shard " + volume.shard(),
                    vault.draftOf("volume-" + volume.shard()));
        } catch (BadObject e) {
            faults = List.of(e);
        } catch (IOException e) {
            if (e.getCause() instanceof NodeFailure failure) throw failure;
            throw e;
        }
        faults.stream().filter(fault -> !fault.isMissing()).map(BadObject::getMessage).forEach(omissions.reasons);
    }

    private byte[] readHistory(String node, String cut, String name, long bytes, Omissions omissions)
            throws IOException, NodeFailure, InterruptedException {
        try {
            return Files.readAllBytes(download(node, cut, name, bytes));
        } catch (NodeFailure e) {
            if (!omissions.unreadable) throw e;
            omissions.reasons.accept(e.getMessage());
            throw BadObject.missing(vault.store, name);
        } finally {
            Files.deleteIfExists(vault.draftOf(name));
        }
    }

    /** Checking the files that the vault holds can take long, and asks nothing of the node. */
    private void remind(String node, int shard, long timeMicros) {
        try {
            while (true) {
                Thread.sleep(remindEvery);
                try {
                    client.request(node, shard, timeMicros);
                } catch (NodeFailure _) {
                    // If the cut has gone, the next read says so.
                }
            }
        } catch (InterruptedException _) {
            // The copy has ended.
        }
    }

    private boolean isHeld(CheckpointFiles files, String name) throws IOException {
        try {
            vault.check(files, name);
            return true;
        } catch (BadObject | UncheckedIOException _) {
            return false;
        }
    }

    /** Asks for a few parts ahead, as far as the file is known to go, and then for one at a time until it ends. */
    private Path download(String node, String cut, String name, long knownBytes)
            throws IOException, NodeFailure, InterruptedException {
        Path draft = vault.draftOf(name);
        Queue<Future<byte[]>> asked = new ArrayDeque<>();
        try (OutputStream out = new NamedOutputStream(draft);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int next = 0, length = CutRoutes.PART_BYTES; length == CutRoutes.PART_BYTES;) {
                while (asked.isEmpty() || (asked.size() < PARTS_AHEAD && next <= knownBytes / CutRoutes.PART_BYTES)) {
                    int part = next++;
                    asked.add(threads.submit(() -> client.read(node, cut, name, part)));
                }
                byte[] bytes = Tasks.resultOf(asked.remove());
                out.write(bytes);
                length = bytes.length;
                copied.accept(length);
            }
        }
        return draft;
    }
}
