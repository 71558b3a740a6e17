package org.payledger.tools.money;

import org.payledger.client.model.NewReversal;
import org.payledger.tools.cli.Output;
import org.payledger.tools.lookup.Views;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code payledger reverse}. */
@Command(name = "reverse", description = "Correct a transfer or a multi-leg transaction by posting its opposite.")
public final class ReverseCommand implements Runnable {
    @Parameters(paramLabel = "ID", description = "The id of the transfer or transaction.")
    private String transaction;

    @Mixin
    private Metadata metadata;

    @Mixin
    private Keyed keyed;

    @Mixin
    private Output output;

    @Override
    public void run() {
        var reversal = new NewReversal(transaction, metadata.fields());
        new Views(output).transaction(keyed.send(output, (client, key) -> client.reverse(key, reversal)));
    }
}
