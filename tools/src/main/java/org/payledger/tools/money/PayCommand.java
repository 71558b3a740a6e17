package org.payledger.tools.money;

import org.payledger.client.model.NewPayment;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.lookup.Views;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger pay}. */
@Command(name = "pay", description = "Make a payment from a customer to a merchant.")
public final class PayCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "CUSTOMER")
    private String customer;

    @Parameters(index = "1", paramLabel = "MERCHANT")
    private String merchant;

    @Parameters(index = "2", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = Money.HELP)
    private long amount;

    @Parameters(index = "3", paramLabel = "CURRENCY", converter = Money.Code.class)
    private String currency;

    @Option(names = "--fee", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = "The part of the amount that goes to the fee account. Default: 0")
    private long fee;

    @Mixin
    private Metadata metadata;

    @Mixin
    private Keyed keyed;

    @Mixin
    private Output output;

    @Override
    public void run() {
        var payment = new NewPayment(customer, merchant, amount, fee, currency, metadata.fields());
        new Views(output).payment(keyed.send(output, (client, key) -> client.pay(key, payment)));
    }
}
