package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evidence that a replica was sure a moment ago, kept beside the running system where a restore of the data directory
 * does not reach. It holds the log's serial, which is raised after each fsync and before anything is acknowledged, and
 * the time. It is never synced, so it counts only within one boot, and a copy of it does not count at all. One object
 * serves a replica for the whole life of a process, and its files carry it over to the next. Only {@link #generation} and {@link #revoke} do not block.
 */
public final class DiskFreshnessMarker {
    /** What a freshness marker says of a log. */
    public enum Finding {
        /** The log has kept every promise. */
        CURRENT,
        /** The log once reached further than it does. */
        OLD,
        NOTHING
    }

    /** A machine that has been away for longer may have been put back, together with its freshness marker. */
    public static final long MAX_AGE_MICROS = TimeUnit.SECONDS.toMicros(5);

    private record Note(long logId, long serial, int generation) {}

    private static final Logger LOG = LoggerFactory.getLogger(DiskFreshnessMarker.class);
    private static final int BYTES = 4 * Long.BYTES;

    private final UncopiedRecord file;
    private final long boot;
    private final AtomicInteger generation = new AtomicInteger();
    private @Nullable Note note;
    private boolean consulted;
    private boolean unusable;

    public DiskFreshnessMarker(Path file, String bootId) {
        this.file = new UncopiedRecord(file, BYTES);
        boot = bootId.hashCode();
    }

    /** Changes with each {@link #revoke}, so that a write which began before one vouches for nothing. */
    public int generation() {
        return generation.get();
    }

    public void revoke() {
        generation.incrementAndGet();
    }

    /**
     * Judges a log that has just been opened.
     *
     * @param startedAtMicros when this process started, by the clock as it is now
     */
    public synchronized Finding judge(Log log, long startedAtMicros) {
        if (!consulted) note = read(startedAtMicros);
        consulted = true;
        if (note == null || (note.logId ^ log.id()) >>> Integer.SIZE != 0) return Finding.NOTHING;
        if (note.serial > log.serial()) return Finding.OLD;
        if (note.logId != log.id()) return Finding.NOTHING;
        // The freshness marker is raised after the fsync, so it may be one write behind.
        return note.generation == generation() && note.serial + 1 >= log.serial() ? Finding.CURRENT : Finding.NOTHING;
    }

    /** Says that a log, as it is now, belongs to a replica that is sure. */
    public synchronized void vouch(Log log, int inGeneration, long nowMicros) {
        consulted = true;
        note = new Note(log.id(), log.serial(), inGeneration);
        refresh(nowMicros);
    }

    /** Brings the time up to date, or deletes the file if it has been revoked. */
    public synchronized void refresh(long nowMicros) {
        if (note == null) return;
        if (note.generation != generation()) {
            erase();
            return;
        }
        if (unusable) return;
        try {
            file.write(ByteBuffer.allocate(BYTES).putLong(boot).putLong(note.logId).putLong(note.serial)
                    .putLong(nowMicros).flip());
        } catch (IOException e) {
            LOG.warn(
                    "Cannot keep the freshness marker {} ({}). After a restart this replica will wait as after a reboot",
                    file,
                    e.toString());
            unusable = true;
            deleteFile();
        }
    }

    /** An unsure replica has no freshness marker, since that would go stale and later vouch for a copy taken now. */
    public synchronized void erase() {
        note = null;
        deleteFile();
    }

    /** Leaves the file for the next process. */
    public synchronized void close() throws IOException {
        file.close();
    }

    private void deleteFile() {
        try {
            file.delete();
        } catch (IOException _) {
            // It belongs to another user, and is too old to count within seconds.
        }
    }

    /** A copy vouches for nothing, but still shows how far the log once reached. */
    private @Nullable Note read(long startedAtMicros) {
        UncopiedRecord.Found found = file.read();
        if (found == null || found.bytes().getLong() != boot) return null;
        long logId = found.bytes().getLong();
        long serial = found.bytes().getLong();
        boolean fresh = Math.abs(startedAtMicros - found.bytes().getLong()) <= MAX_AGE_MICROS;
        return new Note(logId, serial, found.latest() && fresh && generation() == 0 ? 0 : -1);
    }
}
