package org.payledger.tools.money;

import org.jspecify.annotations.Nullable;
import org.payledger.client.model.NewRefund;
import org.payledger.tools.cli.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger refund}. */
@Command(name = "refund", description = "Return some or all of a payment to its payer.")
public final class RefundCommand extends KeyedCommand {
    @Parameters(index = "0", paramLabel = "PAYMENT", description = "The payment's id.")
    private String payment;

    @Parameters(index = "1", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = Money.HELP)
    private long amount;

    @Option(names = "--refund", paramLabel = "ID", description = "The processor's id for this refund. Without it, a later notice of the same amount is taken to be this refund's, and the refund is refused if such a notice has come already.")
    private @Nullable String refund;

    @Option(names = "--merchant", paramLabel = "ACCOUNT", description = "Refund this merchant's split alone. It needs --refund.")
    private @Nullable String merchant;

    @Option(names = "--allow-owed", description = "Never refuse it for lack of funds. What is lacking becomes a debt.")
    private @Nullable Boolean allowOwed;

    @Mixin
    private Metadata metadata;

    @Override
    void move() {
        var request = new NewRefund(payment, amount, refund, metadata.fields(), merchant, allowOwed,
                metadata.reference);
        views().refund(send((client, key) -> client.refund(key, request)));
    }
}
