package org.payledger.tools.money;

import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.Money;
import picocli.CommandLine.Parameters;

/** The arguments that say who pays whom, and how much. */
final class Movement {
    @Parameters(index = "0", paramLabel = "FROM", description = "The account that pays. A card's customer is only named, and may be - for none.")
    String from;

    @Parameters(index = "1", paramLabel = "TO", description = "The account that is paid.")
    String to;

    @Parameters(index = "2", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = Money.HELP)
    long amount;

    @Parameters(index = "3", paramLabel = "CURRENCY", converter = Money.Code.class)
    String currency;

    /** Null if a card names no customer. */
    @Nullable
    String customer(@Nullable String processor) {
        return processor != null && from.equals("-") ? null : from;
    }
}
