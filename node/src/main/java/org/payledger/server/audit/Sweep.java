package org.payledger.server.audit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.ThawedKeys;
import org.payledger.ledger.store.Table;

/** Checks the marks and the transactions' states against the journal, in steps. */
final class Sweep {
    private static final byte[] FIRST = {};
    private static final int ROWS_PER_CLOCK_READING = 16;

    private final Queue<Table> tables = new ArrayDeque<>(List.of(Table.MARKS, Table.STATES, Table.THAWED));
    private final Marks marks;
    private final BalanceRounds rounds;
    private final Sequels sequels;
    private final long wholeUpTo;
    private byte[] cursor = FIRST;
    private long rows;

    Sweep(Marks marks, BalanceRounds rounds, Sequels sequels, long wholeUpTo) {
        this.wholeUpTo = wholeUpTo;
        this.sequels = sequels;
        this.marks = marks;
        this.rounds = rounds;
    }

    /**
     * Works until about a deadline, by {@link System#nanoTime}, but reads a row for each new record at least, so that
     * it gains on a growing table. Marks and the rows that get every check are slow, and get no such allowance.
     * Returns whether every table has been read.
     */
    boolean advance(HotReader view, long newRecords, long deadlineNanos) {
        long least = rows + newRecords;
        for (Table table = tables.peek(); table != null; table = tables.peek()) {
            boolean ofMarks = table == Table.MARKS;
            boolean ofThawed = table == Table.THAWED;
            if (ofMarks && !rounds.advance(view, deadlineNanos)) return false;
            boolean[] late = {false};
            boolean[] beyond = {false};
            view.scan(table, view.catalogue.firstKept(table, cursor), (key, value) -> {
                boolean isSlow = ofMarks
                        || (key.length >= RowKeys.POSITION_BYTES && RowKeys.leadingPosition(key, 0) <= wholeUpTo);
                late[0] = ++rows % ROWS_PER_CLOCK_READING == 0 && (isSlow || rows > least)
                        && System.nanoTime() - deadlineNanos >= 0;
                beyond[0] = ofMarks && !rounds.reaches(key);
                if (late[0] || beyond[0]) return false;
                if (ofMarks) marks.check(view, key, value);
                else if (!ofThawed) sequels.checkRow(view, key, value);
                else if (ThawedKeys.isState(key)) sequels.checkRow(view, ThawedKeys.original(key), value);
                // The least key after this one.
                cursor = Arrays.copyOf(key, key.length + 1);
                return true;
            });
            if (late[0]) return false;
            if (beyond[0]) {
                rounds.next();
            } else {
                cursor = FIRST;
                tables.remove();
            }
        }
        return true;
    }
}
