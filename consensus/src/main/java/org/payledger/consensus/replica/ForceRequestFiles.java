package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.consensus.ForceRequest;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
/** What a replica's directory holds of the requests to force its quorum. It blocks. */
public final class ForceRequestFiles {
    private record Ids(List<Long> all) {}

    private static final Codec<ForceRequest> FORCE_REQUESTS = Codec.of(ForceRequest.class);
    private static final SealedFile IDS = new SealedFile(0x504c4f49, 1);

    private final Path root;
    private final Path forceRequest;
    private final Path answer;
    private final Path ids;

    ForceRequestFiles(Path root) {
        this.root = root;
        forceRequest = root.resolve("order");
        answer = root.resolve("order-answer");
        ids = root.resolve("order-ids");
    }

    /** Leaves the operator's force request where the replica looks for it. */
    void give(ForceRequest given) throws IOException {
        Disk.createDirectories(root);
        Files.deleteIfExists(answer);
        Disk.replace(forceRequest, FORCE_REQUESTS.encode(given));
    }

    public boolean isGiven() {
        return Files.exists(forceRequest);
    }

    /** Removes the force request, so that it is looked at only once. One that comes back after a power loss is void anyway. */
    Optional<ForceRequest> take() throws IOException {
        if (!isGiven()) return Optional.empty();
        byte[] bytes = Files.readAllBytes(forceRequest);
        Files.delete(forceRequest);
        return Optional.of(FORCE_REQUESTS.decode(bytes));
    }

    /** Removes a force request unread, and says whether there was one. */
    boolean drop() throws IOException {
        return Files.deleteIfExists(forceRequest);
    }

    /** Tells the force request's giver why it has not been obeyed. */
    void answer(String refusal) throws IOException {
        Disk.replace(answer, refusal.getBytes(StandardCharsets.UTF_8));
    }

    public Optional<String> answer() throws IOException {
        try {
            return Optional.of(Files.readString(answer));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /**
     * Adds a force request's id to those that the log may lack, and returns them all. Another group may record an id as soon as it is
     * saved, so it must be part of this replica's next forced quorum even if its own force request comes to nothing.
     */
    public List<Long> save(long id) throws IOException {
        List<Long> all = Stream.concat(saved().stream(), Stream.of(id)).distinct().toList();
        IDS.write(ids, Codec.of(Ids.class).encode(new Ids(all)));
        return all;
    }

    boolean hasIds() {
        return Files.exists(ids);
    }

    /** The log has them now. */
    void forgetIds() throws IOException {
        Files.deleteIfExists(ids);
    }

    private List<Long> saved() throws IOException {
        try {
            return Codec.of(Ids.class).decode(IDS.read(ids)).all;
        } catch (DamagedStore _) {
            // There may be no such file. If an id is lost that another group has recorded, the force request is declined for lacking it.
            return List.of();
        }
    }
}
