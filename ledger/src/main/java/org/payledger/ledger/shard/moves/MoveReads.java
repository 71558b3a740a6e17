package org.payledger.ledger.shard.moves;

import java.util.ArrayList;
import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.keys.NamedRows;
import org.payledger.ledger.shard.payments.ParkedNotices;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** Names the rows that the pages of a move will read. To find them by a rehearsal would cost more than applying the page. */
public final class MoveReads {
    private static final Codec<AccountRow> ACCOUNTS = Codec.of(AccountRow.class);

    private MoveReads() {}

    /** Returns the same page with only its rare parcels, which must still be rehearsed. */
    public static Command.Unpack name(Command.Unpack page, NamedRows rows) {
        List<Parcel> rare = new ArrayList<>();
        for (Parcel parcel : page.parcels()) {
            if (parcel instanceof Parcel.OfReservation reserved) rows.add(Table.CLAIMS, RowKeys.key(reserved.key()));
            else if (parcel instanceof Parcel.OfHome home && home.home().debt().signum() == 0)
                rows.add(Table.ACCOUNTS, RowKeys.account(home.id()));
            else if (!(parcel instanceof Parcel.OfUse)) rare.add(parcel);
        }
        return new Command.Unpack(page.move(), rare, page.consignment());
    }

    /** For a source that has no waiting notices. It scans the page's accounts, so it may wait for the disk. */
    public static void name(Command.Pack pack, StoreReader store, NamedRows rows) {
        Move move = pack.move();
        boolean isFirst = pack.cursor().length == 0 || ParkedNotices.isCursor(pack.cursor());
        int[] left = {Moves.MOST_ACCOUNTS_PER_PAGE};
        rows.add(Table.REGISTERS, MilestoneBook.keyOf(move));
        store.scan(Table.ACCOUNTS, isFirst ? RowKeys.slot(move.from()) : pack.cursor(), (key, value) -> {
            if (!move.covers(RowKeys.slotOf(key)) || left[0]-- == 0) return false;
            rows.add(Table.ACCOUNTS, key);
            if (!(ACCOUNTS.decode(value).role() instanceof AccountRow.AtHome home))
                rows.add(Table.REGISTERS, RowKeys.concat(RowKeys.FORMER_HOMES, key));
            else if (home.links() > 0) rows.add(Table.SPANS, key);
            return true;
        });
    }
}
