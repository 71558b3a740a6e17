package org.payledger.tools.reconcile;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.Money;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Place;

/**
 * A part on which the two sides disagree, may disagree, or agree only with an excuse.
 *
 * @param payment the payment's id, or whatever the report has in its place
 * @param report the part's net in the report
 * @param ledger the net that the ledger implies
 * @param places where the report mentions the part
 * @param reason empty if the two amounts say it all
 */
record Difference(Finding finding, String payment, Part part, String subject, @Nullable Amount report,
        @Nullable Amount ledger, List<Place> places, String reason) {
    static final Comparator<Difference> ORDER = Comparator.comparing(Difference::finding)
            .thenComparing(Difference::payment).thenComparing(Difference::part).thenComparing(Difference::subject);

    enum Finding {
        MISSING_IN_LEDGER, MISSING_IN_REPORT, DIFFERS,
        /** The report is right in one history that the facts allow, and wrong in another. */
        UNDECIDED,
        /** It is undecided until it has been checked against a neighbouring report. */
        EXCUSED;

        boolean isMismatch() {
            return this != UNDECIDED && this != EXCUSED;
        }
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
        return of(row, "the ledger has no such payment");
    }

    /** A row that the ledger has nothing for. */
    static Difference of(Clue.Row row, String reason) {
        return of(Finding.MISSING_IN_LEDGER, row, reason);
    }

    /** A row whose payment's money is in another processor's account. */
    static Difference ofOtherProcessor(Clue.Row row, String account) {
        return of(Finding.DIFFERS, row, "the ledger has its money under " + account);
    }

    /** A row whose key has made each of these payments. */
    static Difference ofOneAmong(List<String> payments, Clue.Row row) {
        return of(Finding.UNDECIDED, row.of(payments.getFirst()), "its key also made "
                + String.join(" and ", payments.subList(1, payments.size()))
                + ", so give the row its payment's id, or reconcile their periods apart");
    }

    private static Difference of(Finding finding, Clue.Row row, String reason) {
        return new Difference(finding, row.payment(), row.category().part, row.subject(),
                new Amount(row.amount(), row.currency()), null, List.of(row.place()), reason);
    }

    static String words(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
