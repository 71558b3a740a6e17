package org.payledger.server.stripe;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.payledger.server.stripe.RefundNotes.Total;

/** What a charge's {@code charge.refunded} events show of refunds that no event has described. A full file cannot tell. */
record MissingRefunds(ChargeFile file, Adjustments known) {
    /** Whether it is worth asking. Stripe's times are whole seconds, so a total in the second of a failure may have followed it. */
    boolean arePossible() {
        return showInLargestTotal() || showInCount() || totalsAboveTheirRefunds(true).findAny().isPresent()
                || file.notes.announced().anyMatch(this::isInDoubt);
    }

    /** Whether the largest running total is more than all known refunds. */
    boolean showInLargestTotal() {
        return !file.isFull() && known.lacksRefunds(file.state.refunded(), _ -> true);
    }

    /** The least that they come to, by the largest running total. */
    long leastAmount() {
        return showInLargestTotal() ? known.leastBeyond(file.state.refunded()) : 0;
    }

    /**
     * A total that only a failed or a later refund could explain, or else the latest of more events than there are refunds. Stripe does not
     * say whether its totals leave failed refunds out, so one is believed to hold them if the refund that it announced is known.
     */
    Optional<Total> unexplainedTotal() {
        return totalsAboveTheirRefunds(false).filter(total -> file.all().stream().noneMatch(total::announces))
                .findFirst().or(() -> file.notes.announced().findFirst().filter(_ -> showInCount()));
    }

    private boolean showInCount() {
        return !file.isFull() && known.areFewerThan(file.notes.leastRefunds());
    }

    /** Whether it adds up only with a refund that may have come after it. Only their API request ties a total to its own refund. */
    private boolean isInDoubt(Total total) {
        Predicate<Adjustment> isEarlier = refund -> refund.origin().created() < total.time()
                || file.inList.contains(refund.id());
        return !file.isFull() && known.lacksRefunds(total.amount(),
                file.notes.standingAt(total, true).and(isEarlier.or(total::isCausedBy)));
    }

    private Stream<Total> totalsAboveTheirRefunds(boolean sameSecond) {
        if (file.isFull()) return Stream.empty();
        return file.notes.announced()
                .filter(total -> known.lacksRefunds(total.amount(), file.notes.standingAt(total, sameSecond)));
    }
}
