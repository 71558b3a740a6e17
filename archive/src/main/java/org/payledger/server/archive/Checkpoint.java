package org.payledger.server.archive;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.server.volumes.VolumeFiles;

/**
 * A shard's state between two log entries.
 *
 * @param node that uploaded it, and so has the files that the next one can share; -1 for the empty state before the first entry
 * @param manifest one of the files; null for the empty state
 * @param volumes those of its catalogue. Null if there are none, or before cluster version 9
 */
public record Checkpoint(LogMark mark, List<Forcing> forcings, int node, @Nullable String manifest, List<File> files,
        @Since(9) @Nullable List<VolumeFiles.Name> volumes) {
    static final Sealed<Checkpoint> FORMAT = new Sealed<>(0x504c4143, Checkpoint.class);
    static final Checkpoint EMPTY = new Checkpoint(LogMark.START, List.of(), -1, null, List.of(), null);

    /** One of the store's files. */
    public record File(String name, long bytes) {
        public File {
            if (!name.matches("[a-z0-9][a-z0-9._-]*")) throw new IllegalArgumentException("impossible file name");
        }
    }

    /**
     * What a checkpoint's name says of it.
     *
     * @param index of the last entry that it holds
     * @param timeMicros the shard's clock then
     * @param chunk the first index of a chunk, at or before the entry that follows
     */
    public record Name(long index, long timeMicros, long chunk) {
        private static final Pattern TEXT = Pattern.compile("([0-9]{18})-([0-9]{1,18})-([0-9]{1,18})");

        static Optional<Name> parse(String text) {
            Matcher name = TEXT.matcher(text);
            return name.matches()
                    ? Optional.of(new Name(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)),
                            Long.parseLong(name.group(3))))
                    : Optional.empty();
        }

        String text() {
            return Chunk.nameOf(index) + "-" + timeMicros + "-" + chunk;
        }
    }
}
