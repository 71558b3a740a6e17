package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Finds, lists and closes matters for an operator. */
final class Anomalies {
    /** With this many open, the search for overdue payments waits for some to be closed. It skips none. */
    private static final int MAX_OPEN_OVERDUE = 10_000;
    private static final String OVERDUE = "no notification has arrived";

    private final Rows<Anomaly> rows;
    private final Rows<Rows.Present> lists;
    private final int shard;
    private final LedgerRules rules;
    private final Ids ids;
    private final Header header;
    private final Journal journal;

    Anomalies(int shard, Store store, LedgerRules rules, Header header, Journal journal) {
        rows = new Rows<>(store, Table.EXCEPTIONS, Anomaly.class);
        lists = new Rows<>(store, Table.EXCEPTIONS, Rows.Present.class);
        this.shard = shard;
        this.rules = rules;
        ids = new Ids(rules);
        this.header = header;
        this.journal = journal;
    }

    /** Lists whatever is odd about a fact, given what was reported before it and what counts after it. */
    void review(Recorded payment, Facts before, Fact fact, Facts after) {
        Facts.Status alone = fact.type() == Fact.Type.PAYMENT_FAILED ? Facts.Status.FAILED : Facts.Status.SUCCEEDED;
        if (before.status() != Facts.Status.PENDING && before.status() != alone) {
            raise(Anomaly.Kind.CONTRADICTION, ids.format(payment), "reported as both failed and succeeded");
        }
        if (fact.type().isPayment()) return;
        Fact known = before.partOf(fact);
        if (known != null && known.amount() != fact.amount()) {
            raise(Anomaly.Kind.CONTRADICTION, ids.format(payment),
                    (fact.type().isRefund() ? "refund " : "dispute ") + fact.id()
                            + " was reported with different amounts");
        }
        if (after.claimed() > PaymentTerms.of(payment).amount()) {
            raise(Anomaly.Kind.EXCESS, ids.format(payment), "refunds and disputes exceed the payment");
        }
    }

    void misfit(Recorded payment, Fact fact) {
        PaymentTerms terms = PaymentTerms.of(payment);
        raise(Anomaly.Kind.CONTRADICTION, ids.format(payment), "the processor reports " + fact.describe()
                + ", but the payment is for " + terms.amount() + " " + terms.currency());
    }

    Reply unknownPayment(TransactionId id, Fact fact) {
        return unknownPayment(ids.format(Ids.PAYMENT, id), fact);
    }

    Reply unknownPayment(String id, Fact fact) {
        raise(Anomaly.Kind.UNKNOWN_PAYMENT, id, fact.plain().describe());
        return Reply.ABSENT;
    }

    Reply unmatched(String key, Fact fact) {
        raise(Anomaly.Kind.UNMATCHED, key, fact.plain().describe());
        return Reply.ABSENT;
    }

    Reply flag(Command.Flag flag) {
        raise(flag.kind(), flag.subject(), flag.detail());
        return Reply.OK;
    }

    /** The pending payments among the next records that are old enough. */
    Reply overdue() {
        if (header.openAnomalies(Anomaly.Kind.PENDING_TOO_LONG) >= MAX_OPEN_OVERDUE) return Reply.ABSENT;
        List<Long> pending = new ArrayList<>();
        long upTo = header.overduePosition;
        for (long end = Math.min(journal.lastPosition(), upTo + Query.Overdue.PAGE); upTo < end; upTo++) {
            Recorded next = journal.read(upTo + 1);
            if (header.clock - next.time() <= rules.pendingMicros()) break;
            if (isPending(next)) pending.add(next.position());
        }
        return upTo == header.overduePosition ? Reply.ABSENT : new Reply.Overdue(pending, upTo);
    }

    Reply flagOverdue(Command.FlagOverdue command) {
        if (command.upTo() > journal.lastPosition()) return Reply.ABSENT;
        for (long position : command.positions()) {
            Recorded payment = journal.read(position);
            if (isPending(payment)) raise(Anomaly.Kind.PENDING_TOO_LONG, ids.format(payment), OVERDUE);
        }
        header.overduePosition = Math.max(header.overduePosition, command.upTo());
        return Reply.OK;
    }

    void noLongerPending(Recorded payment) {
        if (payment.position() <= header.overduePosition) {
            close(digest(Anomaly.Kind.PENDING_TOO_LONG, ids.format(payment), OVERDUE), "a notification arrived");
        }
    }

    /** The first note stands. */
    Reply close(Digest digest, String note) {
        Anomaly anomaly = rows.get(RowKeys.anomaly(digest));
        if (anomaly == null) return new Reply.Anomalies(List.of());
        if (anomaly.note() == null) {
            lists.delete(RowKeys.ranked(true, new Anomaly.Rank(anomaly.created(), digest)));
            put(digest, new Anomaly(anomaly.kind(), anomaly.subject(), anomaly.detail(), anomaly.created(), note));
            header.countAnomaly(anomaly.kind(), -1);
        }
        return new Reply.Anomalies(List.of(listed(digest)));
    }

    Reply list(Query.Anomalies query) {
        byte[] start = RowKeys.ranked(query.open(), query.after());
        return new Reply.Anomalies(
                lists.page(RowKeys.concat(start, new byte[1]), key -> key[0] == start[0], query.limit())
                        .map(row -> listed(RowKeys.digestOf(row.key()))));
    }

    private Anomaly.Listed listed(Digest digest) {
        return new Anomaly.Listed(shard, digest, Objects.requireNonNull(rows.get(RowKeys.anomaly(digest))));
    }

    private void put(Digest digest, Anomaly anomaly) {
        rows.put(RowKeys.anomaly(digest), anomaly);
        lists.put(RowKeys.ranked(anomaly.note() == null, new Anomaly.Rank(anomaly.created(), digest)),
                new Rows.Present());
    }

    private boolean isPending(Recorded recorded) {
        return recorded.cause() instanceof Cause.Payment && journal.track(recorded).sequel() == null;
    }

    private void raise(Anomaly.Kind kind, String subject, String detail) {
        Digest digest = digest(kind, subject, detail);
        if (rows.get(RowKeys.anomaly(digest)) != null) return;
        put(digest, new Anomaly(kind, subject, detail, header.clock, null));
        header.countAnomaly(kind, 1);
    }

    private Digest digest(Anomaly.Kind kind, String subject, String detail) {
        return Digest.of(Hashes.sha256(), rows.codec().encode(new Anomaly(kind, subject, detail, 0, null)));
    }
}
