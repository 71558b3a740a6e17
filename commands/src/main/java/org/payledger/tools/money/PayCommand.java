package org.payledger.tools.money;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Split;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger pay}. */
@Command(name = "pay", description = "Make a payment from a customer or a card to merchants.")
public final class PayCommand extends KeyedCommand {
    @Mixin
    private Movement money;

    @Mixin
    private Shares shares;

    @Mixin
    private PaymentFlags flags;

    @Option(names = "--processor", paramLabel = "NAME", description = "Take it by card. The money is pending until this processor confirms it.")
    private @Nullable String processor;

    @Mixin
    private Metadata metadata;

    @Override
    void move() {
        List<Split> splits = shares.splits(() -> money.to, money.amount);
        var payment = new NewPayment(money.customer(processor), splits == null ? money.to : null, money.amount,
                shares.feeWithoutSplits(), money.currency, metadata.fields(), processor, splits, metadata.reference,
                flags.keepFee, flags.confirmed);
        views().payment(send((client, key) -> client.pay(key, payment)));
    }
}
