package org.payledger.server.volumes;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Folder;
import org.payledger.server.objects.ObjectStore;

/**
 * The objects of one shard's volumes, in one store.
 *
 * @param isSpare whether these are an archive's {@linkplain Folder#spares second copies}
 */
public record VolumeFiles(ObjectStore store, long ledgerId, int shard, boolean isSpare) {
    /** A volume without its place. */
    public record Name(int shard, long first, Digest digest) {
        public static Name of(Volume volume) {
            return new Name(volume.shard(), volume.era().first(), volume.digest());
        }

        String root() {
            return stem(first, digest) + ROOT;
        }
    }

    /** Gives all of an object, by its name within the folder. */
    public interface Source {
        byte[] read(String name, long expectedBytes) throws IOException;
    }

    /** A piece or a block: the transactions from a position on. */
    interface Stretch {
        long first();
    }

    record Root(int format, Era era, List<Piece> pieces) {
        static final Codec<Root> CODEC = Codec.of(Root.class);
        static final int FORMAT = 1;
    }

    /** @param digest of its head */
    record Piece(long first, int headBytes, int bytes, Digest digest) implements Stretch {
        String name() {
            return stem(first, digest) + PIECE;
        }
    }

    record Head(List<Block> blocks) {
        static final Codec<Head> CODEC = Codec.of(Head.class);
    }

    /** @param offset from the end of the head */
    record Block(long first, int offset, int bytes, int plainBytes, Digest digest) implements Stretch {}

    /** A {@link Subject} in a block, where its position goes without saying. */
    record Item(byte[] record, List<Subject.Row> rows) {
        static final Codec<Item> CODEC = Codec.of(Item.class);
    }

    private static final String ROOT = ".volume";
    private static final String PIECE = ".piece";
    private static final Pattern NAME = Pattern
            .compile("([0-9]{18})-([0-9a-f]{16})([0-9a-f]{16})(\\" + ROOT + "|\\" + PIECE + ")");

    public VolumeFiles(ObjectStore store, long ledgerId, int shard) {
        this(store, ledgerId, shard, false);
    }

    public VolumeFiles spares() {
        return new VolumeFiles(store, ledgerId, shard, true);
    }

    /** Gives each object of a volume a sound spare. It throws {@link BadObject} if one has none and is bad itself. */
    public void keepSpare(Name volume, Path scratch) throws IOException {
        List<BadObject> faults = spares().copy(volume, this, scratch);
        if (!faults.isEmpty()) throw faults.getFirst();
    }

    /** The first position of the root or piece that has a name, if it is the name of one. */
    public static OptionalLong positionOf(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches() ? OptionalLong.of(Long.parseLong(parts.group(1))) : OptionalLong.empty();
    }

    /** Every volume that is here or among the spares, even if no catalogue came to list it. */
    public List<Name> list() throws IOException {
        return folder().listEither("", "").stream().map(object -> NAME.matcher(object.name()))
                .filter(parts -> parts.matches() && parts.group(4).equals(ROOT))
                .map(parts -> new Name(shard, Long.parseLong(parts.group(1)),
                        new Digest(HexFormat.fromHexDigitsToLong(parts.group(2)),
                                HexFormat.fromHexDigitsToLong(parts.group(3)))))
                .toList();
    }

    /**
     * Throws {@link BadObject} unless some volumes here follow each other from the first record up to a floor.
     *
     * @param own must be here themselves, since another history of the ledger may have evicted the same positions
     */
    public void requireUpTo(long floor, List<Name> own) throws IOException {
        NavigableSet<Long> ends = new TreeSet<>(List.of(0L));
        List<Name> held = list();
        for (Name volume : held) {
            if (volume.first <= floor && ends.contains(volume.first - 1)) lastOf(volume).ifPresent(ends::add);
        }
        if (!ends.contains(floor))
            throw BadObject.lacking(store, folder().path(),
                    "the volume with record " + (ends.headSet(floor).last() + 1));
        Set<Name> found = new HashSet<>(held);
        for (Name volume : own) {
            if (!found.contains(volume)) throw BadObject.missing(store, folder().path() + volume.root());
        }
    }

    /** Empty if its root is missing, and the spare is of no use. */
    private OptionalLong lastOf(Name volume) throws IOException {
        try {
            return OptionalLong.of(folder().readEither(copy -> root(copy, volume)).era.last());
        } catch (BadObject e) {
            if (folder().list("", "").stream().anyMatch(each -> each.name().equals(volume.root()))) throw e;
            return OptionalLong.empty();
        }
    }

    /** Some bytes of a root or a piece, unchecked. */
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        return folder().read(name, from, mostBytes);
    }

    /** Reads all of a volume, and throws {@link BadObject} if any of it is missing or damaged. */
    public void verify(Name volume) throws IOException {
        List<BadObject> faults = faultsOf(volume);
        if (!faults.isEmpty()) throw faults.getFirst();
    }

    /** Reads all of a volume. If its root is bad, nothing is known of its pieces. */
    public List<BadObject> faultsOf(Name volume) throws IOException {
        return faultsOf(volume, _ -> true);
    }

    /** The same, but only of the objects whose spares are bad too. */
    public List<BadObject> lostOf(Name volume) throws IOException {
        List<BadObject> lost = new ArrayList<>();
        List<Piece> pieces;
        try {
            pieces = folder().readEither(copy -> root(copy, volume)).pieces;
        } catch (BadObject e) {
            return List.of(e);
        }
        for (Piece piece : pieces) {
            try {
                folder().readEither(copy -> whole(copy, piece));
            } catch (BadObject e) {
                lost.add(e);
            }
        }
        return lost;
    }

    /** Each object's size, by name. */
    public Map<String, Long> sizes() throws IOException {
        return store.sizes(folder().path());
    }

    /** Reads only the root, the pieces that do not have their {@link #sizes}, and those whose description is suspect. */
    public List<BadObject> faultsOf(Name volume, Map<String, Long> sizes, Predicate<String> isSuspect)
            throws IOException {
        return faultsOf(volume,
                piece -> sizes.getOrDefault(piece.name(), -1L) != piece.bytes
                        || isSuspect.test(describe(piece.name())));
    }

    private List<BadObject> faultsOf(Name volume, Predicate<Piece> isRead) throws IOException {
        List<Piece> pieces;
        try {
            pieces = root(volume).pieces.stream().filter(isRead).toList();
        } catch (BadObject e) {
            return List.of(e);
        }
        List<BadObject> faults = new ArrayList<>();
        for (Piece piece : pieces) {
            try {
                whole(piece);
            } catch (BadObject e) {
                faults.add(e);
            }
        }
        return faults;
    }

    /**
     * Brings here whatever of a volume is missing or damaged, the root last.
     *
     * @param origin describes an object of the source, for when it is damaged there
     * @param scratch a file that it may write and delete
     * @return what was wrong with the pieces that it could not bring
     */
    public List<BadObject> copy(Name volume, Source source, UnaryOperator<String> origin, Path scratch)
            throws IOException {
        byte[] root = folder().held(volume.root());
        boolean lacksRoot = !digestOf(root).equals(volume.digest);
        if (lacksRoot) root = source.read(volume.root(), 0);
        if (!digestOf(root).equals(volume.digest)) throw damaged(origin.apply(volume.root()));
        List<BadObject> faults = new ArrayList<>();
        for (Piece piece : Root.CODEC.decode(root).pieces) {
            if (isSound(piece, folder().held(piece.name()))) continue;
            try {
                byte[] bytes = source.read(piece.name(), piece.bytes);
                if (isSound(piece, bytes)) put(piece.name(), bytes, scratch);
                else
                    faults.add(damaged(origin.apply(piece.name())));
            } catch (BadObject e) {
                faults.add(e);
            }
        }
        if (lacksRoot) put(volume.root(), root, scratch);
        return faults;
    }

    /** The same, from another folder, or from that one's spares for what is bad in it. */
    public List<BadObject> copy(Name volume, VolumeFiles from, Path scratch) throws IOException {
        if (!isSpare && !from.isSpare
                && (copiesAll(volume, from, scratch) || copiesAll(volume, from.spares(), scratch)))
            return List.of();
        return copyOnly(volume, from, scratch);
    }

    /**
     * Mends a volume from its spares if one of its objects, which it reads, is bad.
     *
     * @return false if that failed, as in a read-only archive, and the sound spare must be read instead
     */
    public boolean mendIfBad(Name volume, String object, Path scratch) throws IOException {
        if (faultsOf(volume, piece -> piece.name().equals(object)).isEmpty()) return true;
        try {
            mend(volume, scratch);
            return true;
        } catch (IOException _) {
            return !spares().faultsOf(volume, piece -> piece.name().equals(object)).isEmpty();
        }
    }

    /** Brings what is bad here from the spares. Returns whether the volume is then whole. */
    public boolean mend(Name volume, Path scratch) throws IOException {
        return copiesAll(volume, spares(), scratch);
    }

    private boolean copiesAll(Name volume, VolumeFiles from, Path scratch) throws IOException {
        try {
            return copyOnly(volume, from, scratch).isEmpty();
        } catch (BadObject _) {
            return false;
        }
    }

    private List<BadObject> copyOnly(Name volume, VolumeFiles from, Path scratch) throws IOException {
        return copy(volume, (name, _) -> from.read(name), from::describe, scratch);
    }

    Root root(Name volume) throws IOException {
        return root(folder(), volume);
    }

    private static Root root(Folder copy, Name volume) throws IOException {
        byte[] bytes = copy.read(volume.root());
        if (!digestOf(bytes).equals(volume.digest)) throw damaged(copy.describe(volume.root()));
        return Root.CODEC.decode(bytes);
    }

    Head head(Piece piece) throws IOException {
        return Head.CODEC
                .decode(checked(piece.name(), read(piece.name(), 0, piece.headBytes), piece.digest));
    }

    /** A block's items, one after another. */
    byte[] plain(Piece piece, Block block, byte @Nullable [] wholePiece) throws IOException {
        int from = piece.headBytes + block.offset;
        return Zstd.decompress(wholePiece != null
                ? Arrays.copyOfRange(wholePiece, from, from + block.bytes)
                : checked(piece.name(), read(piece.name(), from, block.bytes), block.digest),
                block.plainBytes);
    }

    byte[] whole(Piece piece) throws IOException {
        return whole(folder(), piece);
    }

    private static byte[] whole(Folder copy, Piece piece) throws IOException {
        byte[] bytes = copy.read(piece.name());
        if (!isSound(piece, bytes)) throw damaged(copy.describe(piece.name()));
        return bytes;
    }

    /** A name fixes the contents, so this can only ever replace a damaged object by a sound one, however late it takes effect. */
    void put(String name, byte[] bytes, Path scratch) throws IOException {
        folder().put(name, bytes, scratch);
    }

    static Digest digestOf(byte[] bytes) {
        return Digest.of(Hashes.sha256(), bytes);
    }

    private byte[] read(String name) throws IOException {
        return folder().read(name);
    }

    private byte[] checked(String name, byte[] bytes, Digest digest) throws BadObject {
        if (!digestOf(bytes).equals(digest)) throw damaged(describe(name));
        return bytes;
    }

    private static boolean isSound(Piece piece, byte[] bytes) {
        byte[] head = Arrays.copyOf(bytes, piece.headBytes);
        return bytes.length == piece.bytes && digestOf(head).equals(piece.digest)
                && Head.CODEC.decode(head).blocks.stream().allMatch(block -> block.digest.equals(digestOf(
                        Arrays.copyOfRange(bytes, head.length + block.offset,
                                head.length + block.offset + block.bytes))));
    }

    private static BadObject damaged(String described) {
        return BadObject.damaged(described, "it does not match its digest");
    }

    private String describe(String name) {
        return folder().describe(name);
    }

    private Folder folder() {
        var first = new Folder(store, "ledger-" + HexFormat.of().toHexDigits(ledgerId) + "/shard-" + shard + "/");
        return isSpare ? first.spares() : first;
    }

    private static String stem(long first, Digest digest) {
        return String.format(Locale.ROOT, "%018d-%016x%016x", first, digest.high(), digest.low());
    }
}
