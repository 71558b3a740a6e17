package org.payledger.server.stripe;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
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
        return wholes().entrySet().stream().sorted(Map.Entry.comparingByValue(DisputeReport.ORDER.reversed()))
                .map(each -> {
                    Adjustment one = each.getKey();
                    return new Notice.Dispute(chargeIn.apply(one.currency()), fact(one), one.reinstated(), one.time(),
                            each.getValue().movements(), null);
                });
    }

    /** What Stripe has withdrawn for it, and has not given back. */
    long withdrawn() {
        DisputeReport latest = latest();
        boolean won = reports.stream().anyMatch(one -> one.type() == Fact.Type.DISPUTE_WON && !one.isWithdrawn()
                && !latest.isAfter(one.time()));
        return won || latest.movements() == 0 ? 0 : latest.net();
    }

    private DisputeReport latest() {
        return Collections.max(wholes().values(), DisputeReport.ORDER);
    }

    private Map<Adjustment, DisputeReport> wholes() {
        Map<Adjustment, DisputeReport> wholes = new LinkedHashMap<>();
        for (Adjustment one : reports.stream().filter(report -> !rereadsWin(report)).sorted(OldDisputes.ORDER)
                .toList()) {
            int movements = one.booked() == null ? OldDisputes.leastMovements(one, wholes) : one.booked().movements();
            wholes.put(one, DisputeReport.of(fact(one), one.reinstated(),
                    one.isWithdrawn() ? Math.max(1, movements) : 0, one.time()));
        }
        OldDisputes.tie(reports).ifPresent(second -> OldDisputes.outrank(wholes, second));
        return wholes;
    }

    /** Release 0.6.0 took a slightly smaller return at no stated rate for a whole win, and a win is final. */
    private boolean rereadsWin(Adjustment report) {
        Booked booked = report.booked();
        return booked != null && booked.convertedFrom() > 0 && report.type() != Fact.Type.DISPUTE_WON
                && reports.stream().anyMatch(win -> win.type() == Fact.Type.DISPUTE_WON && win.booked() != null
                        && win.booked().movements() == booked.movements());
    }

    private static Fact fact(Adjustment one) {
        return new Fact(Objects.requireNonNull(one.type()), one.id(), one.amount());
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
        if (isTied()) {
            return Optional.of(PREFIX + id() + " changed several times in one second, and an upgrade came between"
                    + " those events, so its sums may be wrong");
        }
        return latest().type() == Fact.Type.DISPUTE_WON ? Optional.empty() : unconvertible().or(this::estimated);
    }

    /** With no rate, nothing tells what Stripe kept of the disputed money from what the rate's change cost. */
    private Optional<String> estimated() {
        long net = latest().net();
        return reports.stream()
                .filter(one -> net > 0 && one.booked() != null && one.booked().convertedFrom() > 0
                        && one.booked().movements() > 1)
                .findFirst().map(one -> PREFIX + one.id() + " counts for " + net + " " + one.currency()
                        + ", which may be wrong, since its money moved in another currency at no stated rate");
    }

    String id() {
        return reports.getFirst().id();
    }

    /** Whether no later report has settled a {@linkplain OldDisputes#tie tie}. */
    boolean isTied() {
        return OldDisputes.tie(reports).stream().anyMatch(
                second -> reports.stream().noneMatch(one -> one.isWithdrawn() && OldDisputes.second(one) > second));
    }
}
