package org.payledger.tools.reconcile;

import java.util.ArrayList;
import java.util.List;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.News;

/** What is known of one of the processor's attempts to collect. Facts that name no charge all count as one. */
final class Attempt {
    final String id;
    /** The most that it was said to be made for, or 0. */
    long claimed;
    long captured;
    boolean collected;
    /** Whether the processor has said that money came in. A refund that fails may have been only an authorisation's release. */
    boolean booked;
    boolean failed;
    /** Whether more than its failure gave its amount. Before release 0.6.0, a failure could bear its intent's. */
    boolean hasFirmAmount;

    private final List<Long> amounts = new ArrayList<>(1);

    Attempt(String id) {
        this.id = id;
    }

    void learn(Learned fact) {
        boolean failure = fact.news() == News.PAYMENT_FAILED;
        if (fact.claimed() != 0) amounts.add(fact.claimed());
        hasFirmAmount |= !failure && fact.claimed() != 0;
        claimed = Math.max(claimed, fact.claimed());
        captured = Math.max(captured, fact.captured());
        failed |= failure;
        boolean collects = !failure && fact.news() != News.PAYMENT_PROCESSING;
        collected |= collects;
        // A success that comes after the failure shows only as that failure again, with a total.
        booked |= fact.captured() != 0 || (collects && fact.news() != News.REFUND_FAILED);
    }

    boolean hasEnded() {
        return collected || failed;
    }

    boolean wasSaidToBeFor(long amount) {
        return amount == captured || amounts.contains(amount);
    }
}
