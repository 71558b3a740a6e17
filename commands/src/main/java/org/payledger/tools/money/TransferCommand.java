package org.payledger.tools.money;

import org.jspecify.annotations.Nullable;
import org.payledger.client.model.NewTransfer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger transfer}. */
@Command(name = "transfer", description = "Move money. A top-up is from funding:USD, and a payout is to it.")
public final class TransferCommand extends KeyedCommand {
    @Mixin
    private Movement money;

    @Option(names = "--allow-owed", description = "Never refuse it for lack of funds. What is lacking becomes a debt. Only to a fees: or processor: account.")
    private @Nullable Boolean allowOwed;

    @Option(names = "--up-to", description = "Move the lesser of the amount and what is payable.")
    private @Nullable Boolean upTo;

    @Option(names = "--exactly", paramLabel = "AMOUNT", description = "To send an --up-to transfer again after a restore or a forced quorum: the amount that it first moved.")
    private @Nullable Long exactly;

    @Mixin
    private Metadata metadata;

    @Override
    void move() {
        var transfer = new NewTransfer(money.from, money.to, money.amount, money.currency, metadata.fields(), allowOwed,
                upTo, metadata.reference, exactly);
        views().transfer(send((client, key) -> client.transfer(key, transfer)));
    }
}
