package org.payledger.ledger.gateway.operations;

import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.UncheckedStop;

/** What a shard's last reply to a keyed request means to its caller. */
final class Outcomes {
    private Outcomes() {}

    /** @throws Unavailable if the reply decides nothing */
    static Outcome<Recorded> of(Reply reply) {
        return switch (reply) {
            case Reply.Posted(Recorded recorded, boolean replayed) -> new Outcome.Applied<>(recorded, replayed);
            case Reply.Refused(Refusal refusal, boolean replayed) -> new Outcome.Refused<>(refusal, replayed);
            case Reply.Lost _ -> throw Unavailable.ofLostId();
            case Reply.PutOff putOff -> throw Unavailable.whileResending(putOff.withheld());
            case Reply.ClocksUnchecked _ -> throw new Unavailable("only the clocks tell how long the hold's shard was"
                    + " stopped; its capture waits until an operator has checked them and run " + UncheckedStop.CHECK,
                    false);
            case Reply.MayBeRelease _ -> throw new Unavailable("this may be Stripe's release of the uncaptured amount,"
                    + " which must not be recorded; it waits for the charge's other events, or an edit of its metadata",
                    false);
            case Reply.Lapsed _ -> throw new Unavailable("the ledger's clock is jumping", false);
            case Reply.Leapt _ -> throw new Unavailable(
                    "the hold's expiry time may have passed during a stop or a jump of the clocks; the hold can still be voided",
                    false);
            default -> throw Unavailable.expiring();
        };
    }

    /** Gives a payment's short reply its record. */
    static Reply inFull(Reply reply, int shard, KeyHash key, Operation operation) {
        return reply instanceof Reply.Paid paid
                ? new Reply.Posted(paid.recorded(shard, key.prefix(), (Operation.Payment) operation), false)
                : reply;
    }
}
