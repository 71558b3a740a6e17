package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Loads this shard's parts of accounts, and stores each at most twice per log entry, however often it was posted to. */
final class AccountBook {
    private record Expected(String id, byte[] key) {}

    final Rows<AccountRow> rows;

    private final Rows<AccountRow.Span> spans;
    private final Header header;
    private final Territory territory;
    private final Recount recount;
    private Map<String, Account> loaded = new LinkedHashMap<>();
    /** Those loaded since {@link #saveFresh}. */
    private final List<Account> fresh = new ArrayList<>();
    /** Those used again after it had saved them. */
    private final List<Account> reused = new ArrayList<>();
    private final List<Expected> expected = new ArrayList<>();
    /** The debtors that this log entry has left with rights. They are sorted, so that no order of loading matters. */
    private final NavigableSet<String> ableToRepay = new TreeSet<>();
    private int nextExpected;
    private boolean debtorSaved;

    AccountBook(Store store, Header header, Territory territory, Recount recount) {
        this.recount = recount;
        rows = new Rows<>(store, Table.ACCOUNTS, AccountRow.class);
        spans = new Rows<>(store, Table.SPANS, AccountRow.Span.class);
        this.header = header;
        this.territory = territory;
    }

    @Nullable
    Account find(String id) {
        Account account = loaded.get(id);
        if (account != null) {
            if (!account.inUse) reused.add(account);
            account.inUse = true;
            return account;
        }
        byte[] key = keyOf(id);
        AccountRow row = rows.get(key);
        return row == null ? null : keep(new Account(id, key, row, true));
    }

    /** Notes that an account will be needed soon. Returns its row's key, or null if it is already loaded. */
    byte @Nullable [] expect(String id) {
        if (loaded.containsKey(id)) return null;
        expected.add(new Expected(id, RowKeys.account(id)));
        return expected.getLast().key;
    }

    /** Accounts are nearly always needed in the order in which they were expected. */
    @SuppressWarnings("ReferenceEquality")
    private byte[] keyOf(String id) {
        for (int i = nextExpected; i < expected.size(); i++) {
            if (expected.get(i).id != id) continue;
            nextExpected = i + 1;
            return expected.get(i).key;
        }
        return RowKeys.account(id);
    }

    Account get(String id) {
        return Objects.requireNonNull(find(id), id);
    }

    /** Finds an account, or makes it if it is built in and this is its home. */
    @Nullable
    Account findOrBuiltIn(String id) {
        Account account = find(id);
        if (account != null || !territory.owns(SlotMap.slotOf(id))) return account;
        AccountDefinition builtIn = Accounts.builtIn(id);
        return builtIn == null ? null : createHome(builtIn);
    }

    Account createHome(AccountDefinition definition) {
        Home home = new Home(header.clock, definition.openingBalance(), definition.creditLimit(), Exact.ZERO,
                Exact.ZERO);
        return create(definition.id(), definition.kind(), definition.currency(), new AccountRow.AtHome(home, 0, 0));
    }

    Account create(String id, AccountKind kind, String currency, AccountRow.Role role) {
        AccountRow row = new AccountRow(kind, currency, role, Sums.ZERO, Counters.ZERO, 0, 0, 0);
        return keep(new Account(id, RowKeys.account(id), row, false));
    }

    /** A part whose home knows it in a later era is one that a forced quorum has lost. */
    Account createPart(String id, AccountKind kind, String currency, AccountRow.Away role, int era) {
        Account part = create(id, kind, currency, role);
        if (header.follows(RuleVersion.V0_4)) part.counters = new Counters(era, Exact.ZERO, Exact.ZERO);
        return part;
    }

    List<Link> links(Account home) {
        return home.atHome().links() == 0 ? List.of() : Objects.requireNonNull(spans.get(home.key)).links();
    }

    @Nullable
    Link link(Account home, int shard) {
        for (Link link : links(home)) {
            if (link.shard() == shard) return link;
        }
        return null;
    }

    /** Adds a link, or replaces the one to the same shard. */
    void setLink(Account home, Link link) {
        List<Link> links = new ArrayList<>(links(home));
        links.removeIf(old -> old.shard() == link.shard());
        links.add(link);
        setLinks(home, links);
    }

    void setLinks(Account home, List<Link> links) {
        Counters totals = new Counters(home.counters.era(), Exact.ZERO, Exact.ZERO);
        int active = 0;
        for (Link link : links) {
            totals = totals.give(link.counters().given()).receive(link.counters().received());
            if (link.frozen() == null) active++;
        }
        home.counters = totals;
        if (!links.isEmpty()) {
            spans.put(home.key, new AccountRow.Span(links));
        } else if (home.atHome().links() > 0) {
            spans.delete(home.key);
        }
        home.role = new AccountRow.AtHome(home.home(), links.size(), active);
    }

    HomeView view(Account home, Exact balance) {
        return new HomeView(territory.shard, home.id, home.kind, home.currency, home.home(), home.sums, home.counters,
                links(home), balance);
    }

    /** The accounts that may repay debt at the end of a log entry. Earlier releases took whichever were loaded. */
    List<Account> debtors() {
        saveAll(fresh);
        saveAll(reused);
        if (header.follows(RuleVersion.V0_4)) {
            List<Account> debtors = ableToRepay.stream().map(this::get).toList();
            ableToRepay.clear();
            return debtors;
        }
        return debtorSaved
                ? loaded.keySet().stream().map(this::get).filter(account -> account.debt().signum() > 0).toList()
                : List.of();
    }

    /**
     * Saves the accounts that were loaded since the last call, while they are still in the processor's cache. Most are
     * not used again. No caller may hold an account across this.
     */
    void saveFresh() {
        saveAll(fresh);
        expected.clear();
        nextExpected = 0;
    }

    void save() {
        saveAll(fresh);
        saveAll(reused);
        forget();
    }

    void forget() {
        // Clearing would cost every small entry and read as much as the largest one so far.
        if (!loaded.isEmpty()) loaded = LinkedHashMap.newLinkedHashMap(loaded.size());
        fresh.clear();
        reused.clear();
        debtorSaved = false;
    }

    private void saveAll(List<Account> accounts) {
        for (int i = 0; i < accounts.size(); i++)
            save(accounts.get(i));
        accounts.clear();
    }

    private void save(Account account) {
        account.inUse = false;
        debtorSaved |= account.debt().signum() > 0;
        AccountRow row = account.row();
        if (row.equals(account.stored)) return;
        Checks.invariant(account.kind.unlimited() || account.rights().signum() >= 0, "no overdraft", account.id);
        if (account.debt().signum() > 0 && account.rights().signum() > 0 && header.follows(RuleVersion.V0_4)) {
            ableToRepay.add(account.id);
        }
        Exact before = account.stored == null ? Exact.ZERO : account.stored.sums().balance();
        Exact change = account.sums.balance().subtract(before);
        header.addToTotal(account.currency, change);
        recount.posted(account, change);
        rows.put(account.key, row);
        account.stored = row;
    }

    private Account keep(Account account) {
        loaded.put(account.id, account);
        fresh.add(account);
        return account;
    }
}
