package org.payledger.ledger.shard.moves;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** How far this shard got in each move of slots, so that the other side can be told after it has lost its own steps. */
public final class MoveLog {
    private final Rows<Step> rows;
    private final Header header;
    private final OwnedSlots ownedSlots;

    public MoveLog(Store store, Header header, OwnedSlots ownedSlots) {
        rows = new Rows<>(store, Table.REGISTERS, Step.class);
        this.header = header;
        this.ownedSlots = ownedSlots;
    }

    void note(Move move, Stage stage) {
        if (!header.follows(RuleVersion.V0_4)) return;
        rows.put(key(RowKeys.MOVES, move), new Step(move, stage));
    }

    /** Whether the shard has done its side of this move, or of a later one, in any of its slots. */
    boolean hasReached(Move move) {
        return since(move.started()).stream()
                .anyMatch(step -> step.stage() != Stage.RECEIVING && step.move().overlaps(move));
    }

    /** Whether the shard has sent these slots, perhaps among others. */
    boolean hasSent(Move move) {
        return since(move.started()).stream()
                .anyMatch(step -> step.stage() == Stage.SENT && step.move().includes(move));
    }

    /** Whether a slot may still be on its way here, given that every move that began before a time is over. */
    boolean isArriving(int slot, long settled) {
        return since(settled).stream().anyMatch(step -> step.stage() == Stage.RECEIVING && step.move().covers(slot));
    }

    public Reply history() {
        return new Reply.MoveHistory(ownedSlots.map(), ownedSlots.leaving(), since(0), oldArrivals());
    }

    /** Whether 0.3.0 brought slots here in a move that began at the same time, from whichever source. */
    boolean hadReceived(Move move) {
        return header.follows(RuleVersion.V0_4) && oldArrivals().contains(move.started());
    }

    private List<Long> oldArrivals() {
        List<Long> times = new ArrayList<>();
        rows.store().scan(Table.REGISTERS, RowKeys.ARRIVED, (key, _) -> RowKeys.startsWith(key, RowKeys.ARRIVED)
                && times.add(ByteBuffer.wrap(key).getLong(RowKeys.ARRIVED.length)));
        return times;
    }

    private List<Step> since(long time) {
        List<Step> steps = new ArrayList<>();
        rows.store().scan(Table.REGISTERS, RowKeys.timed(RowKeys.MOVES, time, 0),
                (key, value) -> RowKeys.startsWith(key, RowKeys.MOVES) && steps.add(rows.codec().decode(value)));
        return steps;
    }

    static byte[] key(byte[] prefix, Move move) {
        return RowKeys.concat(RowKeys.timed(prefix, move.started(), move.source()),
                RowKeys.concat(RowKeys.slot(move.from()), RowKeys.slot(move.to())));
    }
}
