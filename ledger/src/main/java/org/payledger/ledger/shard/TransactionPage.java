package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;

/** Collects transactions for one reply, up to a number of them or a size. */
final class TransactionPage {
    private final int limit;
    private final List<Recorded> transactions = new ArrayList<>();
    private final Encoder measured = new Encoder(256);

    TransactionPage(int limit) {
        this.limit = limit;
    }

    void add(Recorded recorded) {
        transactions.add(recorded);
        Transaction.CODEC.write(measured, recorded.transaction());
    }

    boolean full() {
        return transactions.size() >= limit || measured.size() >= Frames.FULL_PAGE_BYTES;
    }

    Reply reply() {
        return new Reply.Transactions(transactions, full());
    }
}
