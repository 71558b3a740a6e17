package org.payledger.tools.money;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that a payment and a capture have beside their money. Each is null unless it is given. */
final class PaymentFlags {
    @Option(names = "--keep-fee", description = "Refunds and disputes return no fee, so the merchant bears all of them.")
    @Nullable
    Boolean keepFee;

    @Option(names = "--confirmed", description = "A wallet payment succeeds at once, and waits for no notification.")
    @Nullable
    Boolean confirmed;
}
