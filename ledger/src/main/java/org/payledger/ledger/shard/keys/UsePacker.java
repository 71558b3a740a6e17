package org.payledger.ledger.shard.keys;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Parcel.OfUse;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotStore;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Turns the rows of the oldest period's uses into {@link PackedUses}, a step at a time, once all its keys have been forgotten
 * for a window. It waits while slots are leaving, so a shard that has handed a filter over cannot lose its list.
 */
public final class UsePacker {
    private static final int ROWS_PER_STEP = 4096;
    private static final int MOST_PER_CELL = 1000;
    /** A search makes one seek for each depth that any cell has, so there are few. */
    private static final int DEPTH_STEP = 4;
    /** Within a key's prefix. */
    private static final int GREATEST_DEPTH = 48;
    /** Lists are spread over the journal, so that they add little to a read of it. */
    private static final int USES_PER_RECORD = 4;

    /**
     * @param since the time of the first step. Whatever earlier rules have let wait is gone a key's life later
     * @param position the last that the lists have taken up
     */
    private record Progress(long since, long position) {}

    private final Store store;
    private final HotStore hot;
    private final LedgerRules rules;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final KeyUses uses;
    private final BooleanSupplier isSettled;

    /** @param isSettled whether no backfill or mending is under way */
    public UsePacker(Store store, HotStore hot, LedgerRules rules, Header header, OwnedSlots ownedSlots, KeyUses uses,
            BooleanSupplier isSettled) {
        this.store = store;
        this.hot = hot;
        this.rules = rules;
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.uses = uses;
        this.isSettled = isSettled;
    }

    public boolean isDue() {
        Long period = uses.firstPeriod();
        if (period == null || period >= uses.periodOf(header.clock) || ownedSlots.leaving() != null
                || !isSettled.getAsBoolean() || BackfillWait.isOn(store)) {
            return false;
        }
        Progress progress = register().get(RowKeys.PACKING);
        long forgotten = header.ageing.horizon(header.clock) - rules.windowMicros();
        return progress == null || (progress.since < forgotten && period < uses.periodOf(forgotten)
                && after(progress.position, 1) <= store.lastPosition());
    }

    /** It replies {@link Reply.More} while more is due. */
    public Reply step() {
        if (!isDue()) return Reply.OK;
        Progress progress = register().get(RowKeys.PACKING);
        register().put(RowKeys.PACKING,
                progress == null
                        ? new Progress(header.clock, 0)
                        : new Progress(progress.since, pack(progress.position)));
        return isDue() ? new Reply.More(RowKeys.FIRST) : Reply.OK;
    }

    /** Takes and returns the last position that the lists have taken up. */
    private long pack(long taken) {
        OfUse previous = uses.lastPacked();
        List<OfUse> rest = uses.unpacked(ROWS_PER_STEP);
        boolean isAll = rest.size() < ROWS_PER_STEP;
        long position = taken;
        while (rest.size() > (isAll ? 0 : MOST_PER_CELL) && after(position, 1) <= store.lastPosition()) {
            OfUse first = rest.getFirst();
            int depth = depthApartFrom(first, previous, rest.size() > MOST_PER_CELL ? rest.get(MOST_PER_CELL) : null);
            long[] keys = rest.stream().limit(MOST_PER_CELL).takeWhile(use -> shareCell(first, use, depth))
                    .mapToLong(OfUse::keyHigh).toArray();
            uses.packed.add(PackedUses.cell(first.slot(), first.keyHigh(), depth), first.period(), keys,
                    ownedSlots.shard, after(position, 1), header.clock);
            position = after(position, keys.length);
            previous = rest.get(keys.length - 1);
            rest = rest.subList(keys.length, rest.size());
        }
        if (rest.isEmpty()) {
            uses.endFirstPeriod();
            hot.evictUses();
        } else {
            uses.packedUpTo(Objects.requireNonNull(previous));
        }
        return position;
    }

    /** The last position that a list of so many uses takes up, if it follows another. */
    private long after(long taken, int count) {
        return Math.max(taken, hot.catalogue.frozenUpTo()) + Math.ceilDiv(count, USES_PER_RECORD);
    }

    /** So a period's cells do not overlap, and a key meets one of its filters. */
    private static int depthApartFrom(OfUse use, @Nullable OfUse before, @Nullable OfUse beyond) {
        int depth = 0;
        while (depth < GREATEST_DEPTH && (shareCell(use, before, depth) || shareCell(use, beyond, depth)))
            depth += DEPTH_STEP;
        return depth;
    }

    private static boolean shareCell(OfUse one, @Nullable OfUse other, int depth) {
        return other != null && one.slot() == other.slot()
                && Long.numberOfLeadingZeros(one.keyHigh() ^ other.keyHigh()) >= depth;
    }

    private Rows<Progress> register() {
        return new Rows<>(store, Table.REGISTERS, Progress.class);
    }
}
