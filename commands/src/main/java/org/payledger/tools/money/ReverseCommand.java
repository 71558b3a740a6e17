package org.payledger.tools.money;

import org.jspecify.annotations.Nullable;
import org.payledger.client.model.NewReversal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger reverse}. */
@Command(name = "reverse", description = "Correct a transfer or a multi-leg transaction by posting its opposite.")
public final class ReverseCommand extends KeyedCommand {
    @Parameters(paramLabel = "ID", description = "The id of the transfer or transaction.")
    private String transaction;

    @Option(names = "--allow-owed", description = "Never refuse it for lack of funds. What is lacking becomes a debt.")
    private @Nullable Boolean allowOwed;

    @Mixin
    private Metadata metadata;

    @Override
    void move() {
        var reversal = new NewReversal(transaction, metadata.fields(), allowOwed, metadata.reference);
        views().transaction(send((client, key) -> client.reverse(key, reversal)));
    }
}
