package org.payledger.server.audit;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.store.Slice;

/**
 * Compares every account with the journal in fixed memory. Each figure of each account has a random weight. For each
 * slot, the journal adds its weighted amounts and the rows subtract theirs, which leaves zero if they agree. The
 * weights are new in each pass, so an alteration cannot be chosen to cancel out.
 */
final class Sketch implements Figure.Sink {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final Figure[] FIGURES = Figure.values();

    private final long seed = new SecureRandom().nextLong();
    private final WideSums bySlot;
    private final int slots;
    private long selectedHash;
    private int selectedSlot;

    /** @param slots all of the slot map's, or 1 for a single sum */
    Sketch(int slots) {
        this.slots = slots;
        bySlot = new WideSums(slots);
    }

    @Override
    public void select(Slice account, String currency) {
        selectedHash = hash(hash(account), currency);
        selectedSlot = slots == 1 ? 0 : SlotMap.slotOf(account.bytes, account.offset, account.length);
    }

    @Override
    public void add(Figure figure, long amount) {
        bySlot.addProduct(selectedSlot, weight(selectedHash, figure), amount);
    }

    /** Adds a row as the journal before it would have. */
    void add(int slot, StoredAccount row) {
        add(slot, row, 1);
    }

    void subtract(int slot, StoredAccount row) {
        add(slot, row, -1);
    }

    private void add(int slot, StoredAccount row, int sign) {
        long hash = hash(hash(row.id), row.currency);
        for (Figure figure : FIGURES)
            bySlot.addProduct(slot, sign * weight(hash, figure), row.get(figure));
    }

    boolean agrees(int slot) {
        return bySlot.isZero(slot);
    }

    /** Equal for two accounts only by rare chance. */
    long hash(Slice account) {
        long hash = seed;
        int at = account.offset;
        int end = at + account.length;
        for (; at <= end - Long.BYTES; at += Long.BYTES)
            hash = Hashes.mix(hash ^ (long) WORDS.get(account.bytes, at));
        // The leading one shows how many bytes were left.
        long rest = 1;
        for (; at < end; at++)
            rest = rest << Byte.SIZE | (account.bytes[at] & 0xFF);
        return Hashes.mix(hash ^ rest);
    }

    private static long hash(long account, String currency) {
        return account + ((long) currency.hashCode() << Byte.SIZE);
    }

    /** Odd, so that no change to one figure can vanish. */
    private static long weight(long hash, Figure figure) {
        return Hashes.mix(hash + figure.ordinal()) | 1;
    }
}
