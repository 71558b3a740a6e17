package org.payledger.server.audit;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.keys.KeyUses;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.host.log.WrongRows;

/**
 * Shows that each {@linkplain KeyUses use of a key} has its reservation. That is the only trace on a key's own shard of a request that was refused,
 * or whose transaction is on another. A use tells only its period, so this covers the periods in which no key has expired yet.
 */
final class ReservationCheck {
    private static final int RESERVATIONS_PER_RANGE = 10_000;
    /** A reservation's row begins with a slot and half a digest. A use's has the same after the index of its period. */
    private static final int NAME_BYTES = Character.BYTES + Long.BYTES;

    private final LedgerRules rules;
    private final IntPredicate owned;
    private final WrongRows found;
    private byte @Nullable [] cursor = RowKeys.FIRST;

    /** @param owned the shard's slots. Others may have uses here whose reservations are still on their way, or have been discarded */
    ReservationCheck(LedgerRules rules, IntPredicate owned, WrongRows found) {
        this.owned = owned;
        this.rules = rules;
        this.found = found;
    }

    /** Works until about a deadline, by {@link System#nanoTime}. Returns whether it has ended. */
    boolean advance(StoreReader view, long deadlineNanos) {
        List<byte[]> periods = KeyUses.prefixesAfter(view, rules, ResultCheck.retainedAfter(view, rules));
        if (periods.isEmpty()) return true;
        Arrivals arrivals = new Arrivals(view);
        while (cursor != null) {
            cursor = compareFrom(view, cursor, periods, arrivals);
            if (System.nanoTime() - deadlineNanos >= 0) break;
        }
        return cursor == null;
    }

    /** Returns where the next range begins, or null after the last. */
    private byte @Nullable [] compareFrom(StoreReader view, byte[] from, List<byte[]> periods, Arrivals arrivals) {
        long horizon = Header.keyHorizon(view, rules);
        List<byte[]> read = new ArrayList<>();
        List<byte[]> live = new ArrayList<>();
        view.scan(Table.CLAIMS, from, (key, value) -> {
            read.add(Arrays.copyOf(key, NAME_BYTES));
            if (isLive(value, horizon)) live.add(read.getLast());
            return read.size() < RESERVATIONS_PER_RANGE;
        });
        byte[] end = read.size() < RESERVATIONS_PER_RANGE ? null : read.getLast();
        for (byte[] period : periods) {
            view.scan(Table.KEY_USES, RowKeys.concat(period, from), (key, _) -> {
                byte[] name = Arrays.copyOfRange(key, period.length, period.length + NAME_BYTES);
                if (!RowKeys.startsWith(key, period) || (end != null && Arrays.compareUnsigned(name, end) >= 0))
                    return false;
                int slot = RowKeys.slotOf(name);
                if (slot < SlotMap.SLOTS && owned.test(slot) && !arrivals.mayBePartial(slot)
                        && Collections.binarySearch(live, name, Arrays::compareUnsigned) < 0)
                    found.addKey(WrongRows.keyOf(ByteBuffer.wrap(name).getLong(Character.BYTES)));
                return true;
            });
        }
        return end;
    }

    private static boolean isLive(byte[] reservation, long horizon) {
        try {
            return ReservationRow.CODEC.decode(reservation).reservation().time() >= horizon;
        } catch (MalformedException _) {
            return false;
        }
    }
}
