package org.payledger.server.audit;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;

/**
 * Finds transactions that share a key, with no regard to reservations. A mending may give a key reservations in several slots, since not
 * every result tells its key's tag, and each of two payments can then have a reservation that leads to it. So every shard sends each
 * of its results to the shard that the key's digest picks, and this holds one shard's share. It compares one of its
 * {@link Piles} at a time. Any thread may use it.
 */
final class RepeatedKeys implements AutoCloseable {
    static final List<Table> TABLES = List.of(Table.RESULTS, Table.CLAIMS);
    private static final Codec<KeyResult> RESULT = Codec.of(KeyResult.class);
    private static final int USE_BYTES = 3 * Long.BYTES + Character.BYTES + Long.BYTES;
    private static final int USES_IN_MEMORY = 1 << 17;

    /** A transaction, and the key that made it. */
    record Use(Digest key, long reservationTime, int shard, long position) {
        private byte[] bytes() {
            return ByteBuffer.allocate(USE_BYTES).putLong(key.high()).putLong(key.low()).putLong(reservationTime)
                    .putChar((char) shard)
                    .putLong(position).array();
        }

        private static Use read(ByteBuffer in) {
            return new Use(new Digest(in.getLong(), in.getLong()), in.getLong(), in.getChar(), in.getLong());
        }
    }

    private final Piles uses;

    RepeatedKeys(Path scratch) {
        uses = new Piles(scratch, USE_BYTES, USES_IN_MEMORY, use -> use.getLong(use.position() + Long.BYTES));
    }

    /** Makes a parcel of each row that is the result of a transaction on this shard. */
    static RowParcels.Packer packer(Table table, int shard, int shards) {
        return (key, value) -> {
            Use use = useIn(table, key, value, shard);
            return use.position == 0 || use.shard != shard
                    ? null
                    : new RowParcels.Parcel(Math.floorMod(use.key.high(), shards), use.bytes());
        };
    }

    private static Use useIn(Table table, byte[] key, byte[] value, int shard) {
        if (table == Table.RESULTS) {
            return new Use(RowKeys.digestOf(key), ByteBuffer.wrap(key).getLong(), shard,
                    RESULT.decode(value).position());
        }
        ReservationRow row = ReservationRow.CODEC.decode(value);
        return new Use(RowKeys.digestOf(key), row.reservation().time(), row.reservation().shard(), row.position());
    }

    /** Takes parcels, one after another. */
    void add(byte[] parcels) {
        for (ByteBuffer in = ByteBuffer.wrap(parcels); in.hasRemaining();)
            uses.add(in);
    }

    /** Gives the older of any two uses of one key. It leaves out those reserved up to a time, since the key may have expired. */
    void find(long horizon, Consumer<Use> repeated) {
        uses.forEachPile(pile -> {
            Map<Digest, Use> latest = new HashMap<>();
            pile.forEach(bytes -> {
                Use use = Use.read(bytes);
                if (use.reservationTime > horizon)
                    latest.merge(use.key, use, (one, other) -> later(one, other, repeated));
            });
        });
    }

    private static Use later(Use one, Use other, Consumer<Use> repeated) {
        if (one.reservationTime > other.reservationTime) return later(other, one, repeated);
        if (one.shard != other.shard || one.position != other.position) repeated.accept(one);
        return other;
    }

    @Override
    public void close() {
        uses.close();
    }
}
