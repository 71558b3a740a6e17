package org.payledger.server.stripe;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.server.api.Syntax;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;

/**
 * What one event says of a refund or a dispute.
 *
 * @param type null for a refund that has moved nothing yet
 * @param request the ledger's id of the refund, from its metadata, or empty
 * @param time the event's, in microseconds
 * @param origin what tells a refund from the release of an uncaptured amount
 */
record Adjustment(String id, Fact.@Nullable Type type, long amount, String currency, long reinstated, String request,
        long time, Origin origin) {
    private static final String OWN_REFUND = "payledger_refund";
    private static final Set<String> CLOSED = Set.of("lost", "won", "prevented", "warning_closed", "charge_refunded");
    /** Exchange rates move between a withdrawal and its return, so a win may bring back somewhat less. */
    private static final double WHOLE_AFTER_CONVERSION = 0.9;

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
     * @param transaction the id of its balance transaction, or empty
     */
    record Origin(Nature nature, long created, String apiRequest, String transaction) {}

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
        if (reason.equals("expired_uncaptured_charge")) {
            nature = Nature.RELEASE;
        } else if (nature == Nature.UNKNOWN
                && (!reason.isEmpty() || !request.isEmpty() || PaymentName.in(refund) != null)) {
            // Only a caller gives a refund a reason or metadata.
            nature = Nature.GENUINE;
        }
        // A charge's event lists its earlier refunds too, which that event's request did not make.
        String cause = event.type().startsWith("refund.") ? event.request() : "";
        return money.amount() == 0
                ? Optional.empty()
                : Optional.of(new Adjustment(id, type, money.amount(), money.currency(), 0, request, event.time(),
                        new Origin(nature, Envelope.micros(refund.path("created")), cause, transaction)));
    }

    /** Follows the dispute's balance transactions. Its status decides only while it lists none. */
    static Optional<Adjustment> ofDispute(JsonNode dispute, Envelope event) {
        String id = id(dispute);
        StripeMoney money = StripeMoney.of(dispute, "amount");
        String status = dispute.path("status").stringValue("");
        List<JsonNode> moves = dispute.path("balance_transactions").valueStream()
                .filter(move -> move.path("amount").longValue(0) != 0).toList();
        long withdrawn = moved(moves, -1, dispute);
        long back = moved(moves, 1, dispute);
        long amount = Math.max(money.amount(), withdrawn);
        long reinstated = Math.min(amount, back + (withdrawn == 0 ? 0 : amount - withdrawn));
        boolean converted = moves.stream().anyMatch(move -> isConverted(move, dispute));
        Fact.Type type;
        if (status.equals("won")) {
            boolean whole = reinstated == amount || (converted && reinstated >= amount * WHOLE_AFTER_CONVERSION);
            type = moves.isEmpty() || whole
                    ? Fact.Type.DISPUTE_WON
                    : back == 0 ? Fact.Type.DISPUTE_OPENED : Fact.Type.DISPUTE_LOST;
        } else if (!moves.isEmpty() || event.is("charge.dispute.funds_withdrawn")
                || Set.of("needs_response", "under_review", "lost").contains(status)) {
            type = CLOSED.contains(status) ? Fact.Type.DISPUTE_LOST : Fact.Type.DISPUTE_OPENED;
        } else {
            return Optional.empty();
        }
        return amount == 0
                ? Optional.empty()
                : Optional.of(new Adjustment(id, type, amount, money.currency(),
                        type == Fact.Type.DISPUTE_WON ? 0 : reinstated, "", event.time(),
                        new Origin(Nature.GENUINE, 0, "", "")));
    }

    /** The sum of the balance transactions of one sign, in the dispute's own currency. */
    private static long moved(List<JsonNode> moves, int sign, JsonNode dispute) {
        long disputed = dispute.path("amount").longValue(0);
        JsonNode withdrawal = moves.stream().filter(move -> move.path("amount").longValue() < 0).findFirst()
                .orElse(null);
        BigDecimal sum = BigDecimal.ZERO;
        for (JsonNode move : moves) {
            BigDecimal units = BigDecimal.valueOf(move.path("amount").longValue());
            if (units.signum() != sign) continue;
            if (!isConverted(move, dispute)) {
                sum = sum.add(units.abs());
            } else if (sign < 0 || withdrawal == null) {
                sum = sum.add(BigDecimal.valueOf(disputed));
            } else {
                double rate = move.path("exchange_rate").doubleValue(0);
                double share = rate > 0
                        ? units.doubleValue() / rate
                        : -units.doubleValue() * disputed / withdrawal.path("amount").doubleValue();
                sum = sum.add(BigDecimal.valueOf(Math.min(share, (double) disputed)));
            }
        }
        return StripeMoney.rounded(sum, StripeMoney.currency(dispute));
    }

    private static boolean isConverted(JsonNode move, JsonNode dispute) {
        return move.hasNonNull("currency")
                && !move.path("currency").stringValue("").equalsIgnoreCase(dispute.path("currency").stringValue(""));
    }

    private static String id(JsonNode object) {
        String id = Envelope.idOf(object);
        if (id.isEmpty()) throw Problem.invalid("a refund or dispute needs its id");
        return id;
    }

    /** A label that this event replaces comes first, since the ledger may know the refund only by that. */
    Stream<Adjustment> underEachLabel(Envelope event) {
        String former = event.before().path("metadata").path(OWN_REFUND).stringValue("");
        return Syntax.isKey(former) && !former.equals(request)
                ? Stream.of(new Adjustment(id, type, amount, currency, 0, former, time, origin), this)
                : Stream.of(this);
    }

    boolean isRefund() {
        return type == null || type.isRefund();
    }

    /** Whether the two differ at most in which event told of them. */
    boolean saysSameAs(Adjustment other) {
        return id.equals(other.id) && type == other.type && amount == other.amount && reinstated == other.reinstated
                && request.equals(other.request) && currency.equals(other.currency);
    }

    Adjustment learning(Origin more) {
        Origin known = new Origin(origin.nature == Nature.UNKNOWN ? more.nature : origin.nature, origin.created,
                origin.apiRequest.isEmpty() ? more.apiRequest : origin.apiRequest,
                origin.transaction.isEmpty() ? more.transaction : origin.transaction);
        return new Adjustment(id, type, amount, currency, reinstated, request, time, known);
    }

    /** What takes a refund back that turns out to be none. */
    Adjustment voided() {
        return new Adjustment(id, Fact.Type.REFUND_FAILED, amount, currency, 0, request, time, origin);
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
