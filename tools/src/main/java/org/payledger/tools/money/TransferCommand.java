package org.payledger.tools.money;

import org.payledger.client.model.NewTransfer;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.lookup.Views;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code payledger transfer}. */
@Command(name = "transfer", description = "Move money. A top-up is from funding:USD, and a payout is to it.")
public final class TransferCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "FROM")
    private String from;

    @Parameters(index = "1", paramLabel = "TO")
    private String to;

    @Parameters(index = "2", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = Money.HELP)
    private long amount;

    @Parameters(index = "3", paramLabel = "CURRENCY", converter = Money.Code.class)
    private String currency;

    @Mixin
    private Metadata metadata;

    @Mixin
    private Keyed keyed;

    @Mixin
    private Output output;

    @Override
    public void run() {
        var transfer = new NewTransfer(from, to, amount, currency, metadata.fields());
        new Views(output).transfer(keyed.send(output, (client, key) -> client.transfer(key, transfer)));
    }
}
