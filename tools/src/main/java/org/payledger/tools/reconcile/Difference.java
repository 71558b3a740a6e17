package org.payledger.tools.reconcile;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.Money;
import org.payledger.tools.reconcile.Clue.Part;

/**
 * A part on which the two sides disagree.
 *
 * @param payment the payment's id, or whatever the report has in its place
 * @param report the part's net in the report
 * @param ledger the net that the ledger implies
 * @param lines where the report mentions the part
 */
record Difference(Finding finding, String payment, Part part, String subject, @Nullable Amount report,
        @Nullable Amount ledger, List<Long> lines) {
    static final Comparator<Difference> ORDER = Comparator.comparing(Difference::finding)
            .thenComparing(Difference::payment).thenComparing(Difference::part).thenComparing(Difference::subject);

    enum Finding {
        MISSING_IN_LEDGER, MISSING_IN_REPORT, DIFFERS
    }

    /** In minor units; outflows are negative. */
    record Amount(long amount, String currency) {
        @Override
        public String toString() {
            return Money.format(amount, currency);
        }
    }

    /** A row that names no payment of the ledger's. */
    static Difference unknown(Clue.Row row) {
        return new Difference(Finding.MISSING_IN_LEDGER, row.payment(), row.part(), row.subject(),
                new Amount(row.amount(), row.currency()), null, List.of(row.line()));
    }

    static String words(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
