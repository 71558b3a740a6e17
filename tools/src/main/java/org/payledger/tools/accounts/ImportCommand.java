package org.payledger.tools.accounts;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Account;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.Problem;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger account import}. */
@Command(name = "import", description = {"Create the accounts in a CSV file. Running it again finishes what is left.",
        "Columns: id, kind, currency, and optionally opening_balance and credit_limit."})
final class ImportCommand implements Callable<Integer> {
    private static final int IN_FLIGHT = 20_000;
    private static final int REFUSALS_SHOWN = 20;

    private record Contents(long accounts, Map<String, BigInteger> openingBalances) {}

    private record Summary(long accounts, long created, long existing, long refused, long unfinished) {}

    @Parameters(paramLabel = "FILE")
    private Path file;

    @Option(names = "--major-units", description = "Amounts are like 12.50, and not in minor units like 1250.")
    private boolean majorUnits;

    @Option(names = "--dry-run", description = "Only check the file, and show its totals.")
    private boolean dryRun;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    private final AtomicLong created = new AtomicLong();
    private final AtomicLong existing = new AtomicLong();
    private final AtomicLong refused = new AtomicLong();
    private final AtomicReference<@Nullable CommandFailure> stop = new AtomicReference<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new CommandFailure(file + " is not a regular file; it is read twice, to check it before sending");
        }
        Contents contents = check();
        if (dryRun) {
            output.print(contents, () -> {
                var fields = new LinkedHashMap<String, Object>(Map.of("accounts", contents.accounts()));
                contents.openingBalances()
                        .forEach((code, sum) -> fields.put("opening " + code, Money.format(sum, code)));
                output.fields(fields);
            });
            return 0;
        }
        send(cluster.client(), contents.accounts());
        output.fields(new Summary(contents.accounts(), created.get(), existing.get(), refused.get(),
                contents.accounts() - created.get() - existing.get() - refused.get()));
        CommandFailure failure = stop.get();
        if (failure != null) throw failure;
        return refused.get() == 0 ? 0 : 1;
    }

    /** Reads the whole file first, since an account that was created wrongly cannot be changed. */
    private Contents check() throws IOException {
        var totals = new TreeMap<String, BigInteger>();
        try (var accounts = new AccountFile(file, majorUnits);
                var progress = new Progress(output.err(), "rows checked")) {
            accounts.refuseMisnamedColumns();
            for (NewAccount account = accounts.next(); account != null; account = accounts.next()) {
                totals.merge(account.currency(), BigInteger.valueOf(account.openingBalance()), BigInteger::add);
                progress.add(1);
            }
            return new Contents(progress.count(), totals);
        }
    }

    private void send(LedgerClient client, long total) throws IOException, InterruptedException {
        var room = new Semaphore(IN_FLIGHT);
        try (var accounts = new AccountFile(file, majorUnits);
                var progress = new Progress(output.err(), String.format(Locale.ROOT, "of %,d accounts", total))) {
            for (NewAccount account = accounts.next(); account != null
                    && stop.get() == null; account = accounts.next()) {
                long line = accounts.line();
                room.acquire();
                client.createAccount(account).thenAccept(outcome -> count(outcome, line, progress))
                        .whenComplete((_, _) -> room.release());
            }
            room.acquire(IN_FLIGHT);
        }
    }

    private void count(Outcome<Account> outcome, long line, Progress progress) {
        switch (outcome) {
            case Outcome.Applied<Account> applied -> {
                (applied.replayed() ? existing : created).incrementAndGet();
                progress.add(1);
            }
            case Outcome.Refused<Account>(Problem problem) when problem.status() == 401 || problem.status() == 403 ->
                stop.set(new CommandFailure(problem.toString()));
            case Outcome.Refused<Account>(Problem problem) -> {
                if (refused.incrementAndGet() <= REFUSALS_SHOWN) {
                    output.err().println(file + ", line " + line + ": " + problem);
                }
                progress.add(1);
            }
            case Outcome.Unknown<Account>(Problem problem) -> stop.set(new CommandFailure(
                    "stopped (" + problem + "). Run the same command again to finish", CommandFailure.UNKNOWN));
        }
    }
}
