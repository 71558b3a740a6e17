package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evidence that a replica was sure a moment ago, kept beside the running system where a restore of the data directory
 * does not reach. It holds the log's serial, which is raised after each fsync and before anything is acknowledged, and
 * the time. It is never synced, so it counts only within one boot. One object serves a replica for the whole life of a
 * process, and the file carries it over to the next. Only {@link #generation} and {@link #revoke} do not block.
 */
public final class Witness {
    /** What a witness says of a log. */
    public enum Finding {
        /** The log has kept every promise. */
        CURRENT,
        /** The log once reached further than it does. */
        OLD,
        NOTHING
    }

    /** A machine that has been away for longer may have been put back, together with its witness. */
    public static final long MAX_AGE_MICROS = TimeUnit.SECONDS.toMicros(5);

    private record Note(long logId, long serial, int generation) {}

    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final long VERSION = 2;
    private static final int BYTES = 5 * Long.BYTES;

    private final Path file;
    private final long boot;
    private final AtomicInteger generation = new AtomicInteger();
    private @Nullable Note note;
    private @Nullable FileChannel channel;
    private boolean consulted;
    private boolean unusable;

    public Witness(Path file, String bootId) {
        this.file = file;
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
        // The witness is raised after the fsync, so it may be one write behind.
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
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(VERSION).putLong(boot).putLong(note.logId)
                .putLong(note.serial).putLong(nowMicros).flip();
        try {
            if (channel == null) {
                Files.createDirectories(file.toAbsolutePath().resolveSibling("."));
                channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            }
            while (bytes.hasRemaining())
                channel.write(bytes, bytes.position());
        } catch (IOException e) {
            LOG.warn("Cannot keep the witness {} ({}). After a restart this replica will wait as after a reboot", file,
                    e.toString());
            unusable = true;
            deleteFile();
        }
    }

    /** An unsure replica has no witness, since that would go stale and later vouch for a copy taken now. */
    public synchronized void erase() {
        note = null;
        deleteFile();
    }

    /** Leaves the file for the next process. */
    public synchronized void close() throws IOException {
        if (channel != null) channel.close();
        channel = null;
    }

    private void deleteFile() {
        try {
            close();
            Files.deleteIfExists(file);
        } catch (IOException _) {
            // It belongs to another user, and is too old to count within seconds.
        }
    }

    private @Nullable Note read(long startedAtMicros) {
        try {
            ByteBuffer found = ByteBuffer.wrap(Files.readAllBytes(file));
            if (found.remaining() != BYTES || found.getLong() != VERSION || found.getLong() != boot) return null;
            long logId = found.getLong();
            long serial = found.getLong();
            boolean fresh = Math.abs(startedAtMicros - found.getLong()) <= MAX_AGE_MICROS;
            return new Note(logId, serial, fresh && generation() == 0 ? 0 : -1);
        } catch (IOException _) {
            return null;
        }
    }
}
