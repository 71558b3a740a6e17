package org.payledger.ledger.shard.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.protocol.Walk;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * A shard's volumes, which hold its journal up to the <b>floor</b>, and the era that is <b>frozen</b> to become the next.
 * Both are replicated, so every replica can read the same things, whatever its files still hold.
 */
public final class Catalogue {
    private static final Codec<Stored> STORED = Codec.of(Stored.class);
    private static final Codec<Volume> VOLUME = Codec.of(Volume.class);
    /** How many volumes a reply names for each walk. */
    private static final int VOLUMES_PER_WALK = 64;

    private record Stored(int volumes, long floor, long floorTime, @Nullable Era frozen) {}

    private final StoreReader rows;
    /** Those that have been read, by number. One query may look for thousands of positions among them. */
    private final Map<Integer, Volume> known = new HashMap<>();
    private Stored state;

    public Catalogue(StoreReader rows) {
        this.rows = rows;
        byte[] stored = rows.get(Table.REGISTERS, RowKeys.FLOOR);
        state = stored == null ? new Stored(0, 0, 0, null) : STORED.decode(stored);
    }

    /** The last position that has been evicted, or 0. */
    public long floor() {
        return state.floor;
    }

    public long floorTime() {
        return state.floorTime;
    }

    public @Nullable Era frozen() {
        return state.frozen;
    }

    /** The last position that is frozen or evicted. */
    public long frozenUpTo() {
        return state.frozen == null ? state.floor : state.frozen.last();
    }

    /** Where a scan from a key must begin, to meet none of the evicted rows that a store has yet to drop. */
    public byte[] firstKept(Table table, byte[] from) {
        byte[] first = table.isByPosition() && state.floor > 0 ? RowKeys.position(state.floor + 1) : RowKeys.FIRST;
        byte[] use = table == Table.KEY_USES ? rows.get(Table.REGISTERS, RowKeys.FIRST_USE) : null;
        if (use != null) first = Arrays.copyOf(use, Character.BYTES);
        return Arrays.compareUnsigned(from, first) < 0 ? first : from;
    }

    public List<Volume> volumes() {
        return IntStream.range(0, state.volumes).mapToObj(this::volume).toList();
    }

    /** The volume that has a position, which must not be above the floor. */
    public Volume volumeOf(long position) {
        return volume(numberOf(position));
    }

    /** The first era that ends after a time, which must be before the floor's. */
    public Era eraAfter(long time) {
        return volume(firstThat(era -> era.time() > time)).era();
    }

    /** Whether this history has a position in the volume with a digest. That from before a forced quorum may have had another. */
    public boolean lists(long position, Digest digest) {
        return position > 0 && position <= state.floor && volumeOf(position).digest().equals(digest);
    }

    public Reply replyTo(Evicted evicted) {
        List<Long> positions = evicted.positions();
        Map<Integer, Volume> named = new LinkedHashMap<>();
        Era last = null;
        for (long position : positions) {
            if (last == null || !last.covers(position))
                last = named.computeIfAbsent(numberOf(position), this::volume).era();
        }
        for (Walk walk : evicted.walks()) {
            int start = numberOf(walk.from());
            for (int number = start - 1; number >= Math.max(0, start - VOLUMES_PER_WALK); number--) {
                Era era = named.computeIfAbsent(number, this::volume).era();
                if (era.first() <= walk.above() || era.time() < walk.afterTime()) break;
            }
        }
        return new Reply.Archived(positions, List.copyOf(named.values()), evicted.walks(), evicted.seek());
    }

    public void freeze(Store store, Era era) {
        save(store, new Stored(state.volumes, state.floor, state.floorTime, era));
    }

    /** Takes the frozen era's volume. */
    public void add(Store store, Volume volume) {
        store.put(Table.REGISTERS, key(state.volumes), VOLUME.encode(volume));
        save(store, new Stored(state.volumes + 1, volume.era().last(), volume.era().time(), null));
    }

    /** Takes a listed volume's new location. */
    public void relocate(Store store, Volume volume) {
        int number = numberOf(volume.era().last());
        store.put(Table.REGISTERS, key(number), VOLUME.encode(volume(number).at(volume.location())));
        known.remove(number);
    }

    private void save(Store store, Stored next) {
        state = next;
        store.put(Table.REGISTERS, RowKeys.FLOOR, STORED.encode(next));
    }

    private int numberOf(long position) {
        return firstThat(era -> era.last() >= position);
    }

    private int firstThat(Predicate<Era> holds) {
        int low = 0;
        for (int high = state.volumes - 1; low < high;) {
            int middle = (low + high) >>> 1;
            if (holds.test(volume(middle).era())) high = middle;
            else
                low = middle + 1;
        }
        return low;
    }

    private Volume volume(int number) {
        return known.computeIfAbsent(number,
                _ -> VOLUME.decode(Objects.requireNonNull(rows.get(Table.REGISTERS, key(number)))));
    }

    private static byte[] key(int number) {
        return RowKeys.concat(RowKeys.VOLUMES, RowKeys.position(number));
    }
}
