package org.payledger.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.shard.keys.ClaimRow;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;

/**
 * Finds transactions that share a key, with no regard to claims. A mending may give a key claims in several slots, since not
 * every result tells its key's tag, and each of two payments can then have a claim that leads to it. So every shard sends each
 * of its results to the shard that the key's digest picks, and this holds one shard's share. It keeps them in a scratch file,
 * and compares one bucket at a time. Any thread may use it.
 */
final class RepeatedKeys implements AutoCloseable {
    static final List<Table> TABLES = List.of(Table.RESULTS, Table.CLAIMS);
    private static final Codec<KeyResult> RESULT = Codec.of(KeyResult.class);
    private static final int USE_BYTES = 3 * Long.BYTES + Character.BYTES + Long.BYTES;
    private static final int BLOCK_BYTES = 128 * USE_BYTES;
    private static final int BUCKETS = 1024;

    /** A transaction, and the key that made it. */
    record Use(Digest key, long claimTime, int shard, long position) {
        private byte[] bytes() {
            return ByteBuffer.allocate(USE_BYTES).putLong(key.high()).putLong(key.low()).putLong(claimTime)
                    .putChar((char) shard)
                    .putLong(position).array();
        }

        private static Use read(ByteBuffer in) {
            return new Use(new Digest(in.getLong(), in.getLong()), in.getLong(), in.getChar(), in.getLong());
        }
    }

    /** @param blocks where its full blocks are in the file */
    private record Bucket(List<Long> blocks, ByteBuffer last) {}

    private final Path scratch;
    private final Map<Integer, Bucket> buckets = new HashMap<>();
    private @Nullable FileChannel file;

    RepeatedKeys(Path scratch) {
        this.scratch = scratch;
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
        ClaimRow row = ClaimRow.CODEC.decode(value);
        return new Use(RowKeys.digestOf(key), row.claim().time(), row.claim().shard(), row.position());
    }

    /** Takes parcels, one after another. */
    synchronized void add(byte[] parcels) {
        for (int at = 0; at < parcels.length; at += USE_BYTES) {
            Use use = Use.read(ByteBuffer.wrap(parcels, at, USE_BYTES));
            Bucket bucket = buckets.computeIfAbsent(Math.floorMod(use.key.low(), BUCKETS),
                    _ -> new Bucket(new ArrayList<>(), ByteBuffer.allocate(BLOCK_BYTES)));
            if (!bucket.last.hasRemaining()) spill(bucket);
            bucket.last.put(parcels, at, USE_BYTES);
        }
    }

    /** Gives the older of any two uses of one key. It leaves out those claimed up to a time, since the key may have expired. */
    synchronized void find(long horizon, Consumer<Use> repeated) {
        for (Bucket bucket : buckets.values()) {
            Map<Digest, Use> latest = new HashMap<>();
            Consumer<ByteBuffer> compare = block -> {
                while (block.hasRemaining()) {
                    Use use = Use.read(block);
                    if (use.claimTime > horizon)
                        latest.merge(use.key, use, (one, other) -> later(one, other, repeated));
                }
            };
            bucket.blocks.forEach(at -> compare.accept(blockAt(at)));
            compare.accept(bucket.last.duplicate().flip());
        }
    }

    private static Use later(Use one, Use other, Consumer<Use> repeated) {
        if (one.claimTime > other.claimTime) return later(other, one, repeated);
        if (one.shard != other.shard || one.position != other.position) repeated.accept(one);
        return other;
    }

    private void spill(Bucket bucket) {
        try {
            FileChannel out = file();
            long at = out.position();
            for (ByteBuffer block = bucket.last.duplicate().flip(); block.hasRemaining();)
                out.write(block);
            bucket.blocks.add(at);
            bucket.last.clear();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private ByteBuffer blockAt(long at) {
        try {
            ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
            while (block.hasRemaining()) {
                if (file().read(block, at + block.position()) < 0) throw new EOFException();
            }
            return block.flip();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private FileChannel file() throws IOException {
        if (file == null) file = FileChannel.open(scratch, CREATE, READ, WRITE, DELETE_ON_CLOSE);
        return file;
    }

    /** It says nothing against the replica's own files. */
    private Unchecked failure(IOException cause) {
        return new Unchecked("its scratch file " + scratch + " failed: " + cause);
    }

    @Override
    public synchronized void close() {
        buckets.clear();
        try {
            if (file != null) file.close();
        } catch (IOException _) {
            // Nothing in it is needed any more.
        }
    }
}
