package org.payledger.tools.lookup;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Pages;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code payledger payments}. */
@Command(name = "payments", description = "List the payments of a merchant or of a customer.")
public final class PaymentsCommand extends ListCommand {
    @Option(names = "--merchant", paramLabel = "ACCOUNT")
    private @Nullable String merchant;

    @Option(names = "--customer", paramLabel = "ACCOUNT")
    private @Nullable String customer;

    @Override
    public void run() {
        output.list(List.of("created", "id", "status", "customer", "merchant", "amount", "refunded"),
                take(list(), Payment::created).rows(), payment -> List.of(payment.created(), payment.id(),
                        payment.status().name().toLowerCase(Locale.ROOT), payment.customer(), payment.merchant(),
                        Money.format(payment.amount(), payment.currency()),
                        Money.format(payment.amountRefunded(), payment.currency())));
    }

    private Pages<Payment> list() {
        if (merchant != null && customer == null) return cluster.client().paymentsTo(merchant, from, to, order());
        if (customer != null && merchant == null) return cluster.client().paymentsBy(customer, from, to, order());
        throw new CommandFailure("give either --merchant or --customer", CommandLine.ExitCode.USAGE);
    }
}
