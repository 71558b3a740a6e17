package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.SetAside;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.checkpoint.StoredFile;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.log.Change;
import org.payledger.consensus.log.Damaged;
import org.payledger.consensus.log.Log;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.files.UnreadableFile;

/** The directory of one replica. The replica exists exactly when its log does, so the log is made last. It blocks. */
public final class ReplicaDirectory {
    private static final String LOG = "log";
    private static final String WITH_LOSS = "-lost-";
    private static final String UNCHECKED = "-unchecked-";
    private static final SealedFile LINEAGE_FILE = new SealedFile(0x504c4c4e, 1);

    private final int group;
    private final Path root;
    private final Path setAside;
    private final OriginFile origin;
    private final ForceRequestFiles forceRequests;

    public ReplicaDirectory(Path directory, int group) {
        this(group, directory.resolve("group-" + group), directory.resolve("set-aside"));
    }

    private ReplicaDirectory(int group, Path root, Path setAside) {
        this.group = group;
        this.root = root;
        this.setAside = setAside;
        origin = new OriginFile(root.resolve("origin"));
        forceRequests = new ForceRequestFiles(root);
    }

    /** Writes a group's first entry, which names its founders, and the state that it starts from if there is any. */
    public void found(int node, List<Integer> nodes, @Nullable Path state, long logId) throws IOException {
        if (!nodes.contains(node) || nodes.stream().distinct().count() != nodes.size()) {
            throw new IllegalArgumentException("the founders " + nodes + " must differ and include node " + node);
        }
        if (hasLog()) throw new FileAlreadyExistsException(log().toString(), null, "the group is here already");
        Membership founders = Membership.of(nodes);
        delete();
        // The log starts after the checkpoint, so a later member cannot catch up without copying it.
        long first = state == null ? 1 : Position.LAST_FOUNDING_INDEX;
        if (state != null) link(state, Manifest.of(new Position(1, first - 1, 0), founders), logId);
        var start = new Change.Start(logId, node, new HardState(Lineage.FIRST, 1, HardState.NO_BALLOT, false), first);
        Log.create(log(), start, List.of(new Entry(new Position(1, first, 0), Entry.Kind.MEMBERS, founders.encode())));
    }

    /** Makes the latest checkpoint of links to a state's files. */
    void link(Path state, Manifest described, long nonce) throws IOException {
        link(state, checkpoints(), described, nonce);
    }

    /** The same in place of all others, even later ones. */
    void replaceCheckpoints(Path state, Manifest described, long nonce) throws IOException {
        link(state, checkpoints().beginReplacement(), described, nonce);
        checkpoints().commitReplacement();
    }

    private static void link(Path state, Checkpoints into, Manifest described, long nonce) throws IOException {
        Path draft = into.beginDraft(nonce);
        try (Stream<Path> paths = Files.walk(state)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Path link = draft.resolve(state.relativize(file).toString());
                Files.createDirectories(link.resolveSibling("."));
                Files.createLink(link, file);
            }
        }
        into.commitDraft(draft, described, Manifest.NONE);
    }

    /** Only a group that is unused can be forced where it has no log. */
    public void giveForceRequest(ForceRequest given) throws IOException {
        if (!hasLog() && !given.unused())
            throw new NoSuchFileException(log().toString(), null, "no replica of group " + group + " here");
        forceRequests.give(given);
    }

    public ForceRequestFiles forceRequests() {
        return forceRequests;
    }

    /** Records that the files hold a wrong state although their checksums are right, so that no restart trusts them. */
    void condemn(String reason) throws IOException {
        Disk.replace(verdict(), reason.getBytes(StandardCharsets.UTF_8));
    }

    void checkNotCondemned() throws IOException {
        if (Files.notExists(verdict())) return;
        throw new Damaged(root, new String(Files.readAllBytes(verdict()), StandardCharsets.UTF_8));
    }

    /** The lineage of the files, which is known even if the log is too damaged to open. */
    public Lineage lineage() throws IOException {
        if (Files.notExists(lineageFile())) return Lineage.FIRST;
        try {
            return Wire.LINEAGES.decode(LINEAGE_FILE.read(lineageFile()));
        } catch (DamagedStore | UnreadableFile _) {
            return Lineage.EARLIEST_FORCED;
        }
    }

    /** Keeps a copy of the log's lineage beside it. This must come before the replica acts in that lineage. */
    void note(Lineage lineage) throws IOException {
        if (lineage.equals(lineage())) return;
        if (lineage.equals(Lineage.FIRST)) Files.delete(lineageFile());
        else
            LINEAGE_FILE.write(lineageFile(), Wire.LINEAGES.encode(lineage));
        Disk.sync(root);
    }

    /** The lineage that it has {@linkplain Lookout#yieldTo yielded} to. One that cannot be read only makes that lineage wait. */
    Optional<Lineage> yieldedTo() throws IOException {
        if (Files.notExists(yieldedFile())) return Optional.empty();
        try {
            return Optional.of(Wire.LINEAGES.decode(LINEAGE_FILE.read(yieldedFile())));
        } catch (DamagedStore | UnreadableFile _) {
            return Optional.empty();
        }
    }

    void noteYielding(@Nullable Lineage to) throws IOException {
        if (to != null) LINEAGE_FILE.write(yieldedFile(), Wire.LINEAGES.encode(to));
        else if (Files.deleteIfExists(yieldedFile())) Disk.sync(root);
    }

    /** Replaces the replica with an empty one that is marked as damaged. Its files stay until it has caught up. */
    void renew(int node, Lineage lineage, long logId) throws IOException {
        String suffix = "-" + Long.toHexString(logId);
        checkpoints().dropReplacement();
        // Whichever of the two a crash leaves behind, the replica is then damaged, empty or whole.
        for (Path old : List.of(log(), checkpoints().directory())) {
            if (!Files.exists(old)) continue;
            Disk.createDirectories(leftovers());
            Files.move(old, leftovers().resolve(old.getFileName() + suffix));

        }

        Log.create(log(), new Change.Start(logId, node, new HardState(lineage, 0, HardState.NO_BALLOT, true), 1),
                List.of());
    }

    /** About how much room a replica with this checkpoint would gain if it were renewed, and its old states were deleted. */
    long bytesOfState(Manifest own) throws IOException {
        long bytes = own.files().stream().mapToLong(StoredFile::bytes).sum();
        for (Path old : oldStates())
            bytes += Disk.bytesUnder(old);
        return bytes;
    }

    /** Deletes what it keeps from before it was renewed. The logs stay, since they show that it once held entries. */
    void deleteOldStates() throws IOException {
        for (Path old : oldStates())
            Disk.deleteTree(old);
    }

    private List<Path> oldStates() throws IOException {
        if (Files.notExists(leftovers())) return List.of();
        return Disk.list(leftovers()).stream().filter(left -> !left.getFileName().toString().startsWith(LOG)).toList();
    }

    /**
     * Moves the whole replica to where nothing deletes it, and returns that place.
     *
     * @param withLoss whether it holds entries that may have been acknowledged, and that the group now lacks
     */
    Path setAside(boolean withLoss) throws IOException {
        Disk.createDirectories(setAside);
        for (int number = 1;; number++) {
            Path target = setAside.resolve(root.getFileName() + (withLoss ? WITH_LOSS : "-") + number);
            if (Files.exists(target)) continue;
            Files.move(root, target, StandardCopyOption.ATOMIC_MOVE);

            return target;
        }
    }

    /** Keeps the data of entries that a forced quorum is about to cut from this replica's own log. */
    void setAside(List<Entry> cut) throws IOException {
        for (Entry entry : cut) {
            Disk.createDirectories(setAside);
            Disk.replace(
                    setAside.resolve(root.getFileName() + "-entry-" + entry.index() + "-" + entry.position().term()),
                    entry.data());
        }
    }

    /** Keeps the log and its checkpoint before a peer's replaces them, if it may lack some of their entries. */
    void keepUnchecked(Manifest own, long copiedIndex) throws IOException {
        Path target = setAside.resolve(root.getFileName() + UNCHECKED + copiedIndex);
        Disk.deleteTree(target);
        List<Path> files = new ArrayList<>(Disk.filesUnder(log()));
        files.removeIf(file -> Log.isShelved(log(), file));
        if (own.index() > 0) files.addAll(Disk.filesUnder(checkpoints().directoryOf(own.index())));
        for (Path file : files) {
            Path kept = target.resolve(root.relativize(file));
            Disk.createDirectories(Objects.requireNonNull(kept.getParent()));
            // The log's files are used again, so a link would not keep their bytes.
            if (file.startsWith(log())) Disk.replace(kept, Disk.read(file));
            else
                Files.createLink(kept, file);
        }
        Disk.syncTree(target);
    }

    static boolean isUnchecked(Path setAside) {
        return setAside.getFileName().toString().contains(UNCHECKED);
    }

    /** A replica that was set aside with committed entries, and that no operator has yet taken away. */
    Optional<Path> setAsideWithLoss() throws IOException {
        if (!Files.isDirectory(setAside)) return Optional.empty();
        return Disk.list(setAside).stream().filter(found -> Stream.of(WITH_LOSS, UNCHECKED)
                .anyMatch(kind -> found.getFileName().toString().startsWith(root.getFileName() + kind))).findFirst();
    }

    public List<SetAside> overruled() throws IOException {
        if (!Files.isDirectory(setAside)) return List.of();
        return Disk.list(setAside).stream()
                .filter(found -> found.getFileName().toString().startsWith(root.getFileName() + WITH_LOSS))
                .<SetAside>map(found -> new OverruledReplica(found, new ReplicaDirectory(group, found, setAside)))
                .toList();
    }

    /** Removes the log in one step, so that a crash leaves no part of it under its name, and then the rest. */
    void delete() throws IOException {
        Path retired = root.resolve("retired");
        if (hasLog()) {
            Disk.deleteTree(retired);
            Files.move(log(), retired);
        }
        // An earlier run may have moved the log, and stopped before it synced that.
        if (Files.exists(root)) Disk.sync(root);
        Disk.deleteTree(root);
    }

    /** Makes the log's name durable, which must come before any promise. */
    void syncNames() throws IOException {
        Disk.sync(root);

    }

    public boolean hasLog() throws IOException {
        try {
            return Files.readAttributes(log(), BasicFileAttributes.class).isDirectory();
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Whether it keeps a log that it had before it was renewed. */
    boolean hasLeftovers() throws IOException {
        try {
            return Disk.list(leftovers()).stream().anyMatch(left -> left.getFileName().toString().startsWith(LOG));
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Whether a replica with no entry in its log has files from before that. */
    boolean hasRemains() throws IOException {
        return hasLeftovers() || (!hasLog() && Files.exists(checkpoints().directory()));
    }

    OriginFile origin() {
        return origin;
    }

    Path log() {
        return root.resolve(LOG);
    }

    Checkpoints checkpoints() {
        return new Checkpoints(root.resolve("checkpoints"));
    }

    Path leftovers() {
        return root.resolve("leftovers");
    }

    private Path lineageFile() {
        return root.resolve("lineage");
    }

    private Path yieldedFile() {
        return root.resolve("yielded");
    }

    private Path verdict() {
        return log().resolve("condemned");
    }
}
