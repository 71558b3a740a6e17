package org.payledger.server.host.time;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Hashes;
import org.payledger.storage.files.Disk;

/**
 * Carries a node's {@link Sighting}s over to its next process. A machine's monotonic clock runs for as long as its boot lasts,
 * so it measures a stop of all the processes, whatever is done to the date. Thread-safe.
 */
public final class KeptSightings {
    /** The file is written again once a stopwatch and the monotonic clock have parted by this much. */
    private static final long DRIFT_MICROS = 250_000;
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    /** @param atMicros by the monotonic clock of that boot */
    private record Stored(String bootId, long atMicros, List<Sighting> sightings) {}

    private final Path file;
    private volatile Stored stored;

    /** Reads the file. One that is missing, damaged or of another boot measures nothing. */
    public KeptSightings(Path file, String bootId) {
        this.file = file;
        stored = read(file).filter(found -> found.bootId.equals(bootId)).orElse(new Stored(bootId, 0, List.of()));
    }

    public Optional<Sighting> of(int shard, long nowMicros) {
        Stored kept = stored;
        return kept.sightings.stream().filter(each -> each.shard() == shard && nowMicros >= kept.atMicros).findAny()
                .map(each -> each.recalledAfter(nowMicros - kept.atMicros));
    }

    /** Whether the file would tell the next process the same as these. */
    public boolean agreeWith(List<Sighting> present, long nowMicros) {
        return present.stream()
                .allMatch(
                        each -> of(each.shard(), nowMicros).filter(kept -> kept.reading().run() == each.reading().run()
                                && Math.abs(microsOf(kept) - microsOf(each)) < DRIFT_MICROS).isPresent());
    }

    /** Replaces what is kept of these shards. It blocks. */
    public synchronized void keep(List<Sighting> present, long nowMicros) throws IOException {
        var others = stored.sightings.stream().map(Sighting::shard)
                .filter(shard -> present.stream().noneMatch(each -> each.shard() == shard))
                .flatMap(shard -> of(shard, nowMicros).stream());
        Stored next = new Stored(stored.bootId, nowMicros, Stream.concat(present.stream(), others).toList());
        byte[] body = CODEC.encode(next);
        Disk.replace(file, ByteBuffer.allocate(Long.BYTES + body.length).putLong(Hashes.quick(body, 0, body.length))
                .put(body).array());
        stored = next;
    }

    private static long microsOf(Sighting sighting) {
        return sighting.reading().micros() + sighting.ageMicros();
    }

    private static Optional<Stored> read(Path file) {
        try {
            byte[] bytes = Disk.read(file);
            if (bytes.length <= Long.BYTES) return Optional.empty();
            byte[] body = Arrays.copyOfRange(bytes, Long.BYTES, bytes.length);
            return ByteBuffer.wrap(bytes).getLong() == Hashes.quick(body, 0, body.length)
                    ? Optional.of(CODEC.decode(body))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
