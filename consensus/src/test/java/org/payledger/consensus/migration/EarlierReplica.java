package org.payledger.consensus.migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.payledger.codec.Codec;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.migration.EarlierFiles.Configuration;
import org.payledger.consensus.migration.EarlierFiles.EarlierChange;
import org.payledger.consensus.migration.EarlierFiles.Member;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;

/** Writes a replica's files as 0.3.0 did, in states that a recorded cluster is unlikely to be caught in. */
public final class EarlierReplica {
    private static final int PAGE_BYTES = 4096;

    private final Path root;
    private final List<byte[]> records = new ArrayList<>();
    private long next;
    private Configuration configuration = new Configuration(List.of(), List.of());

    /** Begins a log at an index. */
    public EarlierReplica(Path root, int node, int incarnation, long term, long firstIndex) {
        this.root = root;
        next = firstIndex;
        add(new EarlierChange.Start(node, new Member(node, incarnation), new EarlierFiles.Vote(term, null),
                firstIndex));
    }

    /** Logs members, each a node plus a hundred times its incarnation. */
    public EarlierReplica members(long term, List<Integer> members, List<Integer> former) {
        configuration = new Configuration(named(members), named(former));
        add(new EarlierChange.Reconfigured(term, next++, configuration));
        return this;
    }

    public EarlierReplica lines(long term, String... lines) {
        for (String line : lines) {
            byte[] data = line.getBytes(StandardCharsets.UTF_8);
            records.add(ByteBuffer.allocate(17 + data.length).put((byte) 0).putLong(term).putLong(next++).put(data)
                    .array());
        }
        return this;
    }

    /** Saves a checkpoint of the entries so far, whose files are in a directory. */
    public EarlierReplica checkpoint(long term, Path files) throws IOException {
        var checkpoints = new Checkpoints(root.resolve("checkpoints"));
        Path draft = checkpoints.beginDraft(0);
        for (Path file : Disk.list(files))
            Files.createLink(draft.resolve(file.getFileName()), file);
        Manifest saved = checkpoints.commitDraft(draft, Manifest.of(new Position(term, next - 1, 0), Membership.NONE),
                Manifest.NONE);
        var manifest = new EarlierFiles.EarlierManifest(new EarlierFiles.Last(term, next - 1), configuration,
                saved.files());
        new SealedFile(0x504c4350, 1).write(checkpoints.filesOf(saved).resolveSibling("manifest"),
                Codec.of(EarlierFiles.EarlierManifest.class).encode(manifest));
        return this;
    }

    public void write() throws IOException {
        ByteBuffer file = ByteBuffer.allocate(PAGE_BYTES);
        int recordBytes = records.stream().mapToInt(record -> 8 + record.length).sum();
        frame(file, ByteBuffer.allocate(16).putInt(1).putLong(1).putInt(recordBytes).array());
        records.forEach(record -> frame(file, record));
        Disk.createDirectories(root.resolve("log"));
        Disk.replace(root.resolve("log/000000000001.log"), file.array());
    }

    private static void frame(ByteBuffer file, byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(16).putLong(1).putInt(file.position()).putInt(body.length).array());
        checksum.update(body);
        file.putInt((int) checksum.getValue()).putInt(body.length).put(body);
    }

    private static List<Member> named(List<Integer> members) {
        return members.stream().map(member -> new Member(member % 100, member / 100)).toList();
    }

    private void add(EarlierChange change) {
        byte[] bytes = Codec.of(EarlierChange.class).encode(change);
        records.add(ByteBuffer.allocate(1 + bytes.length).put((byte) 1).put(bytes).array());
    }
}
