package org.payledger.server.stripe;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Fact;
import tools.jackson.databind.JsonNode;

/**
 * What a charge's file knows of the order of its refunds. Times are in microseconds.
 *
 * @param totals the running total of refunds in each {@code charge.refunded}, the latest first
 * @param takenBack the ids that the ledger was told had failed, since they seemed to be releases. That is final there
 * @param turns the latest of each refund
 */
record RefundNotes(List<Total> totals, List<Failure> failures, List<String> takenBack, List<Turn> turns) {
    static final RefundNotes NONE = new RefundNotes(List.of(), List.of(), List.of(), List.of());

    /** @param time its event's */
    record Total(long amount, long time) {
        boolean announces(Adjustment refund) {
            return refund.isRefund() && refund.origin().created() == time;
        }
    }

    /** @param time the earliest by which it is known to have failed */
    record Failure(String refund, long time) {}

    /**
     * How a refund stands. For some payment methods, one that had succeeded comes back, and may succeed again.
     *
     * @param time when it was last seen to stand so
     * @param dated the times of the events that have shown it change from a success to a return
     * @param seen how often it has been seen to go from a success to a return, which is all that thin events show
     */
    record Turn(String refund, long time, Way way, List<Long> dated, int seen) {
        private static final int MAX_DATES = 8;
        /** Several types of event tell of one change, and their times may differ a little. */
        private static final long SAME_CHANGE_MICROS = 60_000_000;
        private static final Comparator<Turn> ORDER = Comparator.comparing((Turn turn) -> turn.way == Way.FAILED)
                .thenComparingLong(Turn::time).thenComparing(Turn::way);

        /** Stored by ordinal. */
        enum Way {
            SUCCEEDED, RETURNED, FAILED
        }

        static @Nullable Turn of(JsonNode refund, Envelope event) {
            boolean hadSucceeded = event.before().path("status").stringValue("").equals("succeeded");
            boolean hadLeft = hadSucceeded || refund.hasNonNull("failure_balance_transaction");
            Way way = switch (refund.path("status").stringValue("")) {
                case "succeeded" -> Way.SUCCEEDED;
                case "failed", "canceled" -> Way.FAILED;
                case "requires_action" -> hadLeft ? Way.RETURNED : null;
                default -> null;
            };
            if (way == null) return null;
            boolean back = way == Way.RETURNED;
            return new Turn(Envelope.idOf(refund), event.seen(), way,
                    back && hadSucceeded ? List.of(event.time()) : List.of(), back ? 1 : 0);
        }

        /** How often it is known to have come back. */
        int returns() {
            return Math.max(dated.size(), seen);
        }

        private Turn join(Turn news) {
            Turn later = ORDER.compare(this, news) >= 0 ? this : news;
            boolean again = way != Way.RETURNED && later.way == Way.RETURNED;
            // A late success shows that it has come back since its last dated return.
            boolean since = later.way == Way.RETURNED && news.way == Way.SUCCEEDED
                    && dated.stream().allMatch(date -> date < news.time);
            int count = again ? returns() + 1 : since ? Math.max(seen, dated.size() + 1) : seen;
            Stream<Long> fresh = (again || since) && isNearADate(later.time)
                    ? Stream.of(later.time)
                    : news.dated.stream().filter(date -> !isNearADate(date));
            return new Turn(refund, later.time, later.way,
                    Stream.concat(dated.stream(), fresh).limit(MAX_DATES).toList(), count);
        }

        private boolean isNearADate(long other) {
            return dated.stream().anyMatch(date -> Math.abs(other - date) < SAME_CHANGE_MICROS);
        }
    }

    RefundNotes with(Sighting sighting, Envelope event) {
        RefundNotes next = withTotal(sighting, event);
        Turn turn = sighting.turn();
        if (turn == null) return next;
        // Those that have come back are first, in the order of their listing, so that the limit drops none that is listed.
        List<Turn> latest = Stream.concat(turns.stream(), Stream.of(turn))
                .collect(Collectors.toMap(Turn::refund, one -> one, Turn::join,
                        LinkedHashMap::new))
                .values().stream().sorted(Comparator.comparing(one -> one.way != Turn.Way.RETURNED)).toList();
        return new RefundNotes(next.totals, next.failures, takenBack, latest);
    }

    /** A turn past the limit is forgotten once its own event has listed it. */
    RefundNotes stored() {
        return new RefundNotes(totals, failures, takenBack, turns.stream().limit(ChargeFile.MAX_ENTRIES).toList());
    }

    /** The refunds that have come back, and have neither succeeded again nor failed. The ledger still counts them. */
    List<Turn> returned() {
        return turns.stream().filter(turn -> turn.way == Turn.Way.RETURNED).toList();
    }

    /** Once Stripe has listed all of the charge's refunds. */
    RefundNotes explained() {
        return new RefundNotes(List.of(), failures, takenBack, turns);
    }

    /** An object that was fetched may have failed long after its event, unless the event says so. */
    private RefundNotes withTotal(Sighting sighting, Envelope event) {
        if (event.time() == 0 || event.type().isEmpty()) return this;
        List<Failure> fresh = sighting.adjustments().stream()
                .filter(one -> one.type() == Fact.Type.REFUND_FAILED && !hadFailed(one.id(), event.time() + 1))
                .map(one -> new Failure(one.id(), event.time())).distinct().toList();
        List<Failure> all = Stream.concat(fresh.stream(),
                failures.stream().filter(old -> fresh.stream().noneMatch(one -> one.refund.equals(old.refund))))
                .limit(ChargeFile.MAX_ENTRIES).toList();
        Stream<Total> reported = event.is(Envelope.REFUNDED)
                ? Stream.of(new Total(sighting.state().refunded(), event.time()))
                : Stream.empty();
        return new RefundNotes(Stream.concat(totals.stream(), reported).distinct()
                .sorted(Comparator.comparingLong(Total::time).thenComparingLong(Total::amount).reversed())
                .limit(ChargeFile.MAX_ENTRIES).toList(), all, takenBack, turns);
    }

    RefundNotes takingBack(String refund) {
        return new RefundNotes(totals, failures,
                Stream.concat(takenBack.stream(), Stream.of(refund)).distinct().limit(ChargeFile.MAX_ENTRIES).toList(),
                turns);
    }

    /** Stripe's times are whole seconds, so a total in the second of a failure may have followed it. */
    Stream<Total> totalsAfterAFailure() {
        long first = failures.stream().mapToLong(Failure::time).min().orElse(Long.MAX_VALUE);
        return totals.stream().filter(total -> total.time >= first);
    }

    /** The refunds that had been made by the time of a total, and cannot have failed before it. */
    Predicate<Adjustment> standingAt(Total total) {
        Set<String> failed = failures.stream().filter(failure -> failure.time <= total.time).map(Failure::refund)
                .collect(Collectors.toSet());
        return refund -> refund.origin().created() <= total.time && !failed.contains(refund.id());
    }

    private boolean hadFailed(String refund, long before) {
        return failures.stream().anyMatch(failure -> failure.refund.equals(refund) && failure.time < before);
    }
}
