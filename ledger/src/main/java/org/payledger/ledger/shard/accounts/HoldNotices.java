package org.payledger.ledger.shard.accounts;

import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The notices that wait for the capture of a card's hold. If the hold ends with none, those that collected money are listed. */
public final class HoldNotices {
    /** They are one row, and a capture applies them all in one step. */
    private static final int MAX = 200;

    record Waiting(List<Notice> notices) {}

    private final Rows<Waiting> rows;
    private final Cases cases;

    public HoldNotices(Store store, Cases cases) {
        rows = new Rows<>(store, Table.PAYMENT_PARTS, Waiting.class);
        this.cases = cases;
    }

    public static boolean isCardHold(Recorded recorded) {
        return recorded.cause() instanceof Cause.Hold hold && hold.processor() != null;
    }

    /** Keeps a notice about an open hold. */
    public Reply keep(Recorded hold, Notice notice) {
        List<Notice> waiting = of(hold);
        if (waiting.contains(notice)) return new Reply.Kept();
        if (waiting.size() == MAX) {
            cases.raise(hold, new PaymentCase(Case.Kind.UNFOLLOWED,
                    notice.describe() + " was not kept, as too many notices wait for the hold's capture"));
            return new Reply.Contradicted();
        }
        rows.put(key(hold), new Waiting(Stream.concat(waiting.stream(), Stream.of(notice)).toList()));
        return new Reply.Kept();
    }

    public List<Notice> of(Recorded hold) {
        Waiting waiting = isCardHold(hold) ? rows.get(key(hold)) : null;
        return waiting == null ? List.of() : waiting.notices;
    }

    /** Forgets a hold's notices, and returns them. */
    public List<Notice> take(Recorded hold) {
        List<Notice> waiting = of(hold);
        if (!waiting.isEmpty()) rows.delete(key(hold));
        return waiting;
    }

    /** For a notice about a hold that has ended with no capture. */
    public Reply giveUp(Recorded hold, Notice notice) {
        if (!notice.collects()) return Reply.OK;
        Cause.Hold terms = (Cause.Hold) hold.cause();
        cases.raise(hold, new PaymentCase(Case.Kind.UNMATCHED, "the processor reports " + notice.describe()
                + ", but the hold for " + terms.amount() + " " + terms.currency() + " ended with no capture"));
        return Reply.ABSENT;
    }

    private static byte[] key(Recorded hold) {
        return RowKeys.concat(RowKeys.position(hold.position()), new byte[]{'n'});
    }
}
