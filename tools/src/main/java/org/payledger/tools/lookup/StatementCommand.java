package org.payledger.tools.lookup;

import java.math.BigInteger;
import java.util.List;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Statement;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code payledger statement}. */
@Command(name = "statement", description = "List an account's entries, oldest first, with a running balance.")
public final class StatementCommand extends ListCommand {
    @Parameters(paramLabel = "ACCOUNT")
    private String account;

    @Override
    public void run() {
        LedgerClient client = cluster.client();
        String currency = ShowCommand.found(client.account(account), "account", account).currency();
        Statement statement = limited(client.statement(account, from, to));
        output.print(statement, () -> {
            Table table = output.table(List.of("time", "type", "transaction", "amount", "balance"));
            BigInteger balance = statement.openingBalance();
            table.add(List.of(from == null ? "" : from, "(start)", "", "", Money.format(balance, currency)));
            for (Statement.Line line : statement.entries()) {
                balance = balance.add(BigInteger.valueOf(line.amount()));
                table.add(List.of(line.time(), line.type(), line.transaction(), Money.format(line.amount(), currency),
                        Money.format(balance, currency)));
            }
            table.add(List.of(statement.asOf(), "(end)", "", "", Money.format(statement.closingBalance(), currency)));
            table.flush();
        });
    }

    /** A statement that the limit cuts short ends where its rows do, so that it adds up and the next can start there. */
    private Statement limited(Statement whole) {
        Rows<Statement.Line> taken = take(whole.entries(), Statement.Line::time);
        if (taken.cut() == null)
            return new Statement(whole.openingBalance(), whole.closingBalance(), whole.asOf(), taken.rows());
        BigInteger closing = whole.openingBalance();
        for (Statement.Line line : taken.rows())
            closing = closing.add(BigInteger.valueOf(line.amount()));
        return new Statement(whole.openingBalance(), closing, taken.cut(), taken.rows());
    }
}
