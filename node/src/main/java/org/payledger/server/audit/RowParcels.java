package org.payledger.server.audit;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * What a page of a table's rows has to tell each shard.
 *
 * @param next the cursor of the next page, or null at the end
 */
record RowParcels(Map<Integer, ByteArrayOutputStream> byShard, byte @Nullable [] next) {
    private static final int ROWS_PER_PAGE = 100_000;

    record Parcel(int shard, byte[] bytes) {}

    interface Packer {
        /** Null if the row concerns no shard. */
        @Nullable
        Parcel pack(byte[] key, byte[] value);
    }

    static RowParcels read(StoreReader view, Table table, byte[] cursor, Packer packer) {
        Map<Integer, ByteArrayOutputStream> byShard = new HashMap<>();
        byte[][] next = {null};
        int[] read = {0};
        view.scan(table, cursor, (key, value) -> {
            if (read[0]++ == ROWS_PER_PAGE) {
                next[0] = key.clone();
                return false;
            }
            Parcel parcel = packer.pack(key, value);
            if (parcel != null)
                byShard.computeIfAbsent(parcel.shard, _ -> new ByteArrayOutputStream()).writeBytes(parcel.bytes);
            return true;
        });
        return new RowParcels(byShard, next[0]);
    }
}
