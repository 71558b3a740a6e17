package org.payledger.ledger.shard.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** A store that reads from a view and keeps its writes to itself, so that a copy of a shard can try commands out. */
public final class Overlay implements Store {
    private final StoreReader view;
    /** A row that was deleted is empty. */
    private final Map<Table, NavigableMap<byte[], Optional<byte[]>>> written = new EnumMap<>(Table.class);
    private final List<byte[]> appended = new ArrayList<>();

    public Overlay(StoreReader view) {
        this.view = view;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return Objects.requireNonNullElseGet(rows(table).get(key), () -> Optional.ofNullable(view.get(table, key)))
                .orElse(null);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        NavigableMap<byte[], Optional<byte[]>> ahead = new TreeMap<>(rows(table).tailMap(from, true));
        boolean[] going = {true};
        view.scan(table, from, (key, value) -> {
            if (ahead.isEmpty()) return visitor.visit(key, value);
            ahead.putIfAbsent(key, Optional.of(value));
            going[0] = drain(ahead.headMap(key, true), visitor);
            return going[0];
        });
        if (going[0]) drain(ahead, visitor);
    }

    @Override
    public void scanSince(Table table, byte[] from, long micros, RowVisitor visitor) {
        if (rows(table).isEmpty()) view.scanSince(table, from, micros, visitor);
        else
            scan(table, from, visitor);
    }

    @Override
    public long journalWork() {
        return view.journalWork();
    }

    @Override
    public long lastPosition() {
        return view.lastPosition() + appended.size();
    }

    @Override
    public byte[] read(long position) {
        long beyond = position - view.lastPosition();
        return beyond > 0 ? appended.get(Math.toIntExact(beyond - 1)) : view.read(position);
    }

    @Override
    public void read(long position, Slice record) {
        if (position > view.lastPosition()) Store.super.read(position, record);
        else
            view.read(position, record);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        rows(table).put(key, Optional.of(value));
    }

    @Override
    public void delete(Table table, byte[] key) {
        rows(table).put(key, Optional.empty());
    }

    @Override
    public long append(byte[] record) {
        appended.add(record);
        return lastPosition();
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {}

    private static boolean drain(NavigableMap<byte[], Optional<byte[]>> rows, RowVisitor visitor) {
        while (!rows.isEmpty()) {
            Map.Entry<byte[], Optional<byte[]>> row = rows.pollFirstEntry();
            if (row.getValue().isPresent() && !visitor.visit(row.getKey(), row.getValue().get())) return false;
        }
        return true;
    }

    private NavigableMap<byte[], Optional<byte[]>> rows(Table table) {
        return written.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
