package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The list of the accounts that owe. A replica also keeps it in memory, only to know whose debt it must fetch. */
public final class Debts {
    private static final int ROWS_PER_PAGE = 1000;
    private static final int NAMES_PER_PAGE = 200;
    private static final int MOST_REMEMBERED = 2000;

    private final Store store;
    private final Rows<Rows.Present> rows;
    private final Set<String> remembered = new HashSet<>();
    private int[] bySlot = {};
    /** The slots of the debtors that there was no room to remember. They count as owing until the next start. */
    private final BitSet crowded = new BitSet();

    Debts(Store store) {
        this.store = store;
        rows = new Rows<>(store, Table.DEBTS, Rows.Present.class);
    }

    /** Reads the whole list. */
    public void recall() {
        store.scan(Table.DEBTS, RowKeys.FIRST, (key, _) -> {
            if (key.length > RowKeys.SLOT_BYTES) remember(RowKeys.accountOf(key));
            return true;
        });
    }

    public void add(Account debtor) {
        rows.put(debtor.key(), new Rows.Present());
        remember(debtor.id());
    }

    public void remove(Account debtor) {
        rows.delete(debtor.key());
        if (remembered.remove(debtor.id())) bySlot[debtor.slot()]--;
    }

    public boolean any() {
        return !remembered.isEmpty() || !crowded.isEmpty();
    }

    /** Whether any account of a slot may owe. */
    public boolean anyIn(int slot) {
        return any() && (bySlot[slot] > 0 || crowded.get(slot));
    }

    /** Some of the debtors that may have funds. Most have none, and no part elsewhere that could have got any. */
    public Reply page(byte[] cursor, AccountBook book) {
        Rows.Page<Rows.Present> page = rows.page(cursor, _ -> true, ROWS_PER_PAGE);
        List<String> names = new ArrayList<>();
        for (Rows.Row<Rows.Present> row : page.rows()) {
            if (names.size() == NAMES_PER_PAGE) return new Reply.Names(names, row.key());
            String id = RowKeys.accountOf(row.key());
            Account debtor = book.find(id);
            if (debtor != null && debtor.isHome()
                    && (debtor.rights().signum() > 0 || debtor.atHome().activeLinks() > 0)) {
                names.add(id);
            }
        }
        return new Reply.Names(names, page.next());
    }

    private void remember(String id) {
        if (bySlot.length == 0) bySlot = new int[SlotMap.SLOTS];
        if (remembered.size() == MOST_REMEMBERED && !remembered.contains(id)) crowded.set(SlotMap.slotOf(id));
        else if (remembered.add(id)) bySlot[SlotMap.slotOf(id)]++;
    }
}
