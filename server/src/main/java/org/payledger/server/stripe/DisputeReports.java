package org.payledger.server.stripe;

import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.DisputeReport;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.server.stripe.Adjustment.Booked;

/**
 * All that events have said of one dispute. The ledger takes its money from the latest report.
 */
record DisputeReports(List<Adjustment> reports) {
    static final String PREFIX = "the dispute ";

    /** One text for each dispute that the ledger does not follow. */
    static List<String> contradictions(List<Adjustment> all, boolean version6) {
        return each(all).flatMap(dispute -> dispute.contradiction(version6).stream()).sorted().toList();
    }

    static Stream<DisputeReports> each(List<Adjustment> all) {
        return all.stream().filter(one -> !one.isRefund()).collect(Collectors.groupingBy(Adjustment::id)).values()
                .stream().map(DisputeReports::new);
    }

    /** The latest comes first, so that the money does not pass through states that are over. */
    Stream<Notice> notices(Function<String, Charge> chargeIn) {
        return reports.stream().sorted(Comparator.comparing(this::whole, DisputeReport.ORDER.reversed()))
                .map(one -> new Notice.Dispute(chargeIn.apply(one.currency()), fact(one), one.reinstated(), one.time(),
                        movements(one), null));
    }

    /** What Stripe has withdrawn for it, and has not given back. */
    long withdrawn() {
        DisputeReport latest = latest();
        boolean won = reports.stream().anyMatch(one -> one.type() == Fact.Type.DISPUTE_WON && !one.isWithdrawn()
                && !latest.isAfter(one.time()));
        return won || latest.movements() == 0 ? 0 : latest.net();
    }

    private DisputeReport latest() {
        return reports.stream().map(this::whole).max(DisputeReport.ORDER).orElseThrow();
    }

    private DisputeReport whole(Adjustment one) {
        return DisputeReport.of(fact(one), one.reinstated(), movements(one), one.time());
    }

    private static Fact fact(Adjustment one) {
        return new Fact(Objects.requireNonNull(one.type()), one.id(), one.amount());
    }

    /** An earlier release did not count them, but its report has at least those of any that is no later. */
    private int movements(Adjustment one) {
        Stream<Adjustment> known = one.booked() != null || !one.isWithdrawn()
                ? Stream.of(one)
                : reports.stream().filter(other -> other.time() <= one.time());
        return known.map(Adjustment::booked).filter(Objects::nonNull).mapToInt(Booked::movements)
                .reduce(one.isWithdrawn() ? 1 : 0, Math::max);
    }

    private Optional<String> unconvertible() {
        LongSummaryStatistics amounts = reports.stream().map(Adjustment::booked).filter(Objects::nonNull)
                .mapToLong(Booked::convertedFrom).filter(amount -> amount > 0).summaryStatistics();
        if (amounts.getMin() >= amounts.getMax()) return Optional.empty();
        Adjustment any = reports.getFirst();
        return Optional.of(PREFIX + any.id() + " was for both " + amounts.getMin() + " and " + amounts.getMax() + " "
                + any.currency()
                + " while its money was withdrawn in another currency at no stated rate, so its sums may be wrong");
    }

    static boolean isContradiction(String complaint) {
        return complaint.startsWith(PREFIX);
    }

    private Optional<String> contradiction(boolean version6) {
        if (!version6) return OldDisputes.contradiction(reports);
        return latest().type() == Fact.Type.DISPUTE_WON ? Optional.empty() : unconvertible();
    }

}
