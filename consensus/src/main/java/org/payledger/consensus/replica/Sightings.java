package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.payledger.consensus.log.Member;
import org.payledger.ledger.codec.Codec;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.SealedFile;

/**
 * The highest serial that each peer has reported. A peer that comes back with a lower one has an old disk. A sighting
 * lags, and may be lost, so its absence proves nothing.
 */
final class Sightings {
    record Saved(List<Request.Compare> reports) {}

    private static final SealedFile FORMAT = new SealedFile(0x504c5349, 1);
    private static final Codec<Saved> CODEC = Codec.of(Saved.class);

    private final Path file;
    private final Map<Integer, Request.Compare> reports = new HashMap<>();
    private boolean unsaved;

    Sightings(Path file) throws IOException {
        this.file = file;
        try {
            CODEC.decode(FORMAT.read(file)).reports().forEach(report -> reports.put(report.member().node(), report));
        } catch (DamagedStore _) {
            // Peers report again within seconds.
        }
    }

    /** Notes a report, and returns the highest serial that its member has reported. */
    synchronized long note(Request.Compare report) {
        Member member = report.member();
        Request.Compare known = reports.get(member.node());
        if (known != null && known.member().equals(member) && known.serial() >= report.serial()) return known.serial();
        reports.put(member.node(), report);
        unsaved = true;
        return report.serial();
    }

    void save() throws IOException {
        Saved saved;
        synchronized (this) {
            if (!unsaved) return;
            saved = new Saved(List.copyOf(reports.values()));
            unsaved = false;
        }
        FORMAT.write(file, CODEC.encode(saved));
    }
}
