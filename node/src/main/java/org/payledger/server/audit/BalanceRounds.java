package org.payledger.server.audit;

import org.payledger.codec.MalformedException;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.store.Slice;

/**
 * Gives {@link Marks} the {@link RunningBalances} of one range of accounts after another. The first range's come from the pass's own
 * reading of the journal. For each further range the journal is read again in order, for its entries alone.
 */
final class BalanceRounds {
    private static final int RECORDS_PER_CLOCK_READING = 1024;

    private final long upTo;
    private final JournalRecord record = new JournalRecord();
    private final Slice bytes = new Slice();
    private RunningBalances balances;
    /** Of the last record that this round has read. */
    private long position;

    BalanceRounds(RunningBalances first, long upTo) {
        this.upTo = upTo;
        balances = first;
        position = upTo;
    }

    /** Whether the present round can judge a mark. If not, call {@link #next}. */
    boolean reaches(byte[] key) {
        return balances.reaches(key);
    }

    /** See {@link RunningBalances#proves}. */
    boolean proves(byte[] key, long previous) {
        return balances.proves(key, previous);
    }

    void next() {
        balances = balances.rest(this::position);
        position = 0;
    }

    /** Works until about a deadline, by {@link System#nanoTime}. Returns whether the present round is ready to judge. */
    boolean advance(HotReader view, long deadlineNanos) {
        if (!balances.load(view, deadlineNanos)) return false;
        // Records that leave the nodes during a round leave their accounts unproved.
        position = Math.max(position, view.catalogue.floor());
        Figure.Sink sink = balances.beside(Figure.Sink.NONE);
        for (long last = Math.min(upTo, view.lastPosition()); position < last;) {
            view.read(position + 1, bytes);
            position++;
            follow(sink);
            if (position % RECORDS_PER_CLOCK_READING == 0 && System.nanoTime() - deadlineNanos >= 0) return false;
        }
        return true;
    }

    private void follow(Figure.Sink sink) {
        try {
            record.readHead(bytes);
            if (record.isSuccess()) return;
            record.readLegs();
            JournalReader.addLegs(record, position, record.cause(), sink);
        } catch (MalformedException _) {
            // The pass has reported it, and its accounts stay unproved.
        }
    }

    private long position() {
        return position;
    }
}
