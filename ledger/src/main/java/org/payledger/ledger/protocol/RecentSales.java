package org.payledger.ledger.protocol;

import java.math.BigInteger;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.PayoutTerms;

/**
 * The sales in a {@link SalesWindow}, of one part or of several. Sums are kept apart so that the reserve is rounded once.
 *
 * @param delayed those that are withheld whole
 * @param reservable those of which a share is withheld
 */
public record RecentSales(Exact delayed, Exact reservable) {
    public static final RecentSales NONE = new RecentSales(Exact.ZERO, Exact.ZERO);

    private static final BigInteger WHOLE = BigInteger.valueOf(PayoutTerms.WHOLE_BPS);

    public RecentSales plus(RecentSales other) {
        return new RecentSales(delayed.add(other.delayed), reservable.add(other.reservable));
    }

    /** It is rounded up. */
    public Exact reserved(PayoutTerms terms) {
        return Exact.valueOf(reservable.toBigInteger().multiply(BigInteger.valueOf(terms.reserveBps())).add(WHOLE)
                .subtract(BigInteger.ONE).divide(WHOLE));
    }

    public Exact withheld(PayoutTerms terms) {
        return delayed.add(reserved(terms));
    }
}
