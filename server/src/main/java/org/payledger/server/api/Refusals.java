package org.payledger.server.api;

import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Refusal;
import org.payledger.server.http.Problem;

/** The status and wording of each of the ledger's refusals. A recorded one replays byte for byte, so none may be reworded. */
final class Refusals {
    private Refusals() {}

    static Problem problem(Refusal.Reason reason) {
        return problem(Refusal.of(reason));
    }

    static Problem noAccount(String id) {
        return problem(new Refusal(Refusal.Reason.ACCOUNT_NOT_FOUND, Syntax.isAccount(id) ? id : ""));
    }

    static Problem problem(Refusal refusal) {
        String account = refusal.subject().isEmpty() ? "the account" : "account '" + refusal.subject() + "'";
        String detail = switch (refusal.reason()) {
            case INSUFFICIENT_FUNDS -> account + " has too little available";
            case ACCOUNT_NOT_FOUND -> account + " does not exist";
            case PAYMENT_NOT_FOUND -> "there is no such payment";
            case HOLD_NOT_FOUND -> "there is no such hold";
            case TRANSACTION_NOT_FOUND -> "there is no such transaction";
            case CURRENCY_MISMATCH -> account + " is in another currency";
            case WRONG_ACCOUNT_KIND -> account + " is not of the kind that its field needs";
            case IDEMPOTENCY_KEY_EXPIRED -> "this key was first sent too long ago, and its request was never applied";
            case IDEMPOTENCY_KEY_REUSED -> refusal.equals(Refusal.MOVED_ANOTHER_AMOUNT)
                    ? "this key has moved another amount than 'exactly'; look it up with GET /v1/keys"
                    : "this key belongs to another request";
            case ACCOUNT_EXISTS -> account + " exists with another definition";
            case HOLD_ENDED -> "the hold has been captured or voided, or has expired";
            case CAPTURE_EXCEEDS_HOLD -> "amount is more than the hold";
            case REFUND_EXCEEDS_PAYMENT -> "amount is more than what is left of the payment";
            case REFUND_EXISTS -> refusal.equals(Refusal.MAY_BE_REPORTED)
                    ? "the request has no id and may be a refund that the processor has reported; give 'refund' that one's id, or a new refund's own"
                    : "the payment already has a refund with this id";
            case TOO_MANY_REFUNDS ->
                "the payment has " + Operation.Refund.MAX_PER_PAYMENT + " refunds and disputes already";
            case NOT_REVERSIBLE -> "only a transfer or a transaction of several legs can be reversed";
            case ACCOUNT_BLOCKED -> account + " is blocked from debits";
            case ID_LOST -> Refusal.ID_LOST_ADVICE;
            case ALREADY_REVERSED -> "the transaction has been reversed already";
        };
        int status = switch (refusal.reason()) {
            case INSUFFICIENT_FUNDS -> 402;
            case ACCOUNT_NOT_FOUND, PAYMENT_NOT_FOUND, HOLD_NOT_FOUND, TRANSACTION_NOT_FOUND -> 404;
            default -> 422;
        };
        return new Problem(status, Documents.word(refusal.reason()), detail);
    }
}
