package org.payledger.ledger.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** One table's rows as values of one type. */
public record Rows<V>(Store store, Table table, Codec<V> codec, Encoder encoder, Slice found) {
    public record Row<V>(byte[] key, V value) {}

    /** @param next the key of the row after these, or empty */
    public record Page<V>(List<Row<V>> rows, byte[] next) {
        public boolean isLast() {
            return next.length == 0;
        }

        public <T> List<T> map(Function<Row<V>, T> mapper) {
            return rows.stream().map(mapper).toList();
        }
    }

    /** The value of a table whose keys say everything. */
    public record Present() {}

    public Rows(Store store, Table table, Class<V> type) {
        this(store, table, Codec.of(type));
    }

    public Rows(Store store, Table table, Codec<V> codec) {
        this(store, table, codec, new Encoder(128), new Slice());
    }

    public @Nullable V get(byte[] key) {
        if (!store.find(table, key, key.length, found)) return null;
        return codec.decode(new Decoder(found.bytes, found.offset, found.length));
    }

    public void put(byte[] key, V value) {
        codec.write(encoder, value);
        putEncoded(key);
    }

    /** Puts the value that has been written to the {@link #encoder}. */
    public void putEncoded(byte[] key) {
        putEncoded(key, key.length);
    }

    public void putEncoded(byte[] key, int keyLength) {
        store.put(table, key, keyLength, encoder.array(), 0, encoder.size());
        encoder.truncate(0);
    }

    public void delete(byte[] key) {
        store.delete(table, key);
    }

    /** The values of all rows whose keys start with a prefix. The caller must know that they are few enough. */
    public List<V> all(byte[] prefix) {
        List<V> values = new ArrayList<>();
        store.scan(table, prefix, (key, value) -> RowKeys.startsWith(key, prefix) && values.add(codec.decode(value)));
        return values;
    }

    /** Up to {@code limit} rows, or fewer large ones, from a key to the first that is not {@code within}. */
    public Page<V> page(byte[] from, Predicate<byte[]> within, int limit) {
        return page(from, within, limit, codec::decode);
    }

    /** The same, with another way to read the stored values. */
    public <T> Page<T> page(byte[] from, Predicate<byte[]> within, int limit, Function<byte[], T> reader) {
        List<Row<T>> rows = new ArrayList<>();
        byte[][] next = {RowKeys.FIRST};
        int[] bytes = {0};
        store.scan(table, from, (key, value) -> {
            if (!within.test(key)) return false;
            if (rows.size() == limit || bytes[0] >= Frames.FULL_PAGE_BYTES) {
                next[0] = key;
                return false;
            }
            bytes[0] += value.length;
            return rows.add(new Row<>(key, reader.apply(value)));
        });
        return new Page<>(rows, next[0]);
    }
}
