package org.payledger.tools.lookup;

import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Statement;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Table;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger statement}. */
@Command(name = "statement", description = "List an account's entries with a running balance.")
public final class StatementCommand extends ListCommand {
    enum Format {
        TABLE, CSV
    }

    @Parameters(paramLabel = "ACCOUNT")
    private String account;

    @Option(names = "--format", paramLabel = "FORMAT", description = "table, or csv with amounts in minor units. Default: table")
    private Format format = Format.TABLE;

    @Override
    public void run() {
        if (format == Format.CSV && output.json())
            throw new CommandFailure("give either --format csv or --json", CommandLine.ExitCode.USAGE);
        LedgerClient client = cluster.client();
        String currency = ShowCommand.found(client.account(account), "account", account).currency();
        Statement whole = client.statement(account, from, to, order());
        // The other formats show where they end.
        if (format == Format.CSV && to != null && whole.asOf().isBefore(to.truncatedTo(ChronoUnit.MICROS)))
            output.err().println("--to is in the future, so this statement ends at " + Json.time(whole.asOf()));
        Rows<Statement.Line> taken = take(whole.entries(), Statement.Line::time);
        Statement statement = limited(whole, taken);
        Instant start = newestFirst && taken.cut() != null ? taken.cut() : from;
        output.print(statement,
                format == Format.CSV
                        ? () -> printCsv(statement, currency)
                        : () -> printTable(statement, start, currency));
    }

    private void printTable(Statement statement, @Nullable Instant start, String currency) {
        List<?> opening = List.of(start == null ? "" : start, "(start)", "", "",
                Money.format(statement.openingBalance(), currency));
        List<?> closing = List.of(statement.asOf(), "(end)", "", "",
                Money.format(statement.closingBalance(), currency));
        Table table = output.table(List.of("time", "type", "transaction", "amount", "balance"));
        table.add(newestFirst ? closing : opening);
        forEachLine(statement, (line, balance) -> table.add(List.of(line.time(), line.type(), line.transaction(),
                Money.format(line.amount(), currency), Money.format(balance, currency))));
        table.add(newestFirst ? opening : closing);
        table.flush();
        BigInteger owed = statement.owed();
        if (owed != null && owed.signum() > 0) output.out().println("owed at the end: " + Money.format(owed, currency));
    }

    private void printCsv(Statement statement, String currency) {
        try (var csv = new StatementCsv(output.out(), currency)) {
            if (newestFirst) csv.addDebt(statement);
            forEachLine(statement, csv::add);
            if (!newestFirst) csv.addDebt(statement);
        }
    }

    /** Gives each line with the balance after its entry, in either order. */
    private void forEachLine(Statement statement, BiConsumer<Statement.Line, BigInteger> action) {
        BigInteger balance = newestFirst ? statement.closingBalance() : statement.openingBalance();
        for (Statement.Line line : statement.entries()) {
            BigInteger amount = BigInteger.valueOf(line.amount());
            BigInteger after = newestFirst ? balance : balance.add(amount);
            action.accept(line, after);
            balance = newestFirst ? after.subtract(amount) : after;
        }
    }

    /** A statement that the limit cuts short ends where its rows do, so that it adds up and the next can start there. */
    private Statement limited(Statement whole, Rows<Statement.Line> taken) {
        if (taken.cut() == null)
            return new Statement(whole.openingBalance(), whole.closingBalance(), whole.asOf(), taken.rows(),
                    whole.owed());
        BigInteger moved = BigInteger.ZERO;
        for (Statement.Line line : taken.rows())
            moved = moved.add(BigInteger.valueOf(line.amount()));
        return newestFirst
                ? new Statement(whole.closingBalance().subtract(moved), whole.closingBalance(), whole.asOf(),
                        taken.rows(), whole.owed())
                : new Statement(whole.openingBalance(), whole.openingBalance().add(moved), taken.cut(), taken.rows(),
                        null);
    }
}
