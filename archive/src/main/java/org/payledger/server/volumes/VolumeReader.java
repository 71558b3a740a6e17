package org.payledger.server.volumes;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeFiles.Block;
import org.payledger.server.volumes.VolumeFiles.Head;
import org.payledger.server.volumes.VolumeFiles.Item;
import org.payledger.server.volumes.VolumeFiles.Piece;
import org.payledger.server.volumes.VolumeFiles.Root;
import org.payledger.server.volumes.VolumeFiles.Stretch;

/** Reads a volume's transactions. Damage is thrown as {@link BadObject}. One thread at a time uses it. */
public final class VolumeReader {
    /** A root is weighed before it is read, by the length of its era. */
    private static final int POSITIONS_PER_ROOT_BYTE = 256;
    private static final int LEAST_ROOT_BYTES = 512;
    private static final int MEMORY_PER_HEAD_BYTE = 3;

    /** A block's items, and where each starts, so that a read decodes only its own. */
    private record Unpacked(long first, byte[] plain, int[] starts) {}

    private final VolumeFiles files;
    private final Volume volume;
    private final VolumeCache cache;
    private final boolean inOrder;
    private @Nullable Piece held;
    private byte @Nullable [] heldBytes;
    private Unpacked latest = new Unpacked(0, new byte[0], new int[0]);

    /** @param inOrder whether all of it will be read, so that each next piece is fetched whole */
    public VolumeReader(VolumeFiles files, Volume volume, VolumeCache cache, boolean inOrder) {
        this.files = files;
        this.volume = volume;
        this.cache = cache;
        this.inOrder = inOrder;
    }

    public Era era() {
        return volume.era();
    }

    public Subject read(long position) throws IOException {
        if (!era().covers(position)) throw new IllegalArgumentException("no position " + position + " in " + volume);
        if (position < latest.first || position >= latest.first + latest.starts.length) latest = blockOf(position);
        int start = latest.starts[(int) (position - latest.first)];
        Item item = Item.CODEC.read(new Decoder(latest.plain, start, latest.plain.length - start));
        return new Subject(position, item.record(), item.rows());
    }

    private Unpacked blockOf(long position) throws IOException {
        Root root = cache.get(volume.digest(), Root.class,
                LEAST_ROOT_BYTES + (era().last() - era().first()) / POSITIONS_PER_ROOT_BYTE,
                () -> files.root(VolumeFiles.Name.of(volume)));
        Piece piece = holding(root.pieces(), position);
        Head head = cache.get(piece.digest(), Head.class, (long) MEMORY_PER_HEAD_BYTE * piece.headBytes(),
                () -> files.head(piece));
        if (inOrder && (held == null || held.first() < piece.first())) {
            heldBytes = files.whole(piece);
            held = piece;
        }
        Block block = holding(head.blocks(), position);
        // Blocks with the same contents share their place in the cache.
        Unpacked found = cache.get(block.digest(), Unpacked.class, block.plainBytes() + block.plainBytes() / 4,
                () -> unpack(files.plain(piece, block, piece.equals(held) ? heldBytes : null)));
        return new Unpacked(block.first(), found.plain, found.starts);
    }

    private static Unpacked unpack(byte[] plain) {
        IntStream.Builder starts = IntStream.builder();
        for (var in = new Decoder(plain); in.hasMore(); Item.CODEC.read(in))
            starts.add(in.position());
        return new Unpacked(0, plain, starts.build().toArray());
    }

    private static <T extends Stretch> T holding(List<T> stretches, long position) {
        int at = Collections.<Stretch>binarySearch(stretches, () -> position, Comparator.comparingLong(Stretch::first));
        return stretches.get(at < 0 ? ~at - 1 : at);
    }
}
