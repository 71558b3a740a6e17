package org.payledger.server.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.payledger.codec.Codec;
import org.payledger.codec.MalformedException;
import org.payledger.consensus.Origin;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.SealedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on disk how far a copy's rows have matched those of replicas of other origins. It names that one copy, so it says nothing
 * of a later one. Losing it costs only time. It blocks.
 */
record ComparisonCursor(Path file) {
    /** The earlier tables have matched, and this one's rows before a key. */
    record Place(Origin copy, Table table, byte[] key) {}

    private static final Logger LOG = LoggerFactory.getLogger(ComparisonCursor.class);
    private static final SealedFile FORMAT = new SealedFile(0x504c4143, 1);
    private static final Codec<Place> CODEC = Codec.of(Place.class);

    static ComparisonCursor of(Site site, int shard) {
        Path findings = site.findingsFile(shard);
        return new ComparisonCursor(findings.resolveSibling(findings.getFileName() + ".compared"));
    }

    Optional<Place> read(Origin copy) {
        if (Files.notExists(file)) return Optional.empty();
        try {
            return Optional.of(CODEC.decode(FORMAT.read(file))).filter(place -> place.copy.equals(copy));
        } catch (IOException | DamagedStore | UnknownFormat | MalformedException e) {
            LOG.warn("A comparison begins again, since {} cannot be read: {}", file, e.toString());
            return Optional.empty();
        }
    }

    void write(Place place) {
        try {
            FORMAT.write(file, CODEC.encode(place));
        } catch (IOException e) {
            LOG.warn("Could not note in {} how far a comparison has got: {}", file, e.toString());
        }
    }
}
