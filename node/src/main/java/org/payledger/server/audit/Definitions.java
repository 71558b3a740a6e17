package org.payledger.server.audit;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/** Checks what an account's row holds beside its sums: its definition, its status, its payout terms and its debt. */
final class Definitions {
    private final Findings findings;
    private final Sample sample;
    /** The accounts whose status is not that of their latest record so far, which is given. A later record may explain it. */
    private final Map<String, AccountStatus> unexplained = new LinkedHashMap<>();
    /** The same for their terms. */
    private final Map<String, PayoutTerms> unexplainedTerms = new LinkedHashMap<>();
    private @Nullable Arrivals arrivals;

    Definitions(Findings findings, Sample sample) {
        this.findings = findings;
        this.sample = sample;
    }

    /** Says that the following records are read from another view. */
    void changeView() {
        arrivals = null;
    }

    void checkRecord(StoreReader view, long position, long time, Cause cause) {
        switch (cause) {
            case Cause.Creation(AccountDefinition defined) when sample.includes(view, position)
                    || findings.hasHad(Finding.Kind.STATE) ->
                checkCreation(view, defined, time);
            case Cause.Update update -> {
                Home home = homeSince(view, update.account(), time);
                noteStatus(update.account(), home, update.status());
                if (update.terms() != null) noteTerms(update.account(), home, update.terms());
            }
            case Cause.Shortfall _ -> {
                Recorded loan = Sequels.recordOf(view, findings.shard(), position);
                if (loan != null) checkDebt(view, loan.entries().getLast().account(), time);
            }
            default -> {
            }
        }
    }

    /** Says that the journal has been read to the end of the view. */
    void conclude() {
        unexplained.forEach(
                (account, status) -> report(account, "is not stored as " + status + ", as the journal has it"));
        unexplainedTerms.forEach(
                (account, terms) -> report(account, "is not stored with " + terms + ", as the journal has it"));
        skip();
    }

    /** Says that some records have left the nodes before they were read. */
    void skip() {
        unexplained.clear();
        unexplainedTerms.clear();
    }

    private void checkCreation(StoreReader view, AccountDefinition defined, long time) {
        String account = defined.id();
        AccountRow row = rowOf(view, account);
        if (row == null || row.kind() != defined.kind() || !row.currency().equals(defined.currency())) {
            report(account, "is not stored with the kind and the currency that it was created with");
            return;
        }
        Home home = homeSince(view, account, time);
        // A forced quorum may have taken its definition away, after which it may have been given another.
        if (home == null || (home.created() <= 0 && home.opened() != time)) return;
        if (home.opened() != time || home.openingBalance() != defined.openingBalance()
                || home.creditLimit() != defined.creditLimit())
            report(account, "is not stored with the time, opening balance and credit limit that it was created with");
        if (home.created() > 0) noteStatus(account, home, AccountStatus.ACTIVE);
        if (home.created() > 0) noteTerms(account, home, PayoutTerms.NONE);
        if (home.debt().signum() != 0) checkDebt(view, account, time);
    }

    private void noteStatus(String account, @Nullable Home home, AccountStatus recorded) {
        if (home == null || home.status() == recorded) unexplained.remove(account);
        else
            unexplained.put(account, recorded);
    }

    private void noteTerms(String account, @Nullable Home home, PayoutTerms recorded) {
        if (home == null || Objects.equals(home.terms(), recorded.orNull())) unexplainedTerms.remove(account);
        else
            unexplainedTerms.put(account, recorded);
    }

    /** The sums of {@code owed:} are checked like any account's. Those on other shards are not at hand. */
    private void checkDebt(StoreReader view, String account, long time) {
        Home home = homeSince(view, account, time);
        AccountRow owed = rowOf(view, Accounts.owed(account));
        if (home == null || (owed != null && !(owed.role() instanceof AccountRow.AtHome whole && whole.links() == 0)))
            return;
        Exact expected = owed == null ? Exact.ZERO : owed.sums().balance().negate();
        if (!home.debt().equals(expected))
            report(account, "has a stored debt of " + home.debt() + ", but its entries give " + expected);
    }

    /** Null unless the account's home has been here since a time. */
    private @Nullable Home homeSince(StoreReader view, String account, long time) {
        if (arrivals == null) arrivals = new Arrivals(view);
        AccountRow row = arrivals.mayHaveComeSince(SlotMap.slotOf(account), time) ? null : rowOf(view, account);
        return row != null && row.role() instanceof AccountRow.AtHome role ? role.home() : null;
    }

    private @Nullable AccountRow rowOf(StoreReader view, String account) {
        return AccountRows.decode(AccountRows.ROW, account, view.get(Table.ACCOUNTS, RowKeys.account(account)),
                findings);
    }

    private void report(String account, String detail) {
        findings.addAccount(Finding.Kind.STATE, account, detail);
    }
}
