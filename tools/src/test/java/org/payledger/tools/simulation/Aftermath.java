package org.payledger.tools.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.payledger.server.cluster.Member;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;

/**
 * What must hold once a forced quorum has lost acknowledged writes and the ledger has mended itself. The model cannot
 * explain such a history, so this looks at the books that are left, and {@link Resending} at the keys.
 */
record Aftermath(Cluster cluster, Callers callers, boolean clocksJumpedByDays) {
    /** Call it once every request has its answer, with the whole feed. */
    void check(List<List<Views.Transaction>> feed) {
        Map<String, Long> balances = new TreeMap<>();
        feed.stream().flatMap(List::stream).flatMap(transaction -> transaction.entries().stream())
                .forEach(entry -> balances.merge(entry.account(), entry.amount(), Long::sum));
        require(balances.values().stream().mapToLong(Long::longValue).sum() == 0, "the feed sums to zero: " + balances);
        Views.Snapshot snapshot = callers.await(new Operation.TakeSnapshot()).as(Views.Snapshot.class);
        require(snapshot.totals().values().stream().allMatch(total -> total == 0), snapshot + " sums to zero");
        Map<OpenAccount, Views.Account> shown = new LinkedHashMap<>();
        for (OpenAccount account : cluster.plan.people().accounts()) {
            Views.Account read = callers.await(new Operation.ReadAccount(account.id(), null)).as(Views.Account.class);
            long posted = balances.getOrDefault(account.id(), 0L);
            require(read.balance() == posted && posted >= -account.creditLimit(),
                    read + " holds the feed's " + posted + ", within its limit");
            shown.put(account, read);
        }
        shown.forEach((account, read) -> {
            long available = Math.max(0, read.available());
            boolean mayWait = clocksJumpedByDays && read.available() < read.balance() + account.creditLimit();
            require(isRefused(Traffic.payOut(account, available + 1), mayWait),
                    read + " can spend no more than it shows");
            require(available == 0 || payOut(account, available) == 201, read + " can spend all that it shows");
            long left = callers.await(new Operation.ReadAccount(account.id(), null)).as(Views.Account.class).balance();
            require(left == read.balance() - available, read + " has paid only what it showed, and has " + left);
        });
    }

    /** A stop looks like a jump of the clocks, so after one a debit that needs a hold's funds may wait until that is voided. */
    private boolean isRefused(Operation debit, boolean mayWait) {
        var answer = new CompletableFuture<Reply>();
        insist(debit, mayWait, answer);
        callers.awaitAnswers();
        return answer.join().unknown() || answer.join().status() == 402;
    }

    private void insist(Operation debit, boolean mayWait, CompletableFuture<Reply> answer) {
        List<Member> nodes = cluster.map().present();
        callers.once(nodes.get(cluster.scheduler.random().nextInt(nodes.size())).id(), debit).thenAccept(reply -> {
            callers.callOperatorIfAsked(reply);
            if (!reply.unknown() || (mayWait && reply.status() == 503
                    && reply.code().endsWith("has enough only if a hold has expired, and the time is in doubt")))
                answer.complete(reply);
            else
                callers.later(100, () -> insist(debit, mayWait, answer));
        });
    }

    private int payOut(OpenAccount account, long amount) {
        return callers.await(Traffic.payOut(account, amount)).status();
    }

    static void require(boolean holds, String claim) {
        if (!holds) throw new AssertionError("After a loss, it is false that " + claim);
    }
}
