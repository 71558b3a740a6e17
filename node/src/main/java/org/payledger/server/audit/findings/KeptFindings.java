package org.payledger.server.audit.findings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.payledger.codec.Codec;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.SealedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the findings against a replica on disk, so that a restart does not let it lead with rows that are known to be
 * wrong. Those of files that cannot be read are left out, since no read gets past a bad checksum. It blocks.
 */
public final class KeptFindings {
    record Contents(List<Finding> findings) {}

    private static final Logger LOG = LoggerFactory.getLogger(KeptFindings.class);
    private static final SealedFile FORMAT = new SealedFile(0x504c4146, 1);
    private static final Codec<Contents> CODEC = Codec.of(Contents.class);

    private final Path file;
    private final Findings findings;
    private Set<Finding> saved = Set.of();

    /** Adds what an earlier process had found. */
    public KeptFindings(Path file, Findings findings) {
        this.file = file;
        this.findings = findings;
        if (Files.notExists(file)) return;
        try {
            saved = Set.copyOf(CODEC.decode(FORMAT.read(file)).findings());
            saved.forEach(findings::add);
        } catch (IOException | DamagedStore | UnknownFormat e) {
            findings.add(Finding.Kind.STATE, "the list of earlier findings", "cannot be read: " + e.getMessage());
        }
    }

    /** Does nothing unless the findings have changed. */
    public void save() {
        List<Finding> own = findings.own().stream().filter(found -> found.kind() != Finding.Kind.UNREADABLE).toList();
        if (saved.equals(Set.copyOf(own))) return;
        try {
            if (own.isEmpty()) Files.deleteIfExists(file);
            else
                FORMAT.write(file, CODEC.encode(new Contents(own)));
            saved = Set.copyOf(own);
        } catch (IOException e) {
            LOG.warn("Could not save the findings in {}, and will try again: {}", file, e.toString());
        }
    }
}
