package org.payledger.ledger.shard.keys;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.UseFilter;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The {@linkplain KeyUses uses} that a {@link UsePacker} has packed. Those of one period in a <b>cell</b>, which is a slot and the
 * first bits of a key, have a list and a filter. The list is a row of some journal record, and leaves the nodes with it. The
 * filter stays, moves with its slot, and says where the list is.
 */
public final class PackedUses {
    /** A filter's key is its cell, and then its list's shard and position. */
    private static final int PLACE_BYTES = Long.BYTES;

    private record Filter(long period, long packedTime, UseFilter keys) {}

    /** That a key may have been used in a period, and the question that tells. */
    record Hit(long period, Query.ListedUse question) {}

    private final Store store;
    private final Rows<Filter> filters;
    private final Rows<Long> registers;
    /** A bit for each number of a key's bits that some cell has. */
    private long depths;

    PackedUses(Store store) {
        this.store = store;
        filters = new Rows<>(store, Table.USE_FILTERS, Filter.class);
        registers = new Rows<>(store, Table.REGISTERS, Long.class);
        depths = Objects.requireNonNullElse(registers.get(RowKeys.CELL_DEPTHS), 0L);
    }

    long depths() {
        return depths;
    }

    static byte[] cell(int slot, long keyHigh, int depth) {
        byte[] whole = ByteBuffer.allocate(RowKeys.SLOT_BYTES + 1 + Long.BYTES).putChar((char) slot).put((byte) depth)
                .putLong(keyHigh & ~(-1L >>> depth)).array();
        return Arrays.copyOf(whole, RowKeys.SLOT_BYTES + 1 + Math.ceilDiv(depth, Byte.SIZE));
    }

    static List<byte[]> cellsOf(KeyHash key, long depths) {
        List<byte[]> cells = new ArrayList<>();
        for (long left = depths; left != 0; left &= left - 1)
            cells.add(cell(key.slot(), key.digest().high(), Long.numberOfTrailingZeros(left)));
        return cells;
    }

    /** @param position of a record of this shard that is not frozen, and has no list */
    void add(byte[] cell, long period, long[] keyHighs, int shard, long position, long time) {
        ByteBuffer list = ByteBuffer.allocate(Long.BYTES * keyHighs.length);
        list.asLongBuffer().put(keyHighs);
        store.put(Table.USE_LISTS, listKey(position, time), list.array());
        put(ByteBuffer.allocate(cell.length + PLACE_BYTES).put(cell).putChar((char) shard)
                .put(RowKeys.position(position)).array(), new Filter(period, time, UseFilter.of(keyHighs)));
    }

    void take(Parcel.OfPackedUses parcel) {
        put(parcel.key(), new Filter(parcel.period(), parcel.packedTime(), parcel.filter()));
    }

    private void put(byte[] key, Filter filter) {
        filters.put(key, filter);
        long with = depths | (1L << key[RowKeys.SLOT_BYTES]);
        if (with != depths) registers.put(RowKeys.CELL_DEPTHS, with);
        depths = with;
    }

    List<Hit> hitsOf(KeyHash key) {
        List<Hit> hits = new ArrayList<>();
        for (byte[] cell : cellsOf(key, depths)) {
            store.scan(Table.USE_FILTERS, cell, (row, value) -> {
                if (!RowKeys.startsWith(row, cell)) return false;
                Filter filter = filters.codec().decode(value);
                return !filter.keys.mayHave(key.digest().high()) || hits.add(new Hit(filter.period,
                        new Query.ListedUse(ByteBuffer.wrap(row).getChar(row.length - PLACE_BYTES),
                                RowKeys.positionOf(row), filter.packedTime, KeyUses.asKept(key, filter.period))));
            });
        }
        return hits;
    }

    /**
     * A list is missing only if a forced quorum has lost its packing, after a move that it also lost had copied the filter.
     * Those uses then had their rows again, and so have reached their owner another way.
     */
    public Reply find(Query.ListedUse query) {
        byte[] list = store.get(Table.USE_LISTS, listKey(query.position(), query.packedTime()));
        if (list == null) return Reply.ABSENT;
        LongBuffer keys = ByteBuffer.wrap(list).asLongBuffer();
        return IntStream.range(0, keys.limit()).anyMatch(at -> keys.get(at) == query.keyHigh())
                ? Reply.OK
                : Reply.ABSENT;
    }

    /** Some filters of a move's slots, from a key on. */
    Reply.Parcels page(Move move, byte[] from, int limit) {
        Rows.Page<Filter> page = filters.page(from, key -> move.covers(RowKeys.slotOf(key)), limit);
        return new Reply.Parcels(page.map(row -> new Parcel.OfPackedUses(row.key(), row.value().period,
                row.value().packedTime, row.value().keys)), page.next());
    }

    /** The time tells a list from a lost one at its position. */
    private static byte[] listKey(long position, long time) {
        return RowKeys.concat(RowKeys.position(position), ByteBuffer.allocate(Long.BYTES).putLong(time).array());
    }
}
