package org.payledger.ledger.shard.journal;

import java.util.ArrayList;
import java.util.List;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.PageEnds;

/** Collects transactions for one reply, up to a number of them, a size or an {@link PageEnds.Limit}. */
public final class TransactionPage {
    private final int limit;
    private final int fullBytes;
    private final PageEnds.Limit effort;
    private final List<Recorded> transactions = new ArrayList<>();
    private final Encoder measured = new Encoder(256);

    public TransactionPage(int limit, int fullBytes, PageEnds.Limit effort) {
        this.limit = limit;
        this.fullBytes = fullBytes;
        this.effort = effort;
    }

    public void add(Recorded recorded) {
        transactions.add(recorded);
        Transaction.CODEC.write(measured, recorded.transaction());
    }

    public boolean full() {
        return transactions.size() >= limit || measured.size() >= fullBytes
                || (effort.isSpent() && !transactions.isEmpty());
    }

    public Reply reply() {
        return new Reply.Transactions(transactions, full());
    }

    /** For when it is known that nothing follows. */
    Reply lastReply() {
        return new Reply.Transactions(transactions, false);
    }
}
