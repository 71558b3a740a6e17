package org.payledger.server.stripe;

import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import tools.jackson.databind.JsonNode;

/**
 * What events say of a charge itself. They may be joined in any order. Amounts are in ISO
 * minor units, and a number that is not known is 0.
 *
 * @param currency empty until some event has described the charge
 * @param created in microseconds. Until the charge itself has been seen, it is the time of an event about it, which is later
 * @param declined whether the attempt failed. That ends a payment only if the money had been under way
 * @param refunded the largest running total of refunds
 * @param captureRequest the API request that made the final capture, or empty
 * @param booked present if it has failed after Stripe had made a balance transaction for it
 */
record ChargeState(String currency, long amount, long captured, long created, Stage stage, boolean declined,
        long refunded, Release release, String captureRequest, @Since(9) @Nullable Boolean booked) {
    static final ChargeState UNKNOWN = new ChargeState("", 0, 0, 0, Stage.AUTHORIZED, false, 0, Release.UNKNOWN, "",
            null);

    /** Stripe books these when it submits them, and learns days later whether they were paid. */
    private static final Set<String> DEBITS = Set.of("ach_debit", "acss_debit", "au_becs_debit", "bacs_debit",
            "nz_bank_account", "payto", "sepa_debit", "sofort", "us_bank_account");

    /** Stored by ordinal. A later constant supersedes an earlier one. */
    enum Stage {
        AUTHORIZED, PROCESSING, COLLECTED, ENDED
    }

    /**
     * Whether Stripe made a refund of the part that was not captured, as it does for a capture under an API version
     * before 2025-03-31. Stored by ordinal, and a later constant is the better evidence.
     */
    enum Release {
        UNKNOWN, NONE, LIKELY, NONE_AFTER_SEVERAL_CAPTURES, CERTAIN
    }

    static ChargeState ofCharge(JsonNode charge, Envelope event) {
        String status = charge.path("status").stringValue("");
        boolean declined = status.equals("failed") || event.is("charge.failed");
        boolean pending = !declined && (status.equals("pending") || event.is("charge.pending"));
        boolean closed = charge.path("captured").booleanValue(false);
        long amount = StripeMoney.orZero(charge, "amount");
        // A debit reads as captured while it is pending, and even after it has failed.
        long captured = declined || pending
                ? 0
                : charge.hasNonNull("amount_captured")
                        ? StripeMoney.orZero(charge, "amount_captured")
                        : closed ? amount : 0;
        boolean booked = declined
                && (charge.hasNonNull("balance_transaction") || charge.hasNonNull("failure_balance_transaction"));
        Stage stage;
        if (declined) {
            boolean begun = booked || DEBITS.contains(charge.at("/payment_method_details/type").stringValue(""));
            // With an intent, the customer may simply try another card.
            stage = !charge.hasNonNull("payment_intent") ? Stage.ENDED : begun ? Stage.PROCESSING : Stage.AUTHORIZED;
        } else if (pending) {
            stage = Stage.PROCESSING;
        } else if (closed || captured > 0) {
            stage = Stage.COLLECTED;
        } else {
            boolean released = event.is("charge.expired") || charge.path("refunded").booleanValue(false);
            stage = released ? Stage.ENDED : Stage.AUTHORIZED;
        }
        long refunded = StripeMoney.orZero(charge, "amount_refunded");
        long created = Envelope.micros(charge.path("created"));
        boolean atCapture = event.is("charge.captured");
        Release release = atCapture
                ? releaseAtCapture(charge, event.before(), amount - captured)
                : !closed && captured > 0 ? Release.NONE_AFTER_SEVERAL_CAPTURES : Release.UNKNOWN;
        return new ChargeState(StripeMoney.currency(charge), amount, captured, created == 0 ? event.time() : created,
                stage, declined, refunded, release, atCapture ? event.request() : "", booked ? true : null);
    }

    private static Release releaseAtCapture(JsonNode charge, JsonNode before, long rest) {
        long refunded = StripeMoney.orZero(charge, "amount_refunded");
        String currency = StripeMoney.currency(charge);
        if (before.hasNonNull("amount_refunded")
                && refunded - StripeMoney.amount(before, "amount_refunded", currency) == rest) {
            return Release.CERTAIN;
        }
        if (before.path("amount_captured").longValue(0) > 0 || (before.isObject()
                && charge.at("/payment_method_details/card/multicapture/status").stringValue("").equals("available"))) {
            return Release.NONE_AFTER_SEVERAL_CAPTURES;
        }
        return refunded >= rest ? Release.LIKELY : Release.NONE;
    }

    /** An intent as an attempt of its own. */
    static ChargeState ofIntent(JsonNode intent, Envelope event) {
        String status = intent.path("status").stringValue("");
        boolean succeeded = status.equals("succeeded") || event.is("payment_intent.succeeded");
        boolean canceled = status.equals("canceled") || event.is("payment_intent.canceled");
        long received = StripeMoney.orZero(intent, "amount_received");
        // Canceling after some of several captures releases only the rest.
        boolean kept = canceled && received > 0;
        boolean declined = !succeeded && !kept
                && (event.is("payment_intent.payment_failed") || intent.hasNonNull("last_payment_error"));
        Stage stage;
        if (canceled && !kept) {
            stage = Stage.ENDED;
        } else if (succeeded || (received > 0 && !declined)) {
            stage = Stage.COLLECTED;
        } else if (declined) {
            boolean booked = DEBITS.contains(intent.at("/last_payment_error/payment_method/type").stringValue(""));
            stage = booked ? Stage.PROCESSING : Stage.AUTHORIZED;
        } else {
            boolean processing = status.equals("processing") || event.is("payment_intent.processing");
            stage = processing ? Stage.PROCESSING : Stage.AUTHORIZED;
        }
        boolean collected = stage == Stage.COLLECTED;
        // An intent may be abandoned for longer than its key lives.
        long created = stage == Stage.ENDED ? Envelope.micros(intent.path("created")) : 0;
        return new ChargeState(StripeMoney.currency(intent), StripeMoney.orZero(intent, "amount"),
                collected ? received : 0, created == 0 ? event.time() : created, stage, declined, 0,
                collected && !succeeded ? Release.NONE_AFTER_SEVERAL_CAPTURES : Release.UNKNOWN, "", null);
    }

    /** What an intent in this state shows of its latest charge. Its own amount may have changed since, and it may be much older. */
    ChargeState ofLatestCharge(long eventTime) {
        Release rest = release == Release.UNKNOWN && captured > 0 && captured >= amount ? Release.NONE : release;
        return new ChargeState(currency, 0, captured, eventTime, stage, declined, refunded, rest, captureRequest,
                booked);
    }

    /** @param other what one more object says */
    ChargeState join(ChargeState other) {
        // An authorisation may be lowered, so the charge's amount at a capture supersedes any from before.
        long authorised = other.showsCapture()
                ? other.amount
                : showsCapture() ? amount : Math.max(amount, other.amount);
        return new ChargeState(currency.isEmpty() || (amount == 0 && other.amount > 0) ? other.currency : currency,
                authorised,
                Math.max(captured, other.captured),
                created == 0 || (other.created != 0 && other.created < created) ? other.created : created,
                stage.compareTo(other.stage) >= 0 ? stage : other.stage, declined || other.declined,
                Math.max(refunded, other.refunded), release.compareTo(other.release) >= 0 ? release : other.release,
                captureRequest.isEmpty() ? other.captureRequest : captureRequest,
                booked == null ? other.booked : booked);
    }

    ChargeState beforeVersion9() {
        return new ChargeState(currency, amount, captured, created, stage, declined, refunded, release, captureRequest,
                null);
    }

    private boolean showsCapture() {
        return captured > 0 && amount > 0;
    }

    /** A cancellation gives the amount, currency and time of its intent, which may not be those of the charge. */
    ChargeState withoutCancellation() {
        return new ChargeState("", 0, captured, 0, Stage.AUTHORIZED, declined, refunded, release, captureRequest,
                booked);
    }

    boolean failed() {
        return stage == Stage.ENDED || (declined && stage != Stage.AUTHORIZED);
    }

    /** Whether it was declined before any money was under way, which ends no payment. */
    boolean isMereDecline() {
        return declined && !failed();
    }

    /** Whether Stripe has booked money for it, and has not taken it back. */
    boolean holdsMoney() {
        return stage != Stage.AUTHORIZED && !failed();
    }

    /**
     * Whether it is known what it has collected: a total, or nothing since it failed. Until then any report of money would
     * confirm an amount that Stripe never stated.
     */
    boolean hasOutcome() {
        return captured > 0 || failed();
    }

    /** Whether it is said to be collected, and no event has said for how much. */
    boolean lacksTotal() {
        return stage == Stage.COLLECTED && !hasOutcome();
    }

    /** The part of a collected charge that was not captured. */
    long rest() {
        return captured == 0 ? 0 : Math.max(0, amount - captured);
    }

    boolean restWasRefunded() {
        return release == Release.LIKELY || release == Release.CERTAIN;
    }

    boolean restWasNotRefunded() {
        return release == Release.NONE || release == Release.NONE_AFTER_SEVERAL_CAPTURES;
    }

    /** A failure bears the total that it takes back, so that a report must have rows for both. */
    Optional<Notice> notice(Charge charge) {
        if (failed()) return Optional.of(new Notice.Failed(booked == null || captured > 0 ? charge : charge.inFull()));
        if (stage == Stage.AUTHORIZED || lacksTotal()) return Optional.empty();
        return Optional.of(stage == Stage.PROCESSING ? new Notice.Processing(charge) : new Notice.Captured(charge));
    }
}
