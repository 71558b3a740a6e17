package org.payledger.ledger.shard.payments;

import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.payments.ParkedNotices.Queue;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;

/** Turns the waiting notices of leaving slots into {@link Bundles}, and those that have arrived back again, a bounded step at a time. */
public final class NoticeBundler {
    private static final int NOTICES_PER_STEP = 1000;

    public final Bundles bundles;
    private final Header header;
    private final ParkedNotices parked;
    private final KeyBook keys;

    public NoticeBundler(Header header, ParkedNotices parked, KeyBook keys) {
        this.header = header;
        this.parked = parked;
        this.keys = keys;
        bundles = parked.bundles;
    }

    /** It leaves a key that has a reservation, whose notices are on their way to its payment. */
    public Reply bundleSome(Move move, byte[] cursor) {
        if (header.parkedKeys == 0) return Reply.OK;
        Rows.Page<Queue> page = parked.keys(cursor, move.from(), move.to(), NOTICES_PER_STEP);
        int notices = 0;
        for (Rows.Row<Queue> row : page.rows()) {
            if (notices >= NOTICES_PER_STEP) return new Reply.More(row.key());
            KeyHash key = ParkedNotices.keyOf(row.key());
            Queue queue = row.value();
            if (move.covers(key.slot()) && queue.reservationTime() == 0 && queue.touched() < header.clock
                    && keys.reservation(RowKeys.key(key)) == null) {
                notices += parked.count(queue);
                parked.bundle(key, queue);
            }
        }
        return page.isLast() ? Reply.OK : new Reply.More(page.next());
    }

    /** Opens some of the bundles that have arrived in some slots. Returns whether it found any. */
    public boolean openSome(int from, int to) {
        return parked.openBundles(from, to);
    }

    /** For a move that gave way to another, which has thrown away what it had packed. */
    public void openAll(Move move) {
        boolean more = true;
        while (more)
            more = openSome(move.from(), move.to());
    }

    /** The janitor's sweep finds only notices that are not bundled. */
    public void tick() {
        openSome(0, SlotMap.SLOTS);
    }
}
