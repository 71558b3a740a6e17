package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.LateReservations;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.WaitingCharge;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The notices of a key that has no reservation, in the form in which they are copied before their slot's pause, from cluster version 9.
 * <b>Only the slot's owner sees a bundle,</b> so a handover changes none of them. The owner opens one before any command touches its key.
 *
 * <p>While a slot is leaving, its source packs each bundle that it makes among the late reservations, and an empty one for each that it
 * opens. The target keeps the latest of each, in whatever order they come. So it ends with those that the source had at the handover.
 */
public final class Bundles {
    /** The row that counts all others. While it is absent, no command looks for one. */
    private static final byte[] COUNT = {'u'};

    private static final byte[] PREFIX = {'v'};
    private static final int WORK_PER_STEP = 1000;
    private static final int BUNDLES_PER_PAGE = 100;

    private final Rows<Parcel.OfBundle> rows;
    private final Rows<Long> counted;
    private final Rows<Parcel> packed;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private long count;

    public Bundles(Store store, Header header, OwnedSlots ownedSlots) {
        rows = new Rows<>(store, Table.NOTICES, Parcel.OfBundle.class);
        counted = new Rows<>(store, Table.NOTICES, Long.class);
        packed = new Rows<>(store, Table.REGISTERS, Parcel.class);
        this.header = header;
        this.ownedSlots = ownedSlots;
        count = Objects.requireNonNullElse(counted.get(COUNT), 0L);
    }

    /** On a source: bundles all the notices of a key that has no bundle. */
    void make(KeyHash key, List<ParkedPage> pages) {
        for (int part = 0; part < pages.size(); part++) {
            var bundle = new Parcel.OfBundle(key, part, header.clock, pages.get(part));
            take(bundle);
            pack(bundle);
        }
    }

    /** Keeps a bundle unless it has a later one. No bundle is made at the time when one of its key was opened, so an empty one wins a tie. */
    public void take(Parcel.OfBundle bundle) {
        byte[] row = rowOf(bundle.key(), bundle.part());
        Parcel.OfBundle known = rows.get(row);
        if (known != null && (known.time() > bundle.time() || (known.time() == bundle.time() && known.isEmpty())))
            return;
        if (known == null) changeCount(1);
        header.parkedKeys += keysIn(bundle) - keysIn(known);
        rows.put(row, bundle);
    }

    /** Removes a key's bundle and returns its notices, if this shard owns the key. */
    List<ParkedPage> open(KeyHash key) {
        if (count == 0 || !ownedSlots.owns(key.slot())) return List.of();
        List<ParkedPage> pages = new ArrayList<>();
        Parcel.OfBundle bundle;
        for (int part = 0; (bundle = rows.get(rowOf(key, part))) != null; part++) {
            remove(bundle);
            pages.add(bundle.page());
            if (isLeaving(key.slot()))
                pack(new Parcel.OfBundle(key, part, header.clock, new ParkedPage(bundle.page().key(), 0, List.of())));
        }
        return pages;
    }

    /** Whether a cursor through all waiting notices, of which bundles come first, is still among those. */
    boolean areAt(byte[] cursor) {
        return cursor.length == 0 ? count > 0 : RowKeys.startsWith(cursor, PREFIX);
    }

    /** A page of the charges whose adapters' notices are in bundles. */
    Reply charges(byte[] cursor) {
        Rows.Page<Parcel.OfBundle> page = rows.page(cursor.length == 0 ? PREFIX : cursor,
                key -> RowKeys.startsWith(key, PREFIX), BUNDLES_PER_PAGE);
        return new Reply.WaitingCharges(page.rows().stream().map(Rows.Row::value)
                .flatMap(bundle -> WaitingCharge.among(bundle.page().notices(), bundle.page().key(), 0,
                        ownedSlots.owns(bundle.key().slot())).stream())
                .toList(), page.isLast() ? ParkedNotices.cursorAt(0) : page.next());
    }

    /** A step's worth of the keys in some slots whose bundles have arrived, and have yet to be opened. */
    List<KeyHash> arrived(int from, int to) {
        return some(from, to, slot -> ownedSlots.owns(slot) && !isLeaving(slot)).stream().map(Parcel.OfBundle::key)
                .distinct().toList();
    }

    /**
     * Throws away some that it does not own in a move's slots: on a source those that it has sent, and on a target those of an attempt that is
     * void. Returns whether it found any.
     */
    public boolean discardSome(Move move) {
        List<Parcel.OfBundle> some = some(move.from(), move.to(), slot -> !ownedSlots.owns(slot));
        some.forEach(this::remove);
        return !some.isEmpty();
    }

    private List<Parcel.OfBundle> some(int from, int to, IntPredicate wanted) {
        List<Parcel.OfBundle> found = new ArrayList<>();
        int[] work = {0};
        int slot = from;
        while (count > 0 && slot < to && work[0] < WORK_PER_STEP) {
            if (!wanted.test(slot)) {
                slot++;
                continue;
            }
            int[] next = {SlotMap.SLOTS};
            rows.store().scan(Table.NOTICES, RowKeys.concat(PREFIX, RowKeys.slot(slot)), (row, value) -> {
                if (!RowKeys.startsWith(row, PREFIX)) return false;
                Parcel.OfBundle bundle = rows.codec().decode(value);
                if (bundle.key().slot() >= to || !wanted.test(bundle.key().slot())) {
                    next[0] = bundle.key().slot();
                    return false;
                }
                found.add(bundle);
                work[0] += Math.max(1, bundle.page().notices().size());
                return work[0] < WORK_PER_STEP;
            });
            slot = next[0];
        }
        return found;
    }

    private void remove(Parcel.OfBundle bundle) {
        rows.delete(rowOf(bundle.key(), bundle.part()));
        header.parkedKeys -= keysIn(bundle);
        changeCount(-1);
    }

    private void changeCount(int change) {
        count += change;
        if (count == 0) counted.delete(COUNT);
        else
            counted.put(COUNT, count);
    }

    private static int keysIn(Parcel.@Nullable OfBundle bundle) {
        return bundle != null && bundle.part() == 0 && !bundle.isEmpty() ? 1 : 0;
    }

    private boolean isLeaving(int slot) {
        Move move = ownedSlots.leaving();
        return move != null && move.covers(slot);
    }

    private void pack(Parcel.OfBundle bundle) {
        packed.put(RowKeys.concat(RowKeys.timed(LateReservations.firstCursor(), header.clock, 0),
                rowOf(bundle.key(), bundle.part())), bundle);
    }

    public static byte[] countRow() {
        return COUNT.clone();
    }

    public static byte[] rowOf(KeyHash key, int part) {
        return RowKeys.concat(RowKeys.concat(PREFIX, RowKeys.key(key)), RowKeys.position(part));
    }
}
