package org.payledger.ledger.shard;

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
final class Territory {
    private record Stored(SlotMap map, @Nullable Move leaving) {}

    /**
     * The slots that the shard owns. Any thread may read it, as it never changes.
     *
     * @param since no slot has left since this time. It is not stored, and only saves look-ups that would find nothing
     */
    record Tenure(int shard, BitSet owned, long since) {
        boolean owns(int slot) {
            return owned.get(Math.clamp(slot, 0, SlotMap.SLOTS - 1));
        }

        boolean mayHaveOwned(int slot, long time) {
            return time <= since || owns(slot);
        }
    }

    final int shard;

    private final Rows<Stored> rows;
    private final Header header;
    private Stored state;
    private Tenure tenure;

    Territory(int shard, SlotMap genesis, Store store, Header header) {
        this.shard = shard;
        this.header = header;
        rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        state = Objects.requireNonNullElse(rows.get(RowKeys.TERRITORY), new Stored(genesis, null));
        tenure = index();
    }

    boolean owns(int slot) {
        return tenure.owns(slot);
    }

    /** Whether any slot has ever come or begun to leave. */
    boolean hasChanged() {
        return rows.get(RowKeys.TERRITORY) != null;
    }

    Tenure tenure() {
        return tenure;
    }

    Reply moved(int slot) {
        return new Reply.Moved(state.map.shardOf(slot));
    }

    /** Answers as an account's home, or says where that is. */
    Reply asHome(String account, Supplier<Reply> answer) {
        int slot = SlotMap.slotOf(account);
        return owns(slot) ? answer.get() : moved(slot);
    }

    SlotMap map() {
        return state.map;
    }

    int shardsKnown() {
        return state.map.shards();
    }

    int endOfRange(int slot) {
        return state.map.endOfRange(slot);
    }

    @Nullable
    Move leaving() {
        return state.leaving;
    }

    void setLeaving(@Nullable Move move) {
        save(new Stored(state.map, move));
    }

    /** Records that the slots are now the target's. */
    void reassign(Move move) {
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
