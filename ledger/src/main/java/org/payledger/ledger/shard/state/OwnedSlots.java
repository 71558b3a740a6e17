package org.payledger.ledger.shard.state;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The slots that this shard owns, and where it last knew the others to be. */
public final class OwnedSlots {
    private record Stored(SlotMap map, @Nullable Move leaving) {}

    /**
     * The slots that the shard owns. Any thread may read it, as it never changes.
     *
     * @param since no slot has left since this time. It is not stored, and only saves look-ups that would find nothing
     */
    public record Tenure(int shard, BitSet owned, long since) {
        boolean owns(int slot) {
            return owned.get(Math.clamp(slot, 0, SlotMap.SLOTS - 1));
        }

        public boolean mayHaveOwned(int slot, long time) {
            return time <= since || owns(slot);
        }
    }

    public final int shard;

    private final Rows<Stored> rows;
    private final Header header;
    private Stored state;
    private Tenure tenure;

    public OwnedSlots(int shard, SlotMap genesis, Store store, Header header) {
        this.shard = shard;
        this.header = header;
        rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        state = Objects.requireNonNullElse(rows.get(RowKeys.TERRITORY), new Stored(genesis, null));
        tenure = index();
    }

    public boolean owns(int slot) {
        return tenure.owns(slot);
    }

    /** Whether any slot has ever come or begun to leave. */
    public boolean hasChanged() {
        return rows.get(RowKeys.TERRITORY) != null;
    }

    public Tenure tenure() {
        return tenure;
    }

    public Reply moved(int slot) {
        return new Reply.Moved(state.map.shardOf(slot));
    }

    /** Answers as an account's home, or says where that is. */
    public Reply asHome(String account, Supplier<Reply> answer) {
        int slot = SlotMap.slotOf(account);
        return owns(slot) ? answer.get() : moved(slot);
    }

    public SlotMap map() {
        return state.map;
    }

    public int endOfRange(int slot) {
        return state.map.endOfRange(slot);
    }

    public @Nullable Move leaving() {
        return state.leaving;
    }

    public void setLeaving(@Nullable Move move) {
        save(new Stored(state.map, move));
    }

    /** Records that the slots are now the target's. */
    public void reassign(Move move) {
        save(new Stored(state.map.assign(move.from(), move.to(), move.target()), state.leaving));
    }

    private void save(Stored next) {
        state = next;
        rows.put(RowKeys.TERRITORY, next);
        tenure = index();
    }

    private Tenure index() {
        BitSet owned = new BitSet(SlotMap.SLOTS);
        for (int slot = 0; slot < SlotMap.SLOTS; slot = endOfRange(slot)) {
            owned.set(slot, endOfRange(slot), state.map.shardOf(slot) == shard);
        }
        return new Tenure(shard, owned, header.clock);
    }
}
