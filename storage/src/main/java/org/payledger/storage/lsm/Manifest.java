package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.payledger.codec.Codec;
import org.payledger.codec.MalformedException;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.JournalPage;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Shape;

/**
 * A checkpoint. Its format's version also covers the runs that it lists: version 2 added ribbon filters.
 *
 * @param journalTail the records of the journal's unfinished {@linkplain JournalPage page}
 * @param runs each tree's runs, newest first
 */
record Manifest(long logIndex, long lastPosition, List<byte[]> journalTail, List<RunInfo> runs) {
    static final Manifest EMPTY = new Manifest(0, 0, List.of(), List.of());
    static final SealedFile FORMAT = new SealedFile(0x504c4d46, 1, 2);
    static final String SUFFIX = ".manifest";
    /** Begins the name of a manifest whose state holds unconfirmed writes. Like a proof, it goes with every copy, and earlier releases overlook it. */
    static final String UNVOUCHED_PREFIX = "unvouched-";

    private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

    Manifest {
        if (logIndex < 0 || lastPosition < 0 || journalTail.size() != lastPosition % JournalPage.RECORDS) {
            throw new IllegalArgumentException("impossible log index or journal position");
        }
    }

    static Manifest read(Path file) throws IOException {
        try {
            Manifest manifest = CODEC.decode(FORMAT.read(file));
            for (RunInfo run : manifest.runs) {
                if (Shape.ALL.stream().noneMatch(shape -> shape.name().equals(run.tree()))) {
                    throw new UnknownFormat(file, "a table called " + run.tree());
                }
            }
            return manifest;
        } catch (MalformedException e) {
            throw new DamagedStore(file, String.valueOf(e.getMessage()));
        }
    }

    static Manifest ofCheckpoint(Path directory) throws IOException {
        if (Files.notExists(directory)) throw new DamagedStore(directory, "the checkpoint is missing");
        List<Path> found = Disk.list(directory).stream().filter(file -> file.toString().endsWith(SUFFIX)).toList();
        if (found.size() != 1) throw new DamagedStore(directory, "expected one manifest, found " + found.size());
        return read(found.getFirst());
    }

    /**
     * Ends the name of a manifest that carries a {@linkplain org.payledger.ledger.store.Integrity proof}. So the proof goes wherever the
     * checkpoint does, earlier releases overlook it, and it does not hold for any other contents.
     */
    String provedSuffix() {
        byte[] contents = CODEC.encode(this);
        return "-proved-" + HexFormat.of().toHexDigits(Bytes.hash(contents, 0, contents.length)) + SUFFIX;
    }

    boolean isProvedIn(Path checkpoint) throws IOException {
        String suffix = provedSuffix();
        return Disk.list(checkpoint).stream().anyMatch(file -> file.toString().endsWith(suffix));
    }

    static boolean isUnvouchedIn(Path checkpoint) throws IOException {
        return Disk.list(checkpoint).stream()
                .anyMatch(file -> file.getFileName().toString().startsWith(UNVOUCHED_PREFIX));
    }

    void write(Path file) throws IOException {
        FORMAT.write(file, CODEC.encode(this));
    }

    Set<String> files() {
        return runs.stream().map(RunInfo::file).collect(Collectors.toSet());
    }
}
