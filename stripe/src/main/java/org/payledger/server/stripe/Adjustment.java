package org.payledger.server.stripe;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.server.api.Syntax;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;

/**
 * What one event says of a refund or a dispute.
 *
 * @param type null for a refund that has moved nothing yet
 * @param request the ledger's id of the refund, from its metadata, or empty
 * @param time the event's, in microseconds
 * @param origin what tells a refund from the release of an uncaptured amount, and a dispute from its dismissal
 * @param booked null for a refund, and for a dispute that was noted before cluster version 6
 */
record Adjustment(String id, Fact.@Nullable Type type, long amount, String currency, long reinstated, String request,
        long time, Origin origin, @Since(6) @Nullable Booked booked) {
    private static final String OWN_REFUND = "payledger_refund";
    private static final Set<String> CLOSED = Set.of("lost", "won", "prevented", "warning_closed", "charge_refunded");
    private static final Set<String> CHARGEBACKS = Set.of("needs_response", "under_review", "lost",
            "appeal_needs_response", "appeal_under_review");
    private static final String WITHDRAWN = "withdrawn";

    /** Stored by ordinal. */
    enum Nature {
        UNKNOWN, GENUINE, RELEASE;

        static Nature of(JsonNode balanceTransaction) {
            return switch (balanceTransaction.path("reporting_category").stringValue("")) {
                case "partial_capture_reversal" -> RELEASE;
                case "refund" -> GENUINE;
                default -> UNKNOWN;
            };
        }
    }

    /**
     * @param created the refund's own time
     * @param apiRequest the API request that caused the event, or empty
     * @param transaction the id of its balance transaction, or empty. Of a dispute it tells only whether there is one
     */
    record Origin(Nature nature, long created, String apiRequest, String transaction) {}

    /**
     * A dispute's balance transactions.
     *
     * @param movements how many moved more than a fee
     * @param convertedFrom the disputed amount if some transaction is in another currency and states no rate, or 0
     * @param rest what the first withdrawal left of the disputed amount, if anything
     */
    record Booked(int movements, long convertedFrom, @Since(6) @Nullable Long rest) {}

    Adjustment(String id, Fact.@Nullable Type type, long amount, String currency, long reinstated, String request,
            long time, Origin origin) {
        this(id, type, amount, currency, reinstated, request, time, origin, null);
    }

    static Optional<Adjustment> ofRefund(JsonNode refund, Envelope event) {
        String id = id(refund);
        StripeMoney money = StripeMoney.of(refund, "amount");
        String transaction = Envelope.idOf(refund.path("balance_transaction"));
        Fact.Type type = switch (refund.path("status").stringValue("")) {
            case "failed", "canceled" -> Fact.Type.REFUND_FAILED;
            case "succeeded" -> Fact.Type.REFUND_SUCCEEDED;
            // Stripe takes the money as soon as it can, which is often while the refund is still pending.
            default -> transaction.isEmpty() ? null : Fact.Type.REFUND_SUCCEEDED;
        };
        String request = PaymentName.label(refund, OWN_REFUND);
        Nature nature = Nature.of(refund.path("balance_transaction"));
        String reason = refund.path("reason").stringValue("");
        boolean mayBeLabelledLate = event.editsLabels() || (!event.is("refund.created") && !transaction.isEmpty());
        if (reason.equals("expired_uncaptured_charge")) {
            nature = Nature.RELEASE;
        } else if (nature == Nature.UNKNOWN && (!reason.isEmpty()
                || (!mayBeLabelledLate && (!request.isEmpty() || PaymentName.in(refund) != null)))) {
            // Only a caller makes a refund with a reason or metadata, though one may label a release later.
            nature = Nature.GENUINE;
        }
        // The request of any other event did not make the refund.
        String cause = event.is("refund.created") ? event.request() : "";
        return money.amount() == 0
                ? Optional.empty()
                : Optional.of(new Adjustment(id, type, money.amount(), money.currency(), 0, request, event.time(),
                        new Origin(nature, Envelope.micros(refund.path("created")), cause, transaction)));
    }

    /** Follows the dispute's balance transactions. Its status decides only while it lists none. */
    static Optional<Adjustment> ofDispute(JsonNode dispute, Envelope event) {
        String id = id(dispute);
        DisputedFunds funds = DisputedFunds.of(dispute);
        if (funds.claimed() == 0) return Optional.empty();
        String status = dispute.path("status").stringValue("");
        boolean listsNone = dispute.path("balance_transactions").isEmpty();
        boolean withdrawn = funds.moved() || (listsNone && event.is("charge.dispute.funds_withdrawn"));
        Fact.Type type = CLOSED.contains(status) ? Fact.Type.DISPUTE_LOST : Fact.Type.DISPUTE_OPENED;
        long reinstated = funds.reinstated();
        Nature nature = Nature.GENUINE;
        long time = event.time();
        if (status.equals("won")) {
            if (!funds.moved() || funds.whole()) {
                type = Fact.Type.DISPUTE_WON;
                reinstated = 0;
            } else if (!funds.returned()) {
                type = Fact.Type.DISPUTE_OPENED;
            } else if (funds.estimated() && DisputedFunds.lastWithdrawal(dispute) > 0) {
                // What seems to be kept left then, so it is no withdrawal since a win that an operator notifies.
                time = Math.min(time, DisputedFunds.lastWithdrawal(dispute));
            }
        } else if (!withdrawn && !(listsNone && CHARGEBACKS.contains(status))) {
            if (!CLOSED.contains(status)) return Optional.empty();
            // Unlike a win, this gives way to a later status.
            reinstated = funds.claimed();
            nature = Nature.RELEASE;
        }
        var booked = new Booked(funds.movements(), funds.estimated() ? StripeMoney.of(dispute, "amount").amount() : 0,
                funds.rest() == 0 ? null : funds.rest());
        return Optional.of(new Adjustment(id, type, funds.claimed(), StripeMoney.currency(dispute), reinstated, "",
                time, new Origin(nature, 0, "", withdrawn ? WITHDRAWN : ""), booked));
    }

    /** One that the ledger has, and no event has told of. */
    static Adjustment recalled(String id, PaymentView.Line line, String currency) {
        return new Adjustment(id, line.fact().type(), line.fact().amount(), currency, line.reinstated(), "", 0,
                new Origin(Nature.GENUINE, 0, "", ""));
    }

    private static String id(JsonNode object) {
        String id = Envelope.idOf(object);
        if (id.isEmpty()) throw Problem.invalid("a refund or dispute needs its id");
        return id;
    }

    /**
     * A label that this event replaces comes first, since the ledger may know the refund only by that. The latest label
     * counts, and Stripe's times are whole seconds, so the new one is dated a microsecond later.
     * If there is no new one, the refund's own id says so.
     */
    Stream<Adjustment> underEachLabel(Envelope event) {
        String former = event.before().path("metadata").path(OWN_REFUND).stringValue("");
        return Syntax.isKey(former) && !former.equals(request)
                ? Stream.of(new Adjustment(id, type, amount, currency, 0, former, time, origin),
                        relabelled())
                : Stream.of(this);
    }

    Adjustment relabelled() {
        return new Adjustment(id, type, amount, currency, 0, request.isEmpty() ? id : request, time + 1, origin);
    }

    boolean isRefund() {
        return type == null || type.isRefund();
    }

    /** Whether it is a dispute that has closed with nothing withdrawn. That only ends what its status had begun. */
    boolean isDismissal() {
        return !isRefund() && origin.nature == Nature.RELEASE;
    }

    /** Whether this report of a dispute shows that Stripe has moved money for it. */
    boolean isWithdrawn() {
        return !origin.transaction.isEmpty();
    }

    /**
     * Whether this report of a dispute stands in spite of that dispute's dismissal. Stripe dates its events in whole
     * seconds, so a finer time proves nothing.
     */
    boolean outlasts(Adjustment dismissal) {
        return !isRefund() && !isDismissal() && id.equals(dismissal.id)
                && (isWithdrawn() || MICROSECONDS.toSeconds(time) > MICROSECONDS.toSeconds(dismissal.time)
                        || type == Fact.Type.DISPUTE_WON);
    }

    /** The same on top of an amount that the ledger has given back for this dispute, and cannot take again. */
    Adjustment after(long givenBack) {
        if (type == Fact.Type.DISPUTE_WON) return this;
        return new Adjustment(id, type, StripeMoney.capped(amount + givenBack), currency,
                StripeMoney.capped(reinstated + givenBack), request, time, origin);
    }

    /** The same on top of those of some dismissals that it outlasts. */
    Adjustment after(List<Adjustment> dismissals) {
        return after(dismissals.stream().filter(this::outlasts).mapToLong(Adjustment::amount).max().orElse(0));
    }

    /** This dismissal, giving back another amount in all. */
    Adjustment ofAll(long givenBack) {
        return new Adjustment(id, type, givenBack, currency, givenBack, request, time, origin);
    }

    /** What this and another event of the same state tell together. A dispute's states and a refund's labels are ordered by their latest times. */
    Adjustment join(Adjustment same) {
        boolean hasMore = booked == null || (same.booked != null && same.booked.movements > booked.movements);
        return new Adjustment(id, type, amount, currency, reinstated, request,
                isRefund() && request.isEmpty() ? time : Math.max(time, same.time), origin,
                hasMore ? same.booked : booked)
                .learning(same.origin);
    }

    /** As release 0.5.0 stores it. Its sums may only grow, so what was never withdrawn counts as given back. */
    Adjustment atVersion5() {
        long rest = booked == null || booked.rest == null ? 0 : booked.rest;
        return new Adjustment(id, type, StripeMoney.capped(amount + rest), currency,
                type == Fact.Type.DISPUTE_WON ? 0 : StripeMoney.capped(reinstated + rest), request, time, origin);
    }

    /** Whether the two differ at most in which event told of them. */
    boolean saysSameAs(Adjustment other) {
        return id.equals(other.id) && type == other.type && amount == other.amount && reinstated == other.reinstated
                && request.equals(other.request) && currency.equals(other.currency)
                && isDismissal() == other.isDismissal();
    }

    Adjustment learning(Origin more) {
        Origin known = new Origin(origin.nature == Nature.UNKNOWN ? more.nature : origin.nature, origin.created,
                origin.apiRequest.isEmpty() ? more.apiRequest : origin.apiRequest,
                origin.transaction.isEmpty() ? more.transaction : origin.transaction);
        return new Adjustment(id, type, amount, currency, reinstated, request, time, known, booked);
    }

    /** Its balance transaction outweighs a label, which release 0.6.0 took for proof in any event. */
    Adjustment bookedAs(Nature nature) {
        return nature == Nature.UNKNOWN || origin.nature == Nature.RELEASE ? this : as(nature);
    }

    Adjustment as(Nature nature) {
        return new Adjustment(id, type, amount, currency, reinstated, request, time,
                new Origin(nature, origin.created, origin.apiRequest, origin.transaction), booked);
    }

    /** What takes a refund back that turns out to be none. */
    Adjustment voided() {
        return new Adjustment(id, Fact.Type.REFUND_FAILED, amount, currency, 0, request, time, origin);
    }

    /**
     * What counts a refund that was taken back by mistake, since its failure is final under its own id.
     *
     * @param named whether it must name that id, whose request says which seller bears it
     */
    Adjustment again(boolean named) {
        return new Adjustment(id + Stripe.AGAIN, type, amount, currency, 0, named && request.isEmpty() ? id : request,
                time,
                origin);
    }

    Optional<Notice> notice(Charge charge) {
        if (type == null) return Optional.empty();
        Fact fact = new Fact(type, id, amount);
        return Optional.of(type.isRefund()
                ? new Notice.Refund(charge, fact, request, time)
                : new Notice.Dispute(charge, fact, reinstated, time));
    }

    String describe() {
        return (type == null ? "refund" : type.apiName()) + " " + id + " for " + amount + " " + currency;
    }
}
