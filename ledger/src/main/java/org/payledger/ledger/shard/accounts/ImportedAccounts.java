package org.payledger.ledger.shard.accounts;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;

/**
 * The accounts of a shard that is being built from another ledger's history. That ledger has made its debits already, so none is
 * refused, and parts may be overdrawn until they are settled. No node may use this class.
 */
public final class ImportedAccounts {
    private static final int ROWS_PER_PAGE = 4096;

    /** @param others on a home, the shards that have the account's other parts */
    public record Part(AccountKind kind, String currency, Sums sums, Exact rights, List<Integer> others) {
        public boolean isOverdrawn() {
            return !kind.unlimited() && rights.signum() < 0;
        }
    }

    private final AccountBook book;
    private final Postings postings;

    /** @param overdrafts hears of each account whose part is stored overdrawn */
    public ImportedAccounts(AccountBook book, Postings postings, Consumer<String> overdrafts) {
        this.book = book;
        this.postings = postings;
        book.overdrafts = overdrafts;
    }

    public @Nullable Part part(String id) {
        book.saveIfFull();
        Account account = book.find(id);
        if (account == null) return null;
        return new Part(account.kind, account.currency, account.sums(), account.rights(),
                account.isHome() ? book.links(account).stream().map(Link::shard).toList() : List.of());
    }

    /** Makes a built-in account, if this is its home. */
    public void provide(String builtIn) {
        book.saveIfFull();
        book.findOrBuiltIn(builtIn);
    }

    /** On a part that is not the home: gives up its rights, or takes what it lacks if they are negative. */
    public void surrender(String id, Exact rights) {
        book.saveIfFull();
        Account part = book.get(id);
        part.setCounters(afterGiving(part.counters(), rights));
    }

    /** The home's side of {@link #surrender}. */
    public void takeOver(String id, int shard, Exact rights) {
        book.saveIfFull();
        Account home = book.get(id);
        Link link = Objects.requireNonNull(book.link(home, shard));
        book.setLink(home, link.with(afterGiving(link.counters(), rights.negate())));
    }

    /** On a home: borrows whatever it is overdrawn by. */
    public void borrow(String id) {
        book.saveIfFull();
        postings.borrowUpTo(book.get(id), Exact.ZERO);
    }

    /** Some of the accounts that have a part here, from a cursor that is empty at first. */
    public Rows.Page<String> page(byte[] cursor) {
        book.save();
        Rows.Page<byte[]> page = book.rows.page(cursor, _ -> true, ROWS_PER_PAGE, row -> row);
        return new Rows.Page<>(page.map(row -> new Rows.Row<>(row.key(), RowKeys.accountOf(row.key()))), page.next());
    }

    private static Counters afterGiving(Counters counters, Exact rights) {
        return rights.signum() < 0 ? counters.receive(rights.negate()) : counters.give(rights);
    }
}
