package org.payledger.server.stripe;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Fact;
import org.payledger.server.stripe.Labels.Label;
import tools.jackson.databind.JsonNode;

/**
 * All that one of Stripe's objects says about one charge. It is read from the object's state, since the same state
 * comes under several types of event.
 *
 * @param charge the charge's id, or empty if the object names none
 * @param name the label of the charge or its intent
 * @param turn how the object stands, if it is a refund
 * @param intent the object's id, if it is an intent, or empty
 * @param blamed whether it is an intent whose error names the charge
 * @param labels those of its refunds and disputes
 * @param time its event's
 */
record Sighting(String charge, @Nullable PaymentName name, ChargeState state, List<Adjustment> adjustments,
        RefundNotes.@Nullable Turn turn, String intent, boolean blamed, List<Label> labels, long time) {
    private static final Set<String> BETWEEN_CHARGES = Set.of("requires_payment_method", "requires_confirmation",
            "requires_action");

    /** The objects that can move a payment's money. */
    enum Kind {
        DISPUTE("disputes"), REFUND("refunds"), CHARGE("charges"), INTENT("payment_intents");

        /** Where the API keeps them. */
        final String collection;

        Kind(String collection) {
            this.collection = collection;
        }

        static Optional<Kind> ofEvent(String type) {
            if (type.startsWith("charge.dispute.")) return Optional.of(DISPUTE);
            if (type.startsWith("refund.") || type.startsWith("charge.refund.")) return Optional.of(REFUND);
            if (type.startsWith("charge.")) return Optional.of(CHARGE);
            return type.startsWith("payment_intent.") ? Optional.of(INTENT) : Optional.empty();
        }
    }

    static Sighting of(Kind kind, JsonNode object, Envelope event) {
        return switch (kind) {
            case CHARGE -> ofCharge(object, event);
            case INTENT -> ofIntent(object, event);
            case REFUND -> ofAdjustment(object, Adjustment.ofRefund(object, event).stream()
                    .flatMap(refund -> refund.underEachLabel(event)).toList(), RefundNotes.Turn.of(object, event),
                    event);
            case DISPUTE -> ofAdjustment(object, Adjustment.ofDispute(object, event).stream().toList(), null, event);
        };
    }

    /** Some refunds of a charge that Stripe was asked for. */
    static Sighting ofFetched(String charge, List<JsonNode> refunds, Envelope event) {
        return new Sighting(charge, null, ChargeState.UNKNOWN, List.of(), null, "", false, List.of(), event.time())
                .withRefunds(refunds, event.fetched());
    }

    /** An intent gives neither the amount nor the age of a charge. */
    ChargeState stateOfCharge() {
        return intent.isEmpty() || intent.equals(charge) ? state : state.ofLatestCharge(time);
    }

    /** The object's own label, if it is a refund or a dispute that does not describe its charge. */
    @Nullable
    PaymentName ownLabel() {
        return labels.isEmpty() || !state.currency().isEmpty() ? null : labels.getFirst().name();
    }

    /** Whether there is nothing in it to apply or to remember. */
    boolean isEmpty() {
        return adjustments.isEmpty() && state.stage() == ChargeState.Stage.AUTHORIZED && !state.declined()
                && (name == null || charge.isEmpty() || state.currency().isEmpty());
    }

    /**
     * Whether it is the failure of an intent that has been given to another payment since that charge was declined. A
     * cancellation may overtake the news that a debit has bounced.
     */
    boolean endsIntentThatLeft(ChargeFile file, Predicate<PaymentName> meansNone) {
        return endsIntent() && name != null && file.name != null && !name.equals(file.name)
                && !isMistake(name, file, meansNone)
                && (isCancellation()
                        ? file.state.declined() || file.state.stage() == ChargeState.Stage.PROCESSING
                        : file.state.declined() && !blamed && !file.moves.byCancellation());
    }

    /** An intent may still bear a name that has been corrected on its charge. A debit ends with its intent in any case. */
    private static boolean isMistake(PaymentName name, ChargeFile file, Predicate<PaymentName> meansNone) {
        return file.moves.former().contains(name)
                || (file.state.stage() != ChargeState.Stage.AUTHORIZED && meansNone.test(name));
    }

    /** Whether it is that of an intent which has made a charge. */
    boolean isCancellation() {
        return endsIntent() && state.stage() == ChargeState.Stage.ENDED;
    }

    private boolean endsIntent() {
        return !intent.isEmpty() && !intent.equals(charge) && state.failed();
    }

    /** The same as an attempt of its own. */
    Sighting withoutCharge() {
        return new Sighting(intent, name, state, adjustments, turn, intent, blamed, labels, time);
    }

    /**
     * A decline moves nothing, and may bear an earlier label of its intent, so it relabels nothing. It may correct a mistyped
     * id, unless only a cancellation gave that and the decline's own label has not been edited.
     */
    @Nullable
    PaymentName nameFor(ChargeFile file, Envelope event) {
        boolean corrects = file.isMistyped() && (!file.moves.byCancellation() || event.editsLabels());
        return file.name != null && state.isMereDecline() && !corrects ? null : name;
    }

    private static Sighting ofCharge(JsonNode charge, Envelope event) {
        PaymentName name = PaymentName.in(charge);
        // API versions before 2022-11-15 embed the latest refunds.
        return new Sighting(Envelope.idOf(charge), name == null ? PaymentName.in(charge.path("payment_intent")) : name,
                ChargeState.ofCharge(charge, event), List.of(), null, "", false, List.of(), event.time())
                .withRefunds(charge.at("/refunds/data").valueStream().toList(), event);
    }

    private Sighting withRefunds(List<JsonNode> refunds, Envelope event) {
        return new Sighting(charge, name, state,
                refunds.stream().flatMap(refund -> Adjustment.ofRefund(refund, event).stream()).map(this::asListed)
                        .toList(),
                null, "", false,
                refunds.stream().map(refund -> Label.of(refund, event)).toList(), time);
    }

    /** If a capture has refunded just the rest, and nothing else is refunded, the refund that its event lists is the release. */
    private Adjustment asListed(Adjustment refund) {
        boolean isRelease = state.release() == ChargeState.Release.CERTAIN && state.refunded() == state.rest()
                && refund.amount() == state.rest() && refund.type() == Fact.Type.REFUND_SUCCEEDED;
        return isRelease ? refund.learning(new Adjustment.Origin(Adjustment.Nature.RELEASE, 0, "", "")) : refund;
    }

    private static Sighting ofIntent(JsonNode intent, Envelope event) {
        ChargeState state = ChargeState.ofIntent(intent, event);
        String charge = state.declined() ? Envelope.idOf(intent.at("/last_payment_error/charge")) : "";
        boolean blamed = !charge.isEmpty();
        if (charge.isEmpty()) charge = Envelope.idOf(intent.path("latest_charge"));
        if (charge.isEmpty()) charge = Envelope.idOf(intent.at("/charges/data/0"));
        // An intent can end with no charge at all. That is an attempt of its own, and must not end another.
        if (charge.isEmpty() && state.failed()) charge = Envelope.idOf(intent);
        // Until the next attempt has made a charge, the latest is that of the attempt before.
        if (BETWEEN_CHARGES.contains(intent.path("status").stringValue("")) && !state.declined()
                && state.stage() == ChargeState.Stage.AUTHORIZED) {
            charge = "";
        }
        // A decline may have made no charge, and its label then says nothing of the latest.
        return new Sighting(charge, state.isMereDecline() ? null : PaymentName.in(intent), state, List.of(), null,
                Envelope.idOf(intent), blamed, List.of(), event.time());
    }

    private static Sighting ofAdjustment(JsonNode object, List<Adjustment> adjustments, RefundNotes.@Nullable Turn turn,
            Envelope event) {
        JsonNode reference = object.path("charge");
        Sighting charge = reference.isObject()
                ? ofCharge(reference, event.fetched())
                : ofFetched(Envelope.idOf(reference), List.of(), event);
        return new Sighting(charge.charge, charge.name, charge.state, adjustments, turn, "", false,
                List.of(Label.of(object, event)), event.time());
    }
}
