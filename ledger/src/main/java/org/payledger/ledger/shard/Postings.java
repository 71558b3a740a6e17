package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Aid;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The one path by which entries are written: {@link #unusable}, {@link #unfunded}, then {@link #post}. The first two
 * return what stands in the way, or null.
 */
final class Postings {
    static final Predicate<String> VOLUNTARY = _ -> false;
    static final Predicate<String> FORCED = _ -> true;

    private static final Exact LARGEST_REPAYMENT = Exact.valueOf(1L << 62);

    final Rows<Rows.Present> debts;

    private final Header header;
    private final Territory territory;
    private final AccountBook book;
    private final Journal journal;
    private final History history;
    private final Holds holds;

    Postings(Store store, Header header, Territory territory, AccountBook book, Journal journal, History history,
            Holds holds) {
        this.holds = holds;
        debts = new Rows<>(store, Table.DEBTS, Rows.Present.class);
        this.header = header;
        this.territory = territory;
        this.book = book;
        this.journal = journal;
        this.history = history;
    }

    /** Checks that each account exists, is open here and has its leg's currency, and the first ones' kinds. */
    @Nullable
    Reply unusable(List<Leg> legs, List<AccountKind> kinds, List<Aid> aids) {
        List<String> unopened = new ArrayList<>();
        Reply mismatch = null;
        for (int i = 0; i < legs.size(); i++) {
            String id = legs.get(i).account();
            Account account = book.findOrBuiltIn(id);
            if (account == null && (territory.owns(SlotMap.slotOf(id)) || aids.contains(new Aid.Unknown(id)))) {
                return Reply.Refused.of(Refusal.Reason.ACCOUNT_NOT_FOUND, id);
            } else if (account == null
                    || (account.role instanceof AccountRow.Away away && away.phase() != AccountRow.Phase.OPEN)) {
                unopened.add(id);
            } else if (account.isHome() && !territory.owns(account.slot())) {
                return Reply.LATER;
            } else if (mismatch == null && i < kinds.size() && account.kind != kinds.get(i)) {
                mismatch = Reply.Refused.of(Refusal.Reason.WRONG_ACCOUNT_KIND, id);
            } else if (mismatch == null && !account.currency.equals(legs.get(i).currency())) {
                mismatch = Reply.Refused.of(Refusal.Reason.CURRENCY_MISMATCH, id);
            }
        }
        return unopened.isEmpty() ? mismatch : new Reply.Unopened(territory.shard, unopened);
    }

    /**
     * Checks that each debit has the rights that it needs. If all do, it also repays the debt that comes before a
     * voluntary debit and borrows what a forced one lacks.
     */
    @Nullable
    Reply unfunded(List<Leg> legs, Predicate<String> forced, List<Aid> aids) {
        List<Reply.Lacking.Shortage> needs = new ArrayList<>();
        List<Leg> indebting = new ArrayList<>();
        for (Leg leg : legs) {
            if (leg.amount() >= 0) continue;
            Account account = book.get(leg.account());
            if (account.kind.unlimited()) continue;
            long debit = -leg.amount();
            boolean isForced = forced.test(account.id);
            Exact debt = isForced ? Exact.ZERO : account.debt();
            Exact needed = Exact.valueOf(debit).add(debt);
            boolean swept = needed.compareTo(account.rights()) <= 0 || holds.releaseExpired(account);
            Exact missing = needed.subtract(account.rights());
            boolean lacks = missing.signum() > 0;
            if (lacks && !swept) return Reply.LATER;
            if (!lacks && (account.isHome() || isForced || isSolvent(aids, account, debit))) {
                if (debt.signum() > 0) indebting.add(leg);
                continue;
            }
            boolean certain = (account.isHome() && account.atHome().activeLinks() == 0)
                    || isShort(aids, account.id, debit, isForced);
            if (certain && !isForced) return Reply.Refused.of(Refusal.Reason.INSUFFICIENT_FUNDS, account.id);
            if (certain && account.isHome()) {
                indebting.add(leg);
            } else {
                needs.add(need(account, debit, missing, isForced));
            }
        }
        if (!needs.isEmpty()) return new Reply.Lacking(territory.shard, needs);
        for (Leg leg : indebting) {
            Account account = book.get(leg.account());
            if (forced.test(account.id)) {
                borrowUpTo(account, Exact.valueOf(-leg.amount()));
            } else {
                repay(account);
            }
        }
        return null;
    }

    /** Both checks, for accounts of any kind. */
    @Nullable
    Reply obstacle(List<Leg> legs, Predicate<String> forced, List<Aid> aids) {
        Reply unusable = unusable(legs, List.of(), aids);
        return unusable != null ? unusable : unfunded(legs, forced, aids);
    }

    Recorded post(Cause cause, List<Leg> legs) {
        Checks.invariant(Leg.balanced(legs), "a transaction sums to zero", legs);
        long position = journal.lastPosition() + 1;
        Account[] accounts = new Account[legs.size()];
        Entry[] entries = new Entry[legs.size()];
        for (int i = 0; i < entries.length; i++) {
            Leg leg = legs.get(i);
            accounts[i] = book.get(leg.account());
            long last = inHistory(cause, i, leg) ? accounts[i].lastPosition : 0;
            entries[i] = new Entry(leg.account(), leg.currency(), leg.amount(), last == 0 ? 0 : position - last);
        }
        Recorded recorded = journal.append(cause, List.of(entries));
        for (int i = 0; i < entries.length; i++) {
            if (!inHistory(cause, i, legs.get(i))) continue;
            accounts[i].sums = accounts[i].sums.post(entries[i].amount());
            history.extend(accounts[i], position, recorded.time());
        }
        return recorded;
    }

    Reply.Lacking.Shortage need(Account account, long debit, Exact missing, boolean forced) {
        HomeView home = account.isHome() ? book.view(account, account.sums.balance()) : null;
        return new Reply.Lacking.Shortage(new Need(account.id, debit, missing, forced, account.counters, home),
                account.sums.earned());
    }

    /** On a home: borrows from {@code owed:} until its rights reach an amount. */
    void borrowUpTo(Account account, Exact rights) {
        long amount = rights.subtract(account.rights()).min(LARGEST_REPAYMENT).max(Exact.ZERO).longValueExact();
        if (amount == 0) return;
        String owed = Accounts.owed(account.id);
        if (book.find(owed) == null)
            book.createHome(new AccountDefinition(owed, AccountKind.OWED, account.currency, 0, 0));
        post(new Cause.Shortfall(), move(owed, account.id, account.currency, amount));
        account.setHome(account.home().borrow(amount));
        debts.put(account.key, new Rows.Present());
    }

    /** On a home: repays as much debt as its own rights allow. */
    void repay(Account account) {
        while (account.debt().signum() > 0 && account.rights().signum() > 0) {
            long amount = account.debt().min(account.rights()).min(LARGEST_REPAYMENT).longValueExact();
            post(new Cause.Repayment(), move(account.id, Accounts.owed(account.id), account.currency, amount));
            account.setHome(account.home().repay(amount));
            if (account.debt().signum() == 0) debts.delete(account.key);
        }
    }

    static List<Leg> move(String from, String to, String currency, long amount) {
        return List.of(new Leg(from, currency, -amount), new Leg(to, currency, amount));
    }

    /** Whether a debit is to be refused, which needs proof, or if it is forced, to borrow. */
    static boolean isShort(List<Aid> aids, String account, long debit, boolean forced) {
        if (forced && aids.contains(new Aid.Exhausted(account))) return true;
        return aids.stream().anyMatch(aid -> aid instanceof Aid.Bound bound && bound.account().equals(account)
                && bound.atMost().compareTo(Exact.valueOf(debit)) < 0);
    }

    /** See {@link Entry}. */
    private static boolean inHistory(Cause cause, int index, Leg leg) {
        return leg.amount() != 0 || (index == Cause.Payment.MERCHANT && cause instanceof Cause.Payment);
    }

    /** Whether a part that is not the home may take it that no debt comes before a debit. */
    private boolean isSolvent(List<Aid> aids, Account part, long debit) {
        if (!header.follows(RuleVersion.V0_4)) {
            return aids.stream().anyMatch(aid -> aid instanceof Aid.Grant && aid.account().equals(part.id));
        }
        Exact outflow = part.sums.earned().add(part.counters.received()).subtract(part.rights());
        return aids.stream().anyMatch(aid -> aid instanceof Aid.Solvency solvency && aid.account().equals(part.id)
                && solvency.era() == part.counters.era()
                && solvency.inflow().subtract(outflow).compareTo(Exact.valueOf(debit)) >= 0);
    }
}
