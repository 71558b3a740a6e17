package org.payledger.ledger.shard.payments;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Decides whether a charge belongs to the payment or hold that a key has made, from cluster version 8. That keeps the latest
 * {@linkplain Charge#move move} of each charge which has left the key or come back, and takes no notice under the key from
 * before a departure. So it does not matter for how long a node has had such a notice in hand.
 */
public final class Departures {
    private final Rows<Charge.Move> rows;
    private final Header header;
    private final Journal journal;
    private final Payments payments;

    Departures(Store store, Header header, Journal journal, Payments payments) {
        rows = new Rows<>(store, Table.PAYMENT_PARTS, Charge.Move.class);
        this.header = header;
        this.journal = journal;
        this.payments = payments;
    }

    /** Whether a notice that has just arrived is a step of a move by the older rules. Its sender must plan that again. */
    public boolean refuses(Notice notice) {
        Charge.Move move = Notice.moveOf(notice);
        return move != null && !move.hasGeneration() && header.follows(RuleVersion.V0_8);
    }

    /** Notes the moves among the notices that a new sale has found waiting. */
    void noteAll(Recorded sale, List<Notice> waiting) {
        if (!header.follows(RuleVersion.V0_8)) return;
        for (Notice notice : waiting) {
            Charge charge = Notice.chargeOf(notice);
            if (charge != null && charge.move() != null) note(sale, charge, charge.move());
        }
    }

    /**
     * What a new sale takes of the notices that have waited for it. From cluster version 9, a notification whose charge has left
     * is taken as a claim, or as it is if it could confirm nothing.
     */
    List<Notice> taken(List<Notice> waiting) {
        List<Notice> present = Notice.withoutDeparted(waiting);
        if (present.size() == waiting.size() || !header.follows(RuleVersion.V0_9)) return present;
        Set<Notice> stayed = Set.copyOf(present);
        return waiting.stream()
                .filter(notice -> stayed.contains(notice)
                        || Stream.ofNullable(Notice.chargeOf(notice)).anyMatch(Charge::hasOwnFormat))
                .map(notice -> stayed.contains(notice) || !notice.collects() ? notice : new Notice.Claim(notice))
                .toList();
    }

    /**
     * Applies a notice that names a sale's key or bears a move, unless its charge has left that sale. The reply is then {@link Reply.Kept}, as
     * for a key with no payment. A conditional departure that comes too late changes nothing, and gets {@link Reply#OK}. From
     * cluster version 9, a notification whose charge has left becomes a {@link Notice.Claim}.
     *
     * @param hasWaited whether its sender has been told that it waits, and so that the charge may leave
     */
    public Reply screen(Recorded sale, Notice notice, boolean hasWaited, Supplier<Reply> apply) {
        Charge charge = Notice.chargeOf(notice);
        if (charge == null || !header.follows(RuleVersion.V0_8)) return apply.get();
        if (charge.hasOwnFormat()) {
            return notice.collects() && header.follows(RuleVersion.V0_9) && hasLeft(sale, charge)
                    ? payments.apply(journal.track(sale), new Notice.Claim(notice), List.of())
                    : apply.get();
        }
        Charge.Move move = charge.move();
        Charge.Move known = rows.get(key(sale, charge));
        if (known != null && (move == null || !move.isLaterThan(known))) {
            if (known.away()) return new Reply.Kept();
            if (move != null && move.away()) return Reply.OK;
        }
        if (move == null) return apply.get();
        if (move.away() && !payments.hasHeardOf(sale, charge.id())) {
            note(sale, charge, move);
            return new Reply.Kept();
        }
        if (move.isConditional() && !hasWaited) {
            note(sale, charge, new Charge.Move(move.time(), false, false));
            return Reply.OK;
        }
        Reply reply = apply.get();
        if (Payments.isDone(reply)) note(sale, charge, move);
        return reply;
    }

    private boolean hasLeft(Recorded sale, Charge charge) {
        Charge.Move known = rows.get(key(sale, charge));
        return known != null && known.away() && !payments.hasHeardOf(sale, charge.id());
    }

    private void note(Recorded sale, Charge charge, Charge.Move move) {
        Charge.Move known = rows.get(key(sale, charge));
        if (known == null || move.isLaterThan(known)) rows.put(key(sale, charge), move);
    }

    private static byte[] key(Recorded sale, Charge charge) {
        return PaymentRows.moveKey(sale.position(), charge.id());
    }
}
