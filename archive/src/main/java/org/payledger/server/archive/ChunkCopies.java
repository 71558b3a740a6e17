package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogEntry;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Folder;
import org.payledger.server.objects.ObjectStore.Listed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks of one stretch, in both their copies. A chunk exists while either copy does, and is sound while either is.
 *
 * <p>Whoever finds the name of a lost first copy free may write a chunk of another length there. The log goes on after the
 * earlier one, so where two sound copies differ, the spare is right. For that to hold, no writer goes on after a chunk before
 * it has a spare.
 */
record ChunkCopies(Folder folder, String cluster, int shard) {
    /** How a chunk's copies are listed. */
    record Listing(@Nullable Listed first, @Nullable Listed spare) {
        boolean looksSound(boolean keepsSpares) {
            return first != null && (spare == null ? !keepsSpares : first.bytes() == spare.bytes());
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(ChunkCopies.class);

    /** The chunks that begin in a range of indexes, which includes its start and not its end. */
    NavigableMap<Long, Listing> list(long from, long to) throws IOException {
        NavigableMap<Long, Listing> all = new TreeMap<>();
        for (Listed first : chunksIn(folder, from, to))
            all.put(Long.valueOf(first.name()), new Listing(first, null));
        for (Listed spare : chunksIn(folder.spares(), from, to))
            all.merge(Long.valueOf(spare.name()), new Listing(null, spare), (had, _) -> new Listing(had.first, spare));
        return all;
    }

    Chunk.Head head(long first) throws IOException {
        return readRight(copy -> headIn(copy, first));
    }

    List<LogEntry> entries(long first) throws IOException {
        return readRight(copy -> whole(copy, first)).entries();
    }

    boolean isReadable(long first) {
        return ifSound(folder.spares(), copy -> whole(copy, first)) != null
                || ifSound(folder, copy -> whole(copy, first)) != null;
    }

    /** Adds a chunk unless its name is taken, and returns the head of the one that is there. */
    Chunk.Head add(Chunk chunk, boolean keepsSpares) throws IOException {
        long first = chunk.head.first();
        String name = Chunk.nameOf(first);
        Chunk held = chunk;
        try {
            if (!folder.create(name, chunk.bytes)) held = folder.readEither(copy -> whole(copy, first));
        } catch (BadObject _) {
            return head(first);
        }
        return keepsSpares ? addSpare(held) : held.head;
    }

    /** The head after which a writer may go on. It first gives the chunk its spare, so that no late write can give it another. */
    Chunk.Head settle(long first) throws IOException {
        Chunk.Head spare = ifSound(folder.spares(), copy -> headIn(copy, first));
        if (spare != null) return spare;
        Chunk only = ifSound(folder, copy -> whole(copy, first));
        return only == null ? head(first) : addSpare(only);
    }

    /** Reads both copies whole, and mends either from the other. It throws {@link BadObject} if both are bad. */
    Chunk.Head mend(long first, boolean keepsSpares, Path scratch) throws IOException {
        String name = Chunk.nameOf(first);
        Chunk spare = ifSound(folder.spares(), copy -> whole(copy, first));
        if (spare == null) {
            Chunk only = folder.readEither(copy -> whole(copy, first));
            if (keepsSpares && mayReplaceSpare(only)) folder.spares().put(name, only.bytes, scratch);
            return only.head;
        }
        if (!Arrays.equals(ifSound(folder, copy -> copy.read(name)), spare.bytes)) {
            LOG.error("{} is missing, damaged or unreadable, and is copied from its spare", folder.describe(name));
            folder.put(name, spare.bytes, scratch);
        }
        return spare.head;
    }

    /** Writes a chunk in place of one whose copies are both bad. */
    void replace(Chunk chunk, boolean keepsSpares, Path scratch) throws IOException {
        String name = Chunk.nameOf(chunk.head.first());
        if (keepsSpares) folder.spares().put(name, chunk.bytes, scratch);
        folder.put(name, chunk.bytes, scratch);
    }

    /** Prefers the spare, which is right if they differ. A fault names the first copy, which every chunk has had. */
    private <T> T readRight(Folder.Reading<T> reading) throws IOException {
        try {
            return reading.from(folder.spares());
        } catch (IOException _) {
            return folder.readEither(reading);
        }
    }

    private static List<Listed> chunksIn(Folder copy, long from, long to) throws IOException {
        return copy.list(Chunk.nameOf(from - 1), Chunk.nameOf(to)).stream().filter(each -> Chunk.isName(each.name()))
                .toList();
    }

    private Chunk.Head addSpare(Chunk held) throws IOException {
        long first = held.head.first();
        String name = Chunk.nameOf(first);
        if (folder.spares().create(name, held.bytes)) return held.head;
        Chunk spare = ifSound(folder.spares(), copy -> whole(copy, first));
        if (spare == null || Arrays.equals(spare.bytes, held.bytes)) return held.head;
        folder.delete(name);
        folder.create(name, spare.bytes);
        return spare.head;
    }

    /** One that gives a read error may yet be sound and right, unless the log goes on after the first copy. */
    private boolean mayReplaceSpare(Chunk only) throws IOException {
        try {
            whole(folder.spares(), only.head.first());
            return false;
        } catch (BadObject _) {
            return true;
        } catch (IOException _) {
            long next = only.head.last() + 1;
            return !list(next, next + 1).isEmpty();
        }
    }

    /** Null if the copy is missing or damaged, or fails twice. That may be a bad sector or an outage, so it proves no damage. */
    private static <T> @Nullable T ifSound(Folder copy, Folder.Reading<T> reading) {
        for (int triesLeft = 1;; triesLeft--) {
            try {
                return reading.from(copy);
            } catch (IOException e) {
                if (e instanceof BadObject || triesLeft == 0) return null;
            }
        }
    }

    private Chunk.Head headIn(Folder copy, long first) throws IOException {
        byte[] start = copy.read(Chunk.nameOf(first), 0, Chunk.HEAD_BYTES);
        boolean isLonger = start.length == Chunk.HEAD_BYTES && Chunk.bodyStart(start) > start.length;
        return open(copy, first, isLonger ? copy.read(Chunk.nameOf(first)) : start).head;
    }

    private Chunk whole(Folder copy, long first) throws IOException {
        Chunk chunk = open(copy, first, copy.read(Chunk.nameOf(first)));
        if (!chunk.isWhole())
            throw BadObject.damaged(copy.describe(Chunk.nameOf(first)), "the checksum does not match");
        return chunk;
    }

    private Chunk open(Folder copy, long first, byte[] bytes) throws IOException {
        String name = Chunk.nameOf(first);
        Chunk chunk = Chunk.open(copy.store(), copy.path() + name, bytes);
        if (chunk.head.first() != first || chunk.head.shard() != shard || !chunk.head.cluster().equals(cluster))
            throw BadObject.damaged(copy.describe(name), "it holds another chunk");
        return chunk;
    }
}
