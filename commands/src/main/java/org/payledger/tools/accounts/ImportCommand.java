package org.payledger.tools.accounts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.Problem;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.csv.Conventions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger account import}. */
@Command(name = "import", description = {"Create the accounts in a CSV file. Running it again finishes what is left.",
        "Columns: id, kind, currency, and optionally opening_balance, credit_limit and allow_negative."})
final class ImportCommand implements Callable<Integer> {
    private static final int IN_FLIGHT_FOR_NODE = 8_000;
    /** Fewer than a client takes. */
    private static final int MOST_IN_FLIGHT = 96_000;

    private record Row(NewAccount account, long line) {}

    private record Summary(long accounts, long created, long existing, long refused, long unfinished) {}

    @Parameters(paramLabel = "FILE")
    private Path file;

    @Option(names = "--major-units", description = "Amounts are like 12.50, and not in minor units like 1250.")
    private boolean majorUnits;

    @Option(names = "--ignore-column", paramLabel = "NAME", description = "Pass over this column. Repeat it for each other one.")
    private List<String> ignoredColumns = new ArrayList<>();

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
        var source = new AccountFile.Source(file, majorUnits, ignoredColumns);
        var check = new FileCheck(source, output.err());
        FileCheck.Contents contents = check.run();
        if (dryRun) {
            output.print(contents, () -> {
                var fields = new LinkedHashMap<String, Object>(Map.of("accounts", contents.accounts()));
                contents.openingBalances()
                        .forEach((code, sum) -> fields.put("opening " + code, Money.format(sum, code)));
                output.fields(fields);
            });
            return 0;
        }
        send(cluster.client(), source, check, contents.accounts());
        output.fields(new Summary(contents.accounts(), created.get(), existing.get(), refused.get(),
                contents.accounts() - created.get() - existing.get() - refused.get()));
        CommandFailure failure = stop.get();
        if (failure != null) throw failure;
        return refused.get() == 0 ? 0 : 1;
    }

    private void send(LedgerClient client, AccountFile.Source source, FileCheck check, long total)
            throws IOException, InterruptedException {
        Instant start = client.snapshot().asOf();
        int inFlight = Math.clamp((long) IN_FLIGHT_FOR_NODE * cluster.urls().size(), 3 * IN_FLIGHT_FOR_NODE,
                MOST_IN_FLIGHT);
        var room = new Semaphore(inFlight);
        try (var progress = new Progress(output.err(), String.format(Locale.ROOT, "of %,d accounts", total));
                ExecutorService senders = Executors.newWorkStealingPool()) {
            // Making a call takes longer than reading its row, so this thread only reads.
            reread(source, check, rows -> {
                room.acquireUninterruptibly(rows.size());
                senders.execute(() -> rows.forEach(row -> open(client, row.account(), start)
                        .thenAccept(outcome -> count(outcome, row.line(), progress)).whenComplete((_, failure) -> {
                            if (failure != null) stop.compareAndSet(null, stopped(failure.getMessage()));
                            room.release();
                        })));
            });
            room.acquire(inFlight);
        }
    }

    /** Hands on one batch after another, for as long as they are the ones that were checked. */
    private void reread(AccountFile.Source source, FileCheck check, Consumer<List<Row>> sender) throws IOException {
        var read = new Checksums();
        try (var accounts = new AccountFile(source, new Conventions())) {
            for (boolean more = true; more && stop.get() == null;) {
                List<Row> rows = new ArrayList<>();
                while (rows.size() < Checksums.BATCH_ROWS && (more = accounts.next())) {
                    rows.add(new Row(accounts.account(), accounts.line()));
                    read.add(rows.getLast().account());
                }
                if (more ? read.isStartOf(check.checked()) : read.isAllOf(check.checked())) {
                    sender.accept(rows);
                } else {
                    stop.set(check.changed());
                }
            }
        } catch (CommandFailure e) {
            stop.set(stopped("the file passed its check, but has changed or cannot be read: " + e.getMessage()));
        }
    }

    /** A resend, by the client or by a node, may replay this import's own first attempt. The ledger as of the start tells. */
    private static CompletableFuture<Outcome<String>> open(LedgerClient client, NewAccount account, Instant start) {
        return client.createAccountForId(account, () -> {})
                .thenCompose(
                        outcome -> outcome instanceof Outcome.Applied<String>(String id, boolean replayed) && replayed
                                ? client.accountAsync(id, start)
                                        .thenApply(before -> new Outcome.Applied<>(id, before.isPresent()))
                                : CompletableFuture.completedFuture(outcome));
    }

    private void count(Outcome<String> outcome, long line, Progress progress) {
        switch (outcome) {
            case Outcome.Applied<String> applied -> {
                (applied.replayed() ? existing : created).incrementAndGet();
                progress.add(1);
            }
            case Outcome.Refused<String>(Problem problem) -> refuse(problem, line, progress);
            case Outcome.Unknown<String>(Problem problem) when problem.status() == 400 ->
                refuse(problem, line, progress);
            case Outcome.Unknown<String>(Problem problem) ->
                stop.set(problem.isRejection() ? new CommandFailure(problem.toString()) : stopped(problem));
        }
    }

    private void refuse(Problem problem, long line, Progress progress) {
        refused.incrementAndGet();
        output.err().println(Output.text(file + ", line " + line + ": " + problem));
        progress.add(1);
    }

    private static CommandFailure stopped(@Nullable Object cause) {
        return new CommandFailure("stopped (" + cause + "). Run the same command again to finish",
                CommandFailure.UNKNOWN);
    }
}
