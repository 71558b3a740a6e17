package org.payledger.tools.lookup;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Pages;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code payledger payments}. */
@Command(name = "payments", description = "List the payments of a merchant or a customer, or those with a reference or a charge.")
public final class PaymentsCommand extends ListCommand {
    @Option(names = "--merchant", paramLabel = "ACCOUNT")
    private @Nullable String merchant;

    @Option(names = "--customer", paramLabel = "ACCOUNT")
    private @Nullable String customer;

    @Option(names = "--reference", paramLabel = "TEXT")
    private @Nullable String reference;

    @Option(names = "--charge", paramLabel = "ID")
    private @Nullable String charge;

    @Override
    public void run() {
        output.list(List.of("created", "id", "status", "customer", "merchant", "amount", "refunded"),
                take(list(), Payment::created).rows(), payment -> List.of(payment.created(), payment.id(),
                        payment.status().name().toLowerCase(Locale.ROOT),
                        Objects.requireNonNullElse(payment.customer(), ""),
                        Objects.requireNonNullElse(payment.merchant(), "(splits)"),
                        Money.format(payment.amount(), payment.currency()),
                        Money.format(payment.amountRefunded(), payment.currency())));
    }

    private Pages<Payment> list() {
        if (Stream.of(merchant, customer, reference, charge).filter(Objects::nonNull).count() != 1) {
            throw new CommandFailure("give either --merchant or --customer, or else --reference or --charge",
                    CommandLine.ExitCode.USAGE);
        }
        if (merchant != null) return cluster.client().paymentsTo(merchant, from, to, order());
        if (customer != null) return cluster.client().paymentsBy(customer, from, to, order());
        if (from != null || to != null || newestFirst) {
            throw new CommandFailure("--from, --to and --newest-first need --merchant or --customer",
                    CommandLine.ExitCode.USAGE);
        }
        return reference != null
                ? cluster.client().paymentsWithReference(reference)
                : cluster.client().paymentsWithCharge(Objects.requireNonNull(charge));
    }
}
