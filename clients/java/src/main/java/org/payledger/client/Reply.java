package org.payledger.client;

import java.net.URI;
import java.util.Set;
import java.util.function.Predicate;
import org.payledger.client.model.Problem;
import tools.jackson.databind.JsonNode;

/**
 * The result of one attempt at one request.
 *
 * @param status the HTTP status, or 0 if there was no answer from the ledger
 * @param copied whether the attempt was sent to a second node too
 * @param markedRecorded whether the node said that this is the refusal which a key has recorded
 */
record Reply(URI node, int status, JsonNode body, boolean replayed, boolean copied, boolean markedRecorded) {
    /** A code that is missing here, as one of a later server may be, errs on the side of not paying twice. */
    private static final Set<String> RECORDED = Set.of("insufficient_funds", "account_not_found", "payment_not_found",
            "hold_not_found", "transaction_not_found", "currency_mismatch", "wrong_account_kind",
            "idempotency_key_expired", "hold_ended", "capture_exceeds_hold", "refund_exceeds_payment", "refund_exists",
            "too_many_refunds", "not_reversible", "already_reversed", "account_blocked",
            "account_exists", "id_lost");

    /** Keeps an answer only if it is the ledger's. A gateway's says nothing of the outcome, whatever its status. */
    static Reply of(URI node, int status, JsonNode body, boolean replayed, Predicate<JsonNode> isAnswer) {
        boolean ours = status / 100 == 2 ? isAnswer.test(body) : status >= 400 && Json.isProblem(body);
        return ours ? new Reply(node, status, body, replayed, false, false) : foreign(node, status);
    }

    static Reply foreign(URI node, int status) {
        return none(node, "unreadable_answer", node + " answered " + status + ", but not as the ledger does");
    }

    static Reply none(URI node, String code, String detail) {
        return new Reply(node, 0, Json.MAPPER.createObjectNode().put("code", code).put("detail", detail), false, false,
                false);
    }

    static Reply late(URI node) {
        return none(node, "timeout", node + " did not answer in time");
    }

    Reply asCopied() {
        return new Reply(node, status, body, replayed, true, markedRecorded);
    }

    Reply marked(boolean asRecorded) {
        return new Reply(node, status, body, replayed, copied, asRecorded);
    }

    boolean answered() {
        return status != 0;
    }

    boolean succeeded() {
        return status / 100 == 2;
    }

    /** Whether the node said no, and would say it again. That alone says nothing of earlier attempts. */
    boolean rejected() {
        return problem().isRejection() && !body.path("retryable").booleanValue();
    }

    /** Whether the no comes from the ledger's state, so that every node would give it. */
    boolean rejectedByLedger() {
        return rejected()
                && (status == 402 || status == 422 || (status == 404 && !problem().code().equals("not_found")));
    }

    /** Whether the answer to a write is kept under its key, so that no attempt with that key has paid or can pay. */
    boolean recorded() {
        return rejectedByLedger() && RECORDED.contains(problem().code());
    }

    Problem problem() {
        return new Problem(status, body.path("code").asString(""), body.path("detail").asString(""));
    }
}
