package org.payledger.ledger.shard.payments;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.payledger.ledger.shard.journal.PaymentPart.Alias;
import org.payledger.ledger.shard.journal.PaymentPart.Labels;
import org.payledger.ledger.shard.journal.PaymentPart.Refund;
import org.payledger.ledger.shard.journal.PaymentPart.Share;

/**
 * Decides which request each of a processor's refunds <b>carries</b> out, from all the labels that it has <b>borne</b>. The
 * row of a label is worked out afresh from its carriers, so a label that was corrected leaves nothing behind, and no order
 * matters. Only the rows that labels link are read.
 */
final class RefundLabels {
    /** How many labels a refund can bear, and how many refunds one label. A further label is passed over. */
    private static final int MOST = 16;

    private final PaymentDraft draft;

    RefundLabels(PaymentDraft draft) {
        this.draft = draft;
    }

    /** A row with its labels, which are looked for if an earlier version stored it. */
    Refund row(String id) {
        Refund row = draft.refund(id);
        if (row.storedLabels() != null || (row.alias().id().isEmpty() && row.cited() == 0)) return row;
        List<Refund> labelled = row.cited() == 0
                ? List.of()
                : draft.storedRefunds().filter(other -> !other.alias().id().isEmpty() && !other.id().equals(id))
                        .toList();
        // That version kept one label of a refund. If none has kept this one, any of its amount may have borne it.
        boolean lost = labelled.stream().noneMatch(other -> other.alias().id().equals(id));
        List<String> bearers = labelled.stream()
                .filter(other -> lost ? row.admits(other.noticed()) : other.alias().id().equals(id))
                .sorted(Comparator.comparing((Refund other) -> draft.refund(other.alias().id()).isWanted()))
                .limit(MOST).map(Refund::id).sorted().toList();
        draft.put(row.with(new Labels(row.alias().id().isEmpty() ? List.of() : List.of(row.alias()), bearers,
                row.ownAttempts(), row.attempts().stream().filter(row::standsUnder).toList(), false, false)));
        if (lost) {
            bearers.stream().map(this::row).forEach(
                    other -> draft.put(other.with(other.labels().bearing(new Alias(id, other.alias().time() - 1)))));
        }
        return draft.refund(id);
    }

    /** Notes a label of a refund, and returns it, or none if it is passed over. Its own id stands for a label's removal. */
    Alias bear(String id, Alias label) {
        Labels own = row(id).labels();
        if (label.id().isEmpty()) return label;
        Refund request = row(label.id());
        Labels ofRefund = own.bearing(label);
        Labels ofRequest = request.labels().borneBy(id);
        if (ofRefund.borne().size() > MOST || ofRequest.bearers().size() > MOST) return Alias.NONE;
        if (!label.id().equals(id)) draft.put(request.with(ofRequest));
        // The journal's readers must hear of it, even if it changes no match yet.
        draft.visible |= ofRefund.borne().size() > own.borne().size() || !latest(ofRefund).equals(latest(own));
        return label;
    }

    /** The ids of the labels that none has replaced. */
    private static List<String> latest(Labels labels) {
        return labels.borne().stream()
                .filter(one -> labels.borne().stream().allMatch(other -> other.time() <= one.time()))
                .map(Alias::id).toList();
    }

    /** Matches refunds and requests again, after a notice or a request under an id. */
    void settle(String id) {
        if (row(id).storedLabels() == null) return;
        Map<String, Alias> carried = new TreeMap<>();
        Set<String> linked = new TreeSet<>(List.of(id));
        for (Deque<String> next = new ArrayDeque<>(linked); !next.isEmpty();) {
            Refund row = row(next.remove());
            row.labels().borne().stream().max(preferenceOf(row)).ifPresent(label -> carried.put(row.id(), label));
            // Refunds affect each other only through a request.
            Stream.concat(row.labels().borne().stream().map(Alias::id),
                    row.isWanted() ? row.labels().bearers().stream() : Stream.empty()).filter(linked::add)
                    .forEach(next::add);
        }
        for (String request : linked) {
            if (row(request).asked() > 0) takeBack(row(request), carried);
        }
        carried.forEach(
                (refund, label) -> draft.put(row(refund).carrying(label.id().equals(refund) ? Alias.NONE : label)));
        linked.forEach(label -> recount(row(label)));
    }

    /** The latest label that a request has. A processor's times may tie, and then the amounts decide. */
    private Comparator<Alias> preferenceOf(Refund refund) {
        return Comparator.comparing((Alias label) -> claims(row(label.id()), refund)).thenComparingLong(Alias::time)
                .thenComparing(label -> row(label.id()).asked() == refund.noticed()).thenComparing(Alias::id);
    }

    /** A label that has been replaced counts only for a request of that amount, of which nothing else has been reported. */
    private boolean claims(Refund request, Refund refund) {
        if (!request.isWanted()) return false;
        return stillBears(refund, request) || ((request.asked() == 0 || request.asked() == refund.noticed())
                && request.noticed() == 0 && bearers(request).noneMatch(other -> stillBears(other, request)));
    }

    /** A request that has lost all its refunds gets one back from a request that has another, or both would count. */
    private void takeBack(Refund request, Map<String, Alias> carried) {
        if (request.noticed() > 0 || carriers(request, carried).findAny().isPresent()) return;
        for (String id : request.labels().bearers()) {
            Refund refund = row(id);
            Alias own = refund.labels().borne().stream().filter(label -> label.id().equals(request.id())).findAny()
                    .orElse(null);
            if (own == null || refund.asked() > 0 || draft.isOfStrangers(refund) || refund.noticed() != request.asked())
                continue;
            Alias rival = carried.getOrDefault(id, own);
            // A failed try and the next are one request's, unless the times leave that open.
            if (carriers(row(rival.id()), carried).anyMatch(other -> !other.id().equals(id)
                    && (own.time() == rival.time()
                            || !(other.failed() || refund.failed() || !draft.meet(other, refund))))) {
                carried.put(id, own);
                return;
            }
        }
    }

    private Stream<Refund> carriers(Refund request, Map<String, Alias> carried) {
        return bearers(request)
                .filter(refund -> carried.getOrDefault(refund.id(), refund.alias()).id().equals(request.id()));
    }

    /** Those that may carry it out. One that has a request of its own does so only if the two are plainly the same. */
    private Stream<Refund> bearers(Refund request) {
        return request.labels().bearers().stream().map(this::row).filter(refund -> !draft.isOfStrangers(refund))
                .filter(refund -> refund.asked() == 0
                        || (request.asked() == refund.noticed() && stillBears(refund, request)
                                && areOfOneSeller(refund, request)));
    }

    /** False if a refund stands, and its own request and that of its label name different sellers. */
    static boolean areOfOneSeller(Refund refund, Refund request) {
        return refund.failed() || refund.split() == request.split() || refund.split() == Share.ALL
                || request.split() == Share.ALL;
    }

    private static boolean stillBears(Refund refund, Refund request) {
        return latest(refund.labels()).contains(request.id());
    }

    private void recount(Refund label) {
        List<Refund> carriers = carriers(label, Map.of()).toList();
        List<Refund> all = Stream.concat(Stream.of(label), carriers.stream()).toList();
        Refund next = label.uncited();
        for (Refund carrier : carriers)
            next = next.keepLesser(carrier.noticed()).cite(carrier.noticed());
        List<Integer> attempts = draft.joined(all.stream().flatMap(refund -> refund.ownAttempts().stream()));
        if (!attempts.isEmpty()) next = next.under(attempts);
        if (all.stream().anyMatch(draft::hasEnded)) next = next.cancel();
        long amount = next.amount();
        // A refund that names a split of its own is not charged to the label's too.
        List<Integer> standing = attempts.stream().filter(attempt -> carriers.stream()
                .filter(carrier -> carrier.noticed() == amount && draft.meets(carrier, attempt))
                .map(carrier -> !carrier.failed() && carrier.split() == Share.ALL).reduce(Boolean::logicalOr)
                .orElse(!label.failed())).toList();
        draft.put(
                next.with(label.labels().standingUnder(standing, carriers.stream().anyMatch(one -> one.asked() > 0))));
    }
}
