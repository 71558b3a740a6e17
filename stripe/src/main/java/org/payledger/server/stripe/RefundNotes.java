package org.payledger.server.stripe;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Fact;
import tools.jackson.databind.JsonNode;

/**
 * What a charge's file knows of the order of its refunds. Times are in microseconds.
 *
 * @param totals the running total of refunds in each {@code charge.refunded}, the latest first
 * @param takenBack the ids that the ledger was told had failed, since they seemed to be releases. That is final there, so it
 *        also holds the {@linkplain Adjustment#again new id} of each that has counted since
 * @param turns the latest of each refund
 */
record RefundNotes(List<Total> totals, List<Failure> failures, List<String> takenBack, List<Turn> turns) {
    static final RefundNotes NONE = new RefundNotes(List.of(), List.of(), List.of(), List.of());

    /**
     * @param time its event's
     * @param event the name of that event, from cluster version 6. An edit of the charge and its capture announce no refund,
     *        and have fixed names
     * @param request the API request that caused that event, if it names one
     */
    record Total(long amount, long time, @Since(6) @Nullable String event, @Since(9) @Nullable String request) {
        private static final String EDIT = "";
        private static final String CAPTURE = "the capture";

        /** One that was noted without its event is taken for any other of its amount and time. */
        private boolean isSameAs(Total other) {
            if (event != null && other.event != null) return event.equals(other.event);
            return amount == other.amount && time == other.time;
        }

        boolean isOfAnEdit() {
            return EDIT.equals(event);
        }

        boolean isOfTheCapture() {
            return CAPTURE.equals(event);
        }

        boolean isCausedBy(Adjustment refund) {
            return refund.origin().apiRequest().equals(request);
        }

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
     * @param dated the time of each event that announced a return
     * @param seen how often the file has gone to a return
     * @param events the names of the last of those events, which tell two in one second apart
     */
    record Turn(String refund, long time, Way way, List<Long> dated, int seen,
            @Since(9) @Nullable List<String> events) {
        private static final Comparator<Turn> ORDER = Comparator.comparing((Turn turn) -> turn.way == Way.FAILED)
                .thenComparingLong(Turn::time).thenComparing(Turn::way);

        /** Stored by ordinal. */
        enum Way {
            SUCCEEDED, RETURNED, FAILED
        }

        /** What an event shows, or null for a refund that is on its way. */
        static @Nullable Turn of(JsonNode refund, Envelope event) {
            Turn turn = ofOneThatHadLeft(refund, event);
            boolean hadLeft = event.before().path("status").stringValue("").equals("succeeded")
                    || refund.hasNonNull("failure_balance_transaction");
            boolean isBack = hadLeft && refund.path("status").stringValue("").equals("requires_action");
            return turn.way != Way.RETURNED || isBack ? turn : null;
        }

        static Turn ofOneThatHadLeft(JsonNode refund, Envelope event) {
            Way way = switch (refund.path("status").stringValue("")) {
                case "succeeded" -> Way.SUCCEEDED;
                case "failed", "canceled" -> Way.FAILED;
                default -> Way.RETURNED;
            };
            return new Turn(Envelope.idOf(refund), event.time(), way, List.of(), way == Way.RETURNED ? 1 : 0, null);
        }

        /** The number of its latest return, which tells that one's exception from those before it. */
        int returns() {
            return Math.max(dated.size(), seen);
        }

        private Turn followedBy(Turn next) {
            boolean again = way != Way.RETURNED && next.way == Way.RETURNED;
            return new Turn(refund, Math.max(time, next.time), next.way, dated, returns() + (again ? 1 : 0), events);
        }

        /** One that was noted without its name is taken for any other of its time. */
        private Turn announcedAt(long at, @Nullable String event) {
            List<String> named = Objects.requireNonNullElse(events, List.of());
            boolean isKnown = (event != null && named.contains(event))
                    || dated.subList(0, dated.size() - (event == null ? 0 : named.size())).contains(at);
            if (isKnown || dated.size() == ChargeFile.MAX_ENTRIES) return this;
            return new Turn(refund, time, way, Stream.concat(dated.stream(), Stream.of(at)).toList(), seen,
                    event == null ? null : Stream.concat(named.stream(), Stream.of(event)).toList());
        }
    }

    /** Whether a report or the file has a refund as returned, so that only Stripe can say how it stands now. */
    boolean isInQuestion(Turn reported) {
        List<Turn.Way> ways = Stream.concat(turns.stream(), Stream.of(reported))
                .filter(turn -> turn.refund.equals(reported.refund)).map(Turn::way).toList();
        return ways.contains(Turn.Way.RETURNED) && !ways.contains(Turn.Way.FAILED);
    }

    /** Takes what Stripe answered after the file was read, which is later than all that the file has. */
    RefundNotes withAnswer(Turn answer) {
        return with(answer, Turn::followedBy);
    }

    /** Takes what an event shows, in the order of the events' own times. */
    RefundNotes withReport(Turn reported) {
        return with(reported, (known, news) -> Turn.ORDER.compare(known, news) >= 0 ? known : known.followedBy(news));
    }

    /**
     * Counts the very event of a return, since the success before it may be late.
     *
     * @param event its name, from cluster version 9
     */
    RefundNotes withReturn(Turn reported, @Nullable String event) {
        return with(reported, (known, news) -> known.announcedAt(news.time, event));
    }

    private RefundNotes with(Turn turn, BinaryOperator<Turn> join) {
        // Those that have come back are first, in the order of their listing, so that the limit drops none that is listed.
        List<Turn> latest = Stream.concat(turns.stream(), Stream.of(turn))
                .collect(Collectors.toMap(Turn::refund, one -> one, join, LinkedHashMap::new))
                .values().stream().sorted(Comparator.comparing(one -> one.way != Turn.Way.RETURNED)).toList();
        return new RefundNotes(totals, failures, takenBack, latest);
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
    RefundNotes withTotal(Sighting sighting, Envelope event, boolean version6, boolean version9) {
        if (event.time() == 0 || event.type().isEmpty()) return this;
        if (sighting.adjustments().isEmpty() && !event.is(Envelope.REFUNDED)) return this;
        List<Failure> fresh = sighting.adjustments().stream()
                .filter(one -> one.type() == Fact.Type.REFUND_FAILED && !hadFailed(one.id(), event.time() + 1))
                .map(one -> new Failure(one.id(), event.time())).distinct().toList();
        List<Failure> all = Stream.concat(fresh.stream(),
                failures.stream().filter(old -> fresh.stream().noneMatch(one -> one.refund.equals(old.refund))))
                .limit(ChargeFile.MAX_ENTRIES).toList();
        var total = new Total(sighting.state().refunded(), event.time(), version6 ? event.name() : null,
                version9 && !event.request().isEmpty() ? event.request() : null);
        Stream<Total> reported = event.is(Envelope.REFUNDED) && totals.stream().noneMatch(total::isSameAs)
                ? Stream.of(total)
                : Stream.empty();
        return new RefundNotes(Stream.concat(totals.stream(), reported)
                .sorted(Comparator.comparingLong(Total::time).thenComparingLong(Total::amount).reversed())
                .limit(ChargeFile.MAX_ENTRIES).toList(), all, takenBack, turns);
    }

    /** Keeps the latest edit of the charge at which no more than its uncaptured rest stood refunded. */
    RefundNotes withEdit(ChargeState charge, Envelope event) {
        if (!event.is("charge.updated") || !event.editsLabels() || charge.rest() == 0
                || charge.refunded() != charge.rest()
                || totals.stream().anyMatch(total -> total.isOfAnEdit() && total.time >= event.time())) {
            return this;
        }
        return with(new Total(charge.rest(), event.time(), Total.EDIT, null));
    }

    /** Keeps the time by which a capture had released its rest. */
    RefundNotes withCapture(ChargeState charge, Envelope event) {
        return charge.rest() > 0 && charge.restWasRefunded() && event.time() > 0
                ? with(new Total(charge.rest(), event.time(), Total.CAPTURE, null))
                : this;
    }

    private RefundNotes with(Total unannounced) {
        if (totals.contains(unannounced)) return this;
        return new RefundNotes(
                Stream.concat(totals.stream().filter(total -> !Objects.equals(total.event, unannounced.event)),
                        Stream.of(unannounced)).toList(),
                failures, takenBack, turns);
    }

    /** The totals of {@code charge.refunded}. */
    Stream<Total> announced() {
        return totals.stream().filter(total -> !total.isOfAnEdit() && !total.isOfTheCapture());
    }

    RefundNotes takingBack(String refund) {
        return new RefundNotes(totals, failures,
                Stream.concat(takenBack.stream(), Stream.of(refund)).distinct().limit(ChargeFile.MAX_ENTRIES).toList(),
                turns);
    }

    /**
     * How many refunds the totals announce. Stripe may tell of one refund under two event ids, and a total can recur only after
     * a failure.
     */
    long leastRefunds() {
        return announced().collect(Collectors.groupingBy(Total::amount, Collectors.counting())).values().stream()
                .mapToLong(events -> Math.min(events, 1L + failures.size())).sum();
    }

    /**
     * The refunds that had been made by the time of a total, and had not failed before it.
     *
     * @param sameSecond whether a failure in the total's own second counts as before it
     */
    Predicate<Adjustment> standingAt(Total total, boolean sameSecond) {
        Set<String> failed = failures.stream().filter(failure -> failure.time < total.time + (sameSecond ? 1 : 0))
                .map(Failure::refund)
                .collect(Collectors.toSet());
        return refund -> refund.origin().created() <= total.time && !failed.contains(refund.id());
    }

    private boolean hadFailed(String refund, long before) {
        return failures.stream().anyMatch(failure -> failure.refund.equals(refund) && failure.time < before);
    }
}
