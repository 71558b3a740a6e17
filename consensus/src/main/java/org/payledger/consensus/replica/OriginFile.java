package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.payledger.codec.Codec;
import org.payledger.consensus.Origin;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.files.UnreadableFile;

/** Keeps the {@link Origin} of a replica that is a copy. Any worker may call it, and it blocks. */
final class OriginFile {
    static final Codec<Origin> CODEC = Codec.of(Origin.class);
    private static final SealedFile FORMAT = new SealedFile(0x504c4f52, 1);

    private final Path file;

    OriginFile(Path file) {
        this.file = file;
    }

    synchronized Origin read(int self) throws IOException {
        if (Files.notExists(file)) return Origin.own(self);
        try {
            return CODEC.decode(FORMAT.read(file));
        } catch (DamagedStore | UnreadableFile _) {
            // It is a copy of somebody's, and so is soon compared.
            return new Origin(self, 1);
        }
    }

    /** This must come before the copy takes the place of the replica's state. */
    synchronized void write(Origin origin) throws IOException {
        FORMAT.write(file, CODEC.encode(origin));
    }

    /** Removes it, unless there has been another copy since. If a power loss brings it back, it is compared again. */
    synchronized void forget(int self, Origin compared) throws IOException {
        if (read(self).equals(compared)) Files.deleteIfExists(file);
    }
}
