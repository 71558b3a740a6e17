package org.payledger.tools.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.payledger.server.cluster.Member;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;

/**
 * What must hold once a forced quorum has lost acknowledged writes and the ledger has mended itself. The model cannot
 * explain such a history, so this looks at the books that are left, and {@link Resending} at the keys.
 */
record Aftermath(Cluster cluster, Callers callers, boolean holdsMayBeInDoubt) {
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
            Views.Account read = read(account);
            long posted = balances.getOrDefault(account.id(), 0L);
            require(read.balance() == posted && posted >= -account.creditLimit(),
                    read + " holds the feed's " + posted + ", within its limit");
            shown.put(account, read);
        }
        List<OpenAccount> waiting = new ArrayList<>();
        shown.forEach((account, read) -> {
            boolean mayWait = holdsMayBeInDoubt && read.available() < read.balance() + account.creditLimit();
            if (!spendAll(account, read, "last ", mayWait)) waiting.add(account);
        });
        callers.recorder.exchanges().stream().map(Exchange::operation).filter(Operation.SetTerms.class::isInstance)
                .map(set -> ((Operation.SetTerms) set).account()).distinct().toList().forEach(this::spendPayable);
        if (waiting.isEmpty()) return;
        feed.stream().flatMap(List::stream).filter(row -> row.type().equals("hold"))
                .forEach(hold -> callers.send(new Operation.VoidHold("last void of " + hold.id(), hold.id())));
        callers.awaitAnswers();
        waiting.forEach(account -> spendAll(account, read(account), "freed ", false));
    }

    /** A merchant that has lost its unblocking can spend nothing. */
    private void spendPayable(String merchant) {
        Reply read = callers.await(new Operation.ReadPayable(merchant));
        long payable = read.as(Views.Payable.class).payable();
        Reply more = callers.await(
                new Operation.Transfer("more of " + merchant, merchant, "funding:EUR", payable + 1, "EUR"));
        if (more.code().equals("account_blocked")) return;
        require(more.status() == 402, read + " can spend no more than is payable");
        require(payable == 0 || callers
                .await(new Operation.Transfer("all of " + merchant, merchant, "funding:EUR", payable, "EUR"))
                .succeeded(),
                read + " can spend all that is payable");
    }

    /** Returns false if a larger debit waits, as one may that needs the funds of a hold in doubt, until that is voided. */
    private boolean spendAll(OpenAccount account, Views.Account read, String keyPrefix, boolean mayWait) {
        long available = Math.max(0, read.available());
        var answer = new CompletableFuture<Reply>();
        insist(Traffic.payOut(keyPrefix, account, available + 1), mayWait, answer);
        callers.awaitAnswers();
        require(answer.join().unknown() || answer.join().status() == 402, read + " can spend no more than it shows");
        require(available == 0 || callers.await(Traffic.payOut(keyPrefix, account, available)).status() == 201,
                read + " can spend all that it shows");
        long left = read(account).balance();
        require(left == read.balance() - available, read + " has paid only what it showed, and has " + left);
        return !answer.join().unknown();
    }

    private Views.Account read(OpenAccount account) {
        return callers.await(new Operation.ReadAccount(account.id(), null)).as(Views.Account.class);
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

    static void require(boolean holds, String claim) {
        if (!holds) throw new AssertionError("After a loss, it is false that " + claim);
    }
}
