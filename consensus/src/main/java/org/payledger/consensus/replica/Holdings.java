package org.payledger.consensus.replica;

import java.io.Closeable;
import java.io.IOException;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Damaged;
import org.payledger.consensus.log.Device;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Member;
import org.payledger.consensus.log.Position;

/** A replica's files, open and checked. */
record Holdings(Log log, Checkpoints checkpoints, Sightings sightings) implements Closeable {
    static Holdings open(Home home, Device device, long checkpointLogBytes) throws IOException {
        Checkpoints checkpoints = new Checkpoints(home.checkpoints());
        Sightings sightings = new Sightings(home.sightings());
        Log log = Log.open(home.log(), device, Math.clamp(checkpointLogBytes / 8, 16 << 10, 16 << 20));
        Manifest latest = checkpoints.latest();
        if (log.firstIndex() > latest.index() + 1) {
            log.close();
            throw new Damaged(home.log(),
                    "it starts at entry " + log.firstIndex() + ", and no checkpoint reaches that far");
        }
        return new Holdings(log, checkpoints, sightings);
    }

    Position last() {
        return checkpoints.lastWith(log);
    }

    /** The latest members, committed or not. */
    Configuration configuration() {
        return checkpoints.configurationWith(log, Long.MAX_VALUE);
    }

    /** Whether this member has never been in a configuration. */
    boolean isFresh() {
        Member self = log.self();
        return self.incarnation() != 0 && !checkpoints.latest().configuration().contains(self)
                && log.memberChanges().stream().noneMatch(change -> change.configuration().contains(self));
    }

    Standing standing(Request.Compare asker, boolean leads) {
        return new Standing(log.vote().term(), last(), configuration(), leads, sightings.note(asker));
    }

    @Override
    public void close() throws IOException {
        log.close();
    }
}
