package org.payledger.ledger.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The writing half of a {@link HotReader}. A frozen transaction is thawed before any of its rows changes, so its own tables
 * keep what its volume holds, on every replica, until it is evicted. What has been thawed stays.
 */
public final class HotStore extends HotReader implements Store {
    private final Store store;
    /** For the rows of its own making, which come without a hash. */
    private final Store hashing;

    public HotStore(Store store) {
        super(store);
        this.store = store;
        hashing = new GuardedStore(store);
        if (catalogue.floor() > 0) store.evict(catalogue.floor());
        evictUses();
    }

    /** Lets the store drop the rows of the periods whose uses have all been packed. */
    public void evictUses() {
        byte[] first = catalogue.firstKept(Table.KEY_USES, RowKeys.FIRST);
        if (first.length > 0) store.evict(Table.KEY_USES, first);
    }

    /** Thaws a transaction from the store's own rows, if it is frozen and has yet to be evicted. */
    public void thaw(long position) {
        if (position <= catalogue.floor() || position > catalogue.frozenUpTo() || isThawed(position)) return;
        byte[] prefix = RowKeys.position(position);
        List<Subject.Row> rows = new ArrayList<>();
        for (Table table : Table.values()) {
            if (!table.isByPosition()) continue;
            store.scan(table, prefix, (key, value) -> RowKeys.startsWith(key, prefix)
                    && rows.add(new Subject.Row(ThawedKeys.inSubject(table, key), value)));
        }
        keep(position, rows);
        hashing.put(Table.THAWED, prefix, store.read(position));
    }

    /** It never overwrites what has been thawed, and replies {@link Reply#OUTDATED} if a forced quorum has lost an earlier page. */
    public Reply thaw(Command.Thaw page) {
        long position = page.position();
        if (!catalogue.lists(position, page.volume())) return Reply.OUTDATED;
        if (isThawed(position)) return Reply.OK;
        var counts = new Rows<>(hashing, Table.THAWED, Long.class);
        byte[] progress = ThawedKeys.progress(position);
        long kept = Objects.requireNonNullElse(counts.get(progress), 0L);
        if (page.from() > kept) return Reply.OUTDATED;
        keep(position, page.rows());
        if (page.record() == null) {
            counts.put(progress, Math.max(kept, (long) page.from() + page.rows().size()));
        } else {
            if (kept > 0) counts.delete(progress);
            hashing.put(Table.THAWED, RowKeys.position(position), page.record());
        }
        return Reply.OK;
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        if (isFrozen(table, key, 0)) hashing.put(Table.THAWED, thawedKey(table, key), value);
        else
            store.put(table, key, value);
    }

    @Override
    public void put(Table table, byte[] key, int keyLength, byte[] value, int offset, int length) {
        if (isFrozen(table, key, 0)) Store.super.put(table, key, keyLength, value, offset, length);
        else
            store.put(table, key, keyLength, value, offset, length);
    }

    @Override
    public void delete(Table table, byte[] key) {
        if (isFrozen(table, key, 0)) hashing.delete(Table.THAWED, thawedKey(table, key));
        else
            store.delete(table, key);
    }

    @Override
    public void write(Table table, byte[] key, int keyLength, byte[] value, int offset, int length, long hash,
            long place) {
        if (isFrozen(table, key, 0)) Store.super.write(table, key, keyLength, value, offset, length, hash, place);
        else
            store.write(table, key, keyLength, value, offset, length, hash, place);
    }

    @Override
    public long append(byte[] record) {
        return store.append(record);
    }

    @Override
    public long append(byte[] record, int offset, int length) {
        return store.append(record, offset, length);
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        store.advance(nowMicros, expiredBeforeMicros, lifeMicros);
    }

    @Override
    public void evict(long floor) {
        store.evict(floor);
    }

    private byte[] thawedKey(Table table, byte[] key) {
        long position = RowKeys.leadingPosition(key, 0);
        thaw(position);
        Checks.invariant(!isArchived(position), "an archived transaction is not changed", position);
        return ThawedKeys.of(table, key);
    }

    private void keep(long position, List<Subject.Row> rows) {
        rows.forEach(row -> hashing.put(Table.THAWED, ThawedKeys.of(position, row.key()), row.value()));
    }
}
