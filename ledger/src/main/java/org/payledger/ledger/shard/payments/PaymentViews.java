package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.model.tracking.PaymentView.Line;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentPart.Dispute;
import org.payledger.ledger.shard.journal.PaymentPart.Effect;
import org.payledger.ledger.shard.journal.PaymentPart.Refund;
import org.payledger.ledger.shard.state.RuleVersion;

/** Lists a payment's refunds and disputes. A request that is paired with a notice gives way to it. */
final class PaymentViews {
    private static final Comparator<Line> ORDER = Comparator.comparing((Line line) -> line.fact().type().isDispute())
            .thenComparing(line -> line.fact().id());

    private record Counted(Refund refund, boolean reported, Effect effect) {}

    private PaymentViews() {}

    static PaymentView of(Binding binding, List<PaymentPart> parts, RuleVersion version) {
        boolean version6 = version.atLeast(RuleVersion.V0_6);
        List<Line> lines = new ArrayList<>();
        List<Counted> refunds = new ArrayList<>();
        for (PaymentPart part : parts) {
            if (part instanceof Dispute dispute && dispute.exists()
                    && dispute.attempts().stream().anyMatch(binding::counts)) {
                lines.add(new Line(dispute.fact(), "", true, dispute.reinstated())
                        .withdrawing(dispute.withdrawnSinceWin()));
            } else if (part instanceof Refund refund) {
                boolean reported = refund.attempts().stream().anyMatch(binding::counts);
                Effect effect = reported ? refund.asReported(refund.attempt()) : refund.asAsked();
                if (effect.amount() > 0 && !(reported && refund.givesWay()))
                    refunds.add(new Counted(refund, reported, effect));
            }
        }
        Map<Long, Integer> presumed = new HashMap<>();
        List<Counted> listed = withoutPaired(refunds, presumed);
        Set<String> ids = new HashSet<>();
        listed.forEach(counted -> ids.add(counted.refund.id()));
        Set<String> paidOut = new HashSet<>();
        Map<String, Integer> splits = new HashMap<>();
        Set<String> doubled = new HashSet<>();
        for (PaymentPart part : parts) {
            if (part instanceof Refund refund && refund.labels().doubled()) doubled.add(refund.id());
            if (part instanceof Refund refund && refund.share() != null
                    && refund.share().split() != PaymentPart.Share.ALL)
                splits.put(refund.id(), refund.share().split());
            if (part instanceof Refund refund && refund.tries().cancelled() && refund.noticed() > 0 && !refund.failed())
                paidOut.add(refund.alias().id());
        }
        Set<String> standIns = version6 ? standIns(refunds, presumed) : Set.of();
        for (Counted counted : listed) {
            Line line = line(counted, ids, paidOut, doubled);
            line = line.of(splits.getOrDefault(counted.refund.id(), splits.get(line.fact().id())));
            lines.add(standIns.contains(counted.refund.id()) ? line.asPresumed() : line);
        }
        lines.sort(ORDER);
        List<String> debits = version.atLeast(RuleVersion.V0_9) ? binding.debits() : List.of();
        return new PaymentView(binding.totals(), binding.charge(), lines, debits.isEmpty() ? null : debits);
    }

    /**
     * The requests that a notice names give way first.
     *
     * @param presumed gets the number of the others that give way, by amount
     */
    private static List<Counted> withoutPaired(List<Counted> refunds, Map<Long, Integer> presumed) {
        Map<Long, Integer> free = new HashMap<>();
        refunds.forEach(counted -> free.merge(counted.effect.amount(), counted.effect.free(), Integer::sum));
        refunds.sort(Comparator.comparing((Counted counted) -> !counted.reported)
                .thenComparing(counted -> counted.refund.failed()));
        List<Counted> listed = new ArrayList<>();
        for (Counted counted : refunds) {
            boolean paired = counted.effect.waiting() > 0 && free.merge(counted.effect.amount(), -1, Integer::sum) >= 0;
            if (!paired) listed.add(counted);
            if (paired && !counted.reported) presumed.merge(counted.effect.amount(), 1, Integer::sum);
        }
        return listed;
    }

    /** The ids of a notice for each presumed pair. Those whose label is that of a request come last. */
    private static Set<String> standIns(List<Counted> refunds, Map<Long, Integer> presumed) {
        if (presumed.isEmpty()) return Set.of();
        Set<String> requests = refunds.stream().filter(counted -> counted.effect.waiting() > 0)
                .map(counted -> counted.refund.id()).collect(Collectors.toSet());
        List<Counted> notices = refunds.stream().filter(counted -> counted.effect.free() > 0)
                .sorted(Comparator.comparing((Counted counted) -> requests.contains(counted.refund.alias().id())))
                .toList();
        Set<String> standIns = new HashSet<>();
        for (Counted notice : notices) {
            if (presumed.merge(notice.effect.amount(), -1, Integer::sum) >= 0) standIns.add(notice.refund.id());
        }
        return standIns;
    }

    /**
     * A refund is listed under the ledger's id that its notice gave, unless another is listed under that.
     *
     * @param paidOut the labels of the refunds that failed charges have paid out
     * @param doubled the requests that were also made under the processor's id
     */
    private static Line line(Counted counted, Set<String> ids, Set<String> paidOut, Set<String> doubled) {
        Refund refund = counted.refund;
        String alias = refund.alias().id();
        boolean renamed = counted.reported && (refund.asked() == 0 || doubled.contains(alias)) && !alias.isEmpty()
                && ids.add(alias);
        if (!counted.reported && refund.tries().cancelled()) {
            // What a failed charge has paid out counts for nothing, but a caller must not take it for undone.
            boolean failed = (refund.failed() || refund.noticed() == 0)
                    && !paidOut.contains(refund.id());
            return new Line(new Fact(failed ? Fact.Type.REFUND_FAILED : Fact.Type.REFUND_SUCCEEDED, refund.id(),
                    counted.effect.amount()), "", false, 0, Line.Ended.WITH_ITS_CHARGE, null, null, null);
        }
        Fact.Type type = counted.reported ? refund.fact().type() : Fact.Type.REFUND_SUCCEEDED;
        return new Line(new Fact(type, renamed ? alias : refund.id(), counted.effect.amount()),
                renamed ? refund.id() : "", counted.reported && refund.noticed() > 0, 0);
    }
}
