package org.payledger.server.audit;

import java.security.SecureRandom;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.store.Slice;

/**
 * Compares every account with the journal in fixed memory. Each figure of each account has a random weight. For each
 * slot, the journal adds its weighted amounts and the rows subtract theirs, which leaves zero if they agree. The
 * weights are new in each pass, so an alteration cannot be chosen to cancel out.
 */
final class Sketch implements Figure.Sink {
    private static final int FIGURES = Figure.ALL.size();

    private final long seed;
    private final WideSums bySlot;
    private final int slots;
    private WideSums rows = new WideSums(1);
    private long selectedHash;
    private int selectedSlot;

    /** @param slots all of the slot map's, or 1 for a single sum */
    Sketch(int slots) {
        this(slots, new SecureRandom().nextLong());
    }

    Sketch(int slots, long seed) {
        this.seed = seed;
        this.slots = slots;
        bySlot = new WideSums(slots);
    }

    /** Goes on from {@link ClosingSums}, and so has their weights. */
    static Sketch decode(byte[] stored) {
        var in = new Decoder(stored);
        var sketch = new Sketch(SlotMap.SLOTS, in.readFixed());
        while (in.hasMore()) {
            int slot = in.readInt();
            if (slot < 0 || slot >= SlotMap.SLOTS) throw new MalformedException("the closing sums name no slot");
            sketch.bySlot.addProduct(slot, 1, in.readFixed(), in.readFixed());
        }
        return sketch;
    }

    byte[] encode() {
        var out = new Encoder(256);
        out.writeFixed(seed);
        for (int slot = 0; slot < slots; slot++) {
            if (bySlot.isZero(slot)) continue;
            out.writeInt(slot);
            out.writeFixed(bySlot.get(slot).high());
            out.writeFixed(bySlot.get(slot).low());
        }
        return out.take();
    }

    @Override
    public void select(Slice account, String currency) {
        selectedHash = hash(hash(account), currency);
        selectedSlot = slots == 1 ? 0 : SlotMap.slotOf(account.bytes, account.offset, account.length);
    }

    @Override
    public void add(Figure figure, long amount) {
        bySlot.addProduct(selectedSlot, weight(selectedHash, figure.ordinal()), amount);
    }

    /** Begins a slot's rows. They count only once all have been read, since they must come from one view. */
    void beginRows() {
        rows = new WideSums(1);
    }

    void endRows(int slot) {
        bySlot.addProduct(slot, 1, rows.get(0).high(), rows.get(0).low());
    }

    void subtract(StoredAccount row) {
        long hash = hash(hash(row.id), row.currency);
        for (int figure = 0; figure < FIGURES; figure++)
            rows.addProduct(0, -weight(hash, figure), row.sums.high(figure), row.sums.low(figure));
    }

    /** Subtracts by how much each figure has grown from one row of an account to the next. For a single sum. */
    void subtractChange(StoredAccount before, StoredAccount after) {
        long hash = hash(hash(after.id), after.currency);
        for (int figure = 0; figure < FIGURES; figure++) {
            long oldLow = before.sums.low(figure);
            long newLow = after.sums.low(figure);
            long high = after.sums.high(figure) - before.sums.high(figure)
                    - (Long.compareUnsigned(newLow, oldLow) < 0 ? 1 : 0);
            if (high != 0 || newLow != oldLow) bySlot.addProduct(0, -weight(hash, figure), high, newLow - oldLow);
        }
    }

    boolean agrees(int slot) {
        return bySlot.isZero(slot);
    }

    /** Equal for two accounts only by rare chance. */
    private long hash(Slice account) {
        return Hashes.mix(seed ^ Hashes.quick(account.bytes, account.offset, account.length));
    }

    private static long hash(long account, String currency) {
        return account + ((long) currency.hashCode() << Byte.SIZE);
    }

    /** Odd, so that no change to one figure can vanish. */
    private static long weight(long hash, int figure) {
        return Hashes.mix(hash + figure) | 1;
    }
}
