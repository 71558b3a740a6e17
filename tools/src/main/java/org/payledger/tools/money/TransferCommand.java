package org.payledger.tools.money;

import org.payledger.client.model.NewTransfer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code payledger transfer}. */
@Command(name = "transfer", description = "Move money. A top-up is from funding:USD, and a payout is to it.")
public final class TransferCommand extends KeyedCommand {
    @Mixin
    private Movement money;

    @Mixin
    private Metadata metadata;

    @Override
    void move() {
        var transfer = new NewTransfer(money.from, money.to, money.amount, money.currency, metadata.fields());
        views().transfer(send((client, key) -> client.transfer(key, transfer)));
    }
}
