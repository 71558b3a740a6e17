package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** How far this shard got in each move of slots, so that the other side can be told after it has lost its own steps. */
final class MoveLog {
    private final Rows<Step> rows;
    private final Header header;
    private final Territory territory;

    MoveLog(Store store, Header header, Territory territory) {
        rows = new Rows<>(store, Table.REGISTERS, Step.class);
        this.header = header;
        this.territory = territory;
    }

    void note(Move move, Stage stage) {
        if (!header.follows(RuleVersion.V0_4)) return;
        rows.put(key(move), new Step(move, stage));
    }

    boolean hasSent(Move move) {
        return new Step(move, Stage.SENT).equals(rows.get(key(move)));
    }

    Reply with(int other) {
        List<Step> steps = new ArrayList<>();
        rows.store().scan(Table.REGISTERS, RowKeys.MOVES, (key, value) -> {
            if (!RowKeys.startsWith(key, RowKeys.MOVES)) return false;
            Step step = rows.codec().decode(value);
            if (step.move().source() == other || step.move().target() == other) steps.add(step);
            return true;
        });
        return new Reply.MoveHistory(territory.map(), territory.leaving(), steps);
    }

    private static byte[] key(Move move) {
        return RowKeys.timed(RowKeys.MOVES, move.started(), move.source());
    }
}
