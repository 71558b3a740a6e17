package org.payledger.tools.lookup;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Account;
import org.payledger.client.model.Payment;
import org.payledger.client.model.SubAccount;
import org.payledger.client.model.Transaction;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Times;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger show}. */
@Command(name = "show", description = "Look up an account, payment, transfer, hold or transaction.")
public final class ShowCommand implements Runnable {
    private static final Pattern LEDGER_ID = Pattern.compile("(pay|trf|hold|txn)_[0-9a-f]{32,48}");
    private static final Map<String, String> KINDS = Map.of("pay", "payment", "trf", "transfer", "txn", "transaction");

    @Parameters(arity = "0..1", paramLabel = "ID")
    private @Nullable String id;

    @Option(names = "--key", paramLabel = "KEY", description = "Find what an idempotency key has made instead.")
    private @Nullable String key;

    @Option(names = "--reference", paramLabel = "TEXT", description = "List the transactions of any kind that have this reference.")
    private @Nullable String reference;

    @Option(names = "--timeline", description = "For a payment: list its transactions.")
    private boolean timeline;

    @Option(names = "--sub-accounts", description = "For an account: list its part on each shard.")
    private boolean subAccounts;

    @Option(names = "--as-of", paramLabel = "TIME", converter = Times.UpTo.class, description = "For an account: show it as it was. "
            + Times.UpTo.HELP)
    private @Nullable Instant asOf;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        if (reference != null) {
            showReferring(reference);
            return;
        }
        String name = id == null ? key : key == null ? id : null;
        if (name == null) throw new CommandFailure("give either an id or --key", CommandLine.ExitCode.USAGE);
        Matcher shape = LEDGER_ID.matcher(name);
        boolean ofAccount = subAccounts || asOf != null;
        String kind = key != null ? "pay" : shape.matches() && !ofAccount ? shape.group(1) : "account";
        if ((timeline && !kind.equals("pay")) || (ofAccount && !kind.equals("account"))
                || (subAccounts && asOf != null)) {
            throw new CommandFailure("--timeline is for a payment; either --sub-accounts or --as-of is for an account",
                    CommandLine.ExitCode.USAGE);
        }
        LedgerClient client = cluster.client();
        Views views = new Views(output);
        Optional<Runnable> shown = key != null ? byKey(client, views, name) : byId(client, views, kind, name);
        // An account's name may look like an id.
        if (shown.isEmpty() && key == null && !timeline) {
            shown = (asOf == null ? client.account(name) : client.account(name, asOf))
                    .map(account -> () -> showAccount(client, views, account));
        }
        found(shown, key != null && !timeline ? "request" : KINDS.getOrDefault(kind, kind), name).run();
    }

    private Optional<Runnable> byId(LedgerClient client, Views views, String kind, String name) {
        return switch (kind) {
            case "pay" -> client.payment(name).map(payment -> () -> showPayment(client, views, payment));
            case "trf" -> client.findTransfer(name).map(transfer -> () -> views.transfer(transfer));
            case "hold" -> client.hold(name).map(hold -> () -> views.hold(hold));
            case "txn" -> client.transaction(name).map(transaction -> () -> views.transaction(transaction));
            default -> Optional.empty();
        };
    }

    private Optional<Runnable> byKey(LedgerClient client, Views views, String name) {
        Optional<Runnable> payment = client.paymentByKey(name).map(found -> () -> showPayment(client, views, found));
        if (payment.isPresent() || timeline) return payment;
        return client.firstAnswer(name).flatMap(answer -> {
            // An update names its account, and a refund its transaction.
            String made = answer.body().path(answer.body().has("transaction") ? "transaction" : "id").asString("");
            return answer.body().has("kind")
                    ? client.account(made).map(account -> () -> views.account(account))
                    : byId(client, views, made.split("_", 2)[0], made);
        });
    }

    private void showReferring(String text) {
        if (id != null || key != null || timeline || subAccounts || asOf != null) {
            throw new CommandFailure("give --reference alone", CommandLine.ExitCode.USAGE);
        }
        List<Transaction> found = cluster.client().transactionsWithReference(text).stream().toList();
        if (found.isEmpty()) throw new CommandFailure("found no transaction for " + text);
        output.table(List.of("time", "type", "id"),
                found.stream().map(one -> List.of(one.time(), one.type(), one.id())).toList(), found);
    }

    private void showPayment(LedgerClient client, Views views, Payment payment) {
        if (timeline) {
            views.timeline(client.timeline(payment.id()));
        } else {
            views.payment(payment);
        }
    }

    private void showAccount(LedgerClient client, Views views, Account account) {
        if (!subAccounts) {
            views.account(account);
            return;
        }
        List<SubAccount> parts = client.subAccounts(account.id()).stream()
                .sorted(Comparator.comparingInt(SubAccount::shard)).toList();
        output.table(List.of("shard", "balance", "rights"), parts.stream().map(part -> List.of(part.shard(),
                Money.format(part.balance(), account.currency()), Money.format(part.rights(), account.currency())))
                .toList(), parts);
    }

    static <T> T found(Optional<T> result, String kind, String name) {
        return result.orElseThrow(() -> new CommandFailure("found no " + kind + " for " + name));
    }
}
