package org.payledger.tools.lookup;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Statement;
import org.payledger.tools.cli.Money;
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
        Statement whole = client.statement(account, from, to);
        List<Statement.Line> lines = take(whole.entries());

        var rows = new ArrayList<List<Object>>();
        BigInteger balance = whole.openingBalance();
        rows.add(List.of(from == null ? "" : from, "(start)", "", "", Money.format(balance, currency)));
        for (Statement.Line line : lines) {
            balance = balance.add(BigInteger.valueOf(line.amount()));
            rows.add(List.of(line.time(), line.type(), line.transaction(), Money.format(line.amount(), currency),
                    Money.format(balance, currency)));
        }
        rows.add(List.of(whole.asOf(), "(end)", "", "", Money.format(whole.closingBalance(), currency)));
        output.table(List.of("time", "type", "transaction", "amount", "balance"), rows,
                new Statement(whole.openingBalance(), whole.closingBalance(), whole.asOf(), lines));
    }
}
