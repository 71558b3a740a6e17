package org.payledger.tools.money;

import org.payledger.client.model.NewPayment;
import org.payledger.tools.cli.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger pay}. */
@Command(name = "pay", description = "Make a payment from a customer to a merchant.")
public final class PayCommand extends KeyedCommand {
    @Mixin
    private Movement money;

    @Option(names = "--fee", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = "The part of the amount that goes to the fee account. Default: 0")
    private long fee;

    @Mixin
    private Metadata metadata;

    @Override
    void move() {
        var payment = new NewPayment(money.from, money.to, money.amount, fee, money.currency, metadata.fields());
        views().payment(send((client, key) -> client.pay(key, payment)));
    }
}
