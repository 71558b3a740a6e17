package org.payledger.tools.lookup;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Pages;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger payments}. */
@Command(name = "payments", description = "List the payments of a merchant or of a customer.")
public final class PaymentsCommand implements Runnable {
    @Option(names = "--merchant", paramLabel = "ACCOUNT")
    private @Nullable String merchant;

    @Option(names = "--customer", paramLabel = "ACCOUNT")
    private @Nullable String customer;

    @Mixin
    private Window window;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        List<Payment> payments = window.take(list(), output);
        output.table(List.of("created", "id", "status", "customer", "merchant", "amount", "refunded"),
                payments.stream().map(payment -> List.of(payment.created(), payment.id(),
                        payment.status().name().toLowerCase(Locale.ROOT), payment.customer(), payment.merchant(),
                        Money.format(payment.amount(), payment.currency()),
                        Money.format(payment.amountRefunded(), payment.currency()))).toList(),
                payments);
    }

    private Pages<Payment> list() {
        if (merchant != null && customer == null) return cluster.client().paymentsTo(merchant, window.from, window.to);
        if (customer != null && merchant == null) return cluster.client().paymentsBy(customer, window.from, window.to);
        throw new CommandFailure("give either --merchant or --customer", CommandLine.ExitCode.USAGE);
    }
}
