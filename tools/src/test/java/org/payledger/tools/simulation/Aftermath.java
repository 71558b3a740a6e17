package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;

/**
 * What must hold once a forced quorum has lost acknowledged writes and the ledger has mended itself. The model cannot
 * explain such a history, so this looks only at the books that are left.
 */
record Aftermath(Cluster cluster, Callers callers) {
    /** Call it once every request has its answer, with the whole feed. */
    void check(List<List<Views.Transaction>> feed) {
        Map<String, Long> balances = new TreeMap<>();
        feed.stream().flatMap(List::stream).flatMap(transaction -> transaction.entries().stream())
                .forEach(entry -> balances.merge(entry.account(), entry.amount(), Long::sum));
        assertThat(balances.values().stream().mapToLong(Long::longValue).sum()).as("the feed's sum").isZero();
        assertThat(callers.ask(new Operation.TakeSnapshot()).as(Views.Snapshot.class).totals().values())
                .containsOnly(0L);
        Map<OpenAccount, Views.Account> shown = new LinkedHashMap<>();
        for (OpenAccount account : cluster.plan.people().accounts()) {
            Views.Account read = callers.ask(new Operation.ReadAccount(account.id(), null)).as(Views.Account.class);
            assertThat(read.balance()).as("the mended balance of %s", account.id())
                    .isEqualTo(balances.getOrDefault(account.id(), 0L)).isGreaterThanOrEqualTo(-account.creditLimit());
            shown.put(account, read);
        }
        shown.forEach((account, read) -> {
            long available = Math.max(0, read.available());
            assertThat(payOut(account, available + 1).status()).as("spending more than %s", read).isEqualTo(402);
            if (available > 0)
                assertThat(payOut(account, available).status()).as("spending all of %s", read).isEqualTo(201);
        });
    }

    private Reply payOut(OpenAccount account, long amount) {
        return callers.ask(Traffic.payOut(account, amount));
    }
}
