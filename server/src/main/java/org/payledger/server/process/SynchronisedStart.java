package org.payledger.server.process;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a clock that boots far ahead out of the ledger, whose time could never come back. That looks like a long stop, so only
 * the {@link TimeDaemon} can tell. A machine that had none before the stop has nothing to wait for.
 *
 * @param note has the latest date, and exists only while the clock is synchronised
 */
record SynchronisedStart(Path note, Supplier<Optional<TimeDaemon.Reading>> daemon, InstantSource clock) {
    static final Duration NOTE_EVERY = Duration.ofMinutes(1);
    /** As long as a running node doubts a jump. */
    static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final Logger LOG = LoggerFactory.getLogger(SynchronisedStart.class);
    /** So a daemon that stays away lengthens an outage by a sixth at most. */
    private static final Duration LONG_STOP = Duration.ofHours(1);
    private static final Duration POLL = Duration.ofMillis(200);

    /** Returns whether the clock is synchronised. It blocks. */
    boolean renewNote() throws IOException {
        boolean isSynchronised = daemon.get().isPresent();
        if (isSynchronised) Disk.replace(note, ByteBuffer.allocate(Long.BYTES).putLong(clock.millis()).array());
        else
            Files.deleteIfExists(note);
        return isSynchronised;
    }

    /** Blocks until the node may show its clock to its peers. */
    void await(Consumer<Duration> sleep) {
        if (!followsLongStop() || daemon.get().isPresent()) return;
        LOG.warn(
                "The clock says {}, but has not been synchronised since this node last ran. Waiting for that, for up to {} minutes",
                clock.instant(), PATIENCE.toMinutes());
        for (long polls = PATIENCE.dividedBy(POLL); polls > 0 && daemon.get().isEmpty(); polls--)
            sleep.accept(POLL);
    }

    private boolean followsLongStop() {
        try {
            byte[] noted = Disk.read(note);
            return noted.length == Long.BYTES
                    && clock.millis() - ByteBuffer.wrap(noted).getLong() > LONG_STOP.toMillis();
        } catch (IOException _) {
            return false;
        }
    }
}
