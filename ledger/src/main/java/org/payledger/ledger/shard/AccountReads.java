package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Answers about accounts, now or in the past. */
final class AccountReads {
    private final Territory territory;
    private final AccountBook book;
    private final History history;

    AccountReads(Territory territory, AccountBook book, History history) {
        this.territory = territory;
        this.book = book;
        this.history = history;
    }

    Reply home(String id, long asOf) {
        Account home = book.find(id);
        HomeView view = home == null ? null : view(home, asOf);
        return view == null ? Reply.ABSENT : new Reply.OneHome(view);
    }

    Reply outline(String id) {
        Account home = book.find(id);
        return home == null ? Reply.ABSENT : new Reply.Outlined(Outline.of(book.view(home, home.sums.balance())));
    }

    Reply homes(Query.Homes query) {
        if (!territory.owns(query.slot())) return territory.moved(query.slot());
        int end = Math.min(query.endSlot(), territory.endOfRange(query.slot()));
        Rows.Page<AccountRow> page = book.rows.page(RowKeys.account(query.slot(), query.id()),
                key -> RowKeys.slotOf(key) < end, query.limit());
        List<HomeView> views = new ArrayList<>();
        for (Rows.Row<AccountRow> row : page.rows()) {
            HomeView view = view(new Account(RowKeys.accountOf(row.key()), row.key(), row.value(), true), query.asOf());
            if (view != null) views.add(view);
        }
        byte[] next = page.next().length == 0 ? RowKeys.slot(end) : page.next();
        return new Reply.Homes(views, RowKeys.slotOf(next), RowKeys.accountOf(next));
    }

    Reply balanceAt(String id, long asOf) {
        Account part = book.find(id);
        return new Reply.Amount(part == null ? Exact.ZERO : history.balanceAt(part, asOf));
    }

    Reply entries(Query.Entries query) {
        Account part = book.find(query.account());
        return part == null ? new Reply.Transactions(List.of(), false) : history.entries(part, query);
    }

    private @Nullable HomeView view(Account home, long asOf) {
        if (asOf == 0) return book.view(home, home.sums.balance());
        return home.home().created() > asOf ? null : book.view(home, history.balanceAt(home, asOf));
    }
}
