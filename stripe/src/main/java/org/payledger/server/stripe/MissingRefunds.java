package org.payledger.server.stripe;

import java.util.Optional;
import java.util.stream.Stream;
import org.payledger.server.stripe.RefundNotes.Total;

/** What a charge's {@code charge.refunded} events show of refunds that no event has described. A full file cannot tell. */
record MissingRefunds(ChargeFile file, Adjustments known) {
    /** Whether it is worth asking. Stripe's times are whole seconds, so a total in the second of a failure may have followed it. */
    boolean arePossible() {
        return showInLargestTotal() || showInCount() || totalsThatNeedFailedRefunds(true).findAny().isPresent();
    }

    /** Whether the largest running total is more than all known refunds. */
    boolean showInLargestTotal() {
        return !file.isFull() && known.lacksRefunds(file.state.refunded(), _ -> true);
    }

    /**
     * A total that only a failed refund could explain, or else the latest of more events than there are refunds. Stripe does not
     * say whether its totals leave failed refunds out, so one is believed to hold them if the refund that it announced is known.
     */
    Optional<Total> unexplainedTotal() {
        return totalsThatNeedFailedRefunds(false).filter(total -> file.all().stream().noneMatch(total::announces))
                .findFirst().or(() -> file.notes.announced().findFirst().filter(_ -> showInCount()));
    }

    private boolean showInCount() {
        return !file.isFull() && known.areFewerThan(file.notes.leastRefunds());
    }

    private Stream<Total> totalsThatNeedFailedRefunds(boolean sameSecond) {
        if (file.isFull()) return Stream.empty();
        return file.notes.totalsAfterAFailure()
                .filter(total -> known.lacksRefunds(total.amount(), file.notes.standingAt(total, sameSecond)));
    }
}
