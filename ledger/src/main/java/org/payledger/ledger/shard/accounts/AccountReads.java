package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.PageEnds;
import org.payledger.ledger.shard.state.Recovery;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;

/** Answers about accounts, now or in the past. */
public final class AccountReads {
    /** How many more rows a query may look at, since most may be of accounts that were opened after its time. */
    private static final int ROWS_PER_QUERY = 2000;
    private static final int LINKS_PER_QUERY = 5000;
    /** A query for a time that has left the nodes gives no more accounts, since each takes a walk through the archive. */
    private static final int ROWS_FORESEEN = 64;

    private static final int OUTLINE_OF = Codec.tagOf(Query.OutlineOf.class);
    private static final int OUTLINED = Codec.tagOf(Reply.Outlined.class);
    /** The end of an {@link Outline}: nothing is held, there is one part, none must be visited, and there is no route. */
    private static final byte[] ONE_PART = {0, 2, 0, 0};

    private final OwnedSlots ownedSlots;
    private final AccountBook book;
    private final History history;
    private final Holds holds;
    private final Recovery recovery;

    public AccountReads(OwnedSlots ownedSlots, AccountBook book, History history, Holds holds, Recovery recovery) {
        this.recovery = recovery;
        this.holds = holds;
        this.ownedSlots = ownedSlots;
        this.book = book;
        this.history = history;
    }

    public Reply home(String id, long asOf) {
        Account home = book.find(id);
        HomeView view = home == null ? null : view(home, asOf);
        return view == null ? Reply.ABSENT : new Reply.OneHome(view);
    }

    /** Answers the next query in place, if it is a {@link Query.OutlineOf} an account that is all in its one row. */
    public boolean outlineWhole(Decoder in, Encoder out) {
        int start = in.position();
        if (!in.skipIf(OUTLINE_OF)) return false;
        int length = in.readLength();
        Account home = book.find(in.array(), in.skip(length), length);
        if (home == null || !ownedSlots.owns(home.slot()) || !home.isWhole() || home.holds() || home.hasPending()) {
            in.rewind(start);
            return false;
        }
        out.writeByte(OUTLINED);
        out.writeByte(home.kind.ordinal());
        out.writeString(home.currency);
        home.writeHome(out);
        home.writeBalance(out);
        out.writeRaw(ONE_PART, 0, ONE_PART.length);
        return true;
    }

    public Reply outline(String id) {
        Account home = book.find(id);
        if (home == null || !home.isHome()) return Reply.ABSENT;
        Exact held = holds.held(home);
        if (held == null) return new Reply.Unswept(id);
        return new Reply.Outlined(Outline.of(book.view(home, home.balance()), home.sums().held().subtract(held)));
    }

    public Reply homes(Query.Homes query) {
        if (!ownedSlots.owns(query.slot())) return ownedSlots.moved(query.slot());
        int end = Math.min(query.endSlot(), ownedSlots.endOfRange(query.slot()));
        List<HomeView> views = new ArrayList<>();
        byte[] next = RowKeys.account(query.slot(), query.id());
        int links = 0;
        PageEnds.Limit effort = history.effort();
        int limit = history.isEvicted(query.asOf()) ? Math.min(query.limit(), ROWS_FORESEEN) : query.limit();
        // The first rows are nearly always enough.
        for (int count : new int[]{Math.min(limit, ROWS_PER_QUERY), ROWS_PER_QUERY}) {
            if (next.length == 0 || views.size() == limit) break;
            Rows.Page<byte[]> page = book.rows.page(next, key -> RowKeys.slotOf(key) < end, count, stored -> stored);
            next = page.next();
            for (Rows.Row<byte[]> row : page.rows()) {
                if (views.size() == limit || links >= LINKS_PER_QUERY || effort.isSpent()) {
                    next = row.key();
                    break;
                }
                HomeView view = viewAmong(page.rows(), row, query.asOf());
                if (view == null) continue;
                views.add(view);
                links += view.links().size();
            }
        }
        if (next.length == 0) next = RowKeys.slot(end);
        return new Reply.Homes(views, RowKeys.slotOf(next), RowKeys.accountOf(next));
    }

    public Reply balanceAt(Query.BalanceAt query) {
        Account part = book.find(query.account());
        Query.BalanceAt.Tracing tracing = query.tracing();
        if (tracing != null)
            return new Reply.Trace(history.trace(part, tracing, query.asOf()), recovery.shardsKnown(),
                    recovery.mayHaveChanged(query.asOf()));
        return new Reply.Amount(part == null ? Exact.ZERO : history.balanceAt(part, query.asOf()));
    }

    public Reply entries(Query.Entries query) {
        Account part = book.find(query.account());
        return part == null ? new Reply.Transactions(List.of(), false) : history.entries(part, query);
    }

    public Reply earlierEntries(Query.EarlierEntries query) {
        Account part = book.find(query.account());
        return part == null ? new Reply.Transactions(List.of(), false) : history.earlierEntries(part, query);
    }

    private @Nullable HomeView viewAmong(List<Rows.Row<byte[]>> page, Rows.Row<byte[]> row, long asOf) {
        try {
            return view(book.peek(row), asOf);
        } catch (Evicted evicted) {
            throw evicted.foreseeing(page.stream().limit((long) page.indexOf(row) + ROWS_FORESEEN),
                    each -> view(book.peek(each), asOf));
        }
    }

    private @Nullable HomeView view(Account home, long asOf) {
        // See AccountRecovery.asHome.
        if (!home.isHome()) return null;
        if (asOf == 0) return book.view(home, home.balance());
        return home.home().created() > asOf ? null : book.view(home, history.balanceAt(home, asOf));
    }
}
