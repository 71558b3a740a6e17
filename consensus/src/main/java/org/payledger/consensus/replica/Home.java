package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Entry;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Member;
import org.payledger.consensus.log.Position;
import org.payledger.consensus.log.Vote;
import org.payledger.storage.files.Disk;

/** The directory of one replica. The replica exists exactly when its log does, so the log is made last. */
public final class Home {
    private final int group;
    private final Path root;

    public Home(Path directory, int group) {
        this.group = group;
        root = directory.resolve("group-" + group);
    }

    /** Writes a group's first entry, which names its founders, and the state that it starts from if there is any. */
    public void found(int node, List<Integer> nodes, @Nullable Path state) throws IOException {
        if (!nodes.contains(node) || nodes.stream().distinct().count() != nodes.size()) {
            throw new IllegalArgumentException("the founders " + nodes + " must differ and include node " + node);
        }
        if (hasLog()) throw new FileAlreadyExistsException(log().toString(), null, "the group is here already");
        var founders = Configuration.of(nodes.stream().sorted().map(founder -> new Member(founder, 0)).toList());
        Disk.deleteTree(root);
        if (state == null) {
            Log.create(log(), new Member(node, 0), 1, List.of(new Entry.Members(1, 1, founders)));
            return;
        }
        // The log starts after the checkpoint, so a later member cannot catch up without copying it.
        Checkpoints first = new Checkpoints(checkpoints());
        Path draft = first.beginDraft();
        try (Stream<Path> paths = Files.walk(state)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Path link = draft.resolve(state.relativize(file).toString());
                Files.createDirectories(link.resolveSibling("."));
                Files.createLink(link, file);
            }
        }
        first.commitDraft(new Position(1, 2), founders);
        Log.create(log(), new Member(node, 0), 3, List.of(new Entry.Members(1, 3, founders)));
    }

    /** Leaves the operator's order where the replica looks for it. */
    public void orderForcedQuorum() throws IOException {
        if (!hasLog()) throw new NoSuchFileException(log().toString(), null, "no replica of group " + group + " here");
        Disk.replace(order(), new byte[0]);
    }

    boolean hasOrder() {
        return Files.exists(order());
    }

    void dropOrder() throws IOException {
        Files.deleteIfExists(order());
        Disk.sync(root);
    }

    /** Replaces the replica with an empty one of a new incarnation. Its checkpoints are left for a copy to reuse. */
    void renew(int node) throws IOException {
        retire(log());
        Disk.createDirectories(leftovers());
        if (Files.exists(checkpoints())) {
            Files.move(checkpoints(), leftovers().resolve("checkpoints-" + Long.toHexString(System.nanoTime())));
            Disk.sync(root);
        }
        Log.create(log(), newIncarnation(node), 1, List.of());
    }

    void delete() throws IOException {
        retire(log());
        Disk.deleteTree(root);
    }

    static Member newIncarnation(int node) {
        return new Member(node, new SecureRandom().nextInt(1, Integer.MAX_VALUE));
    }

    /** Whether a log shows no sign of having run since it was founded. A copy from that time looks the same. */
    static boolean isAsFounded(Log log) {
        return log.vote().equals(new Vote(1, null));
    }

    boolean hasLog() {
        return Files.isDirectory(log());
    }

    Path log() {
        return root.resolve("log");
    }

    Path checkpoints() {
        return root.resolve("checkpoints");
    }

    Path leftovers() {
        return root.resolve("leftovers");
    }

    Path sightings() {
        return root.resolve("sightings");
    }

    private Path order() {
        return root.resolve("force-quorum");
    }

    /** Removes a directory in one step, so that a crash leaves no part of it under its name. */
    private void retire(Path directory) throws IOException {
        Path retired = root.resolve("retired");
        Disk.deleteTree(retired);
        if (!Files.exists(directory)) return;
        Files.move(directory, retired);
        Disk.sync(root);
        Disk.deleteTree(retired);
    }
}
