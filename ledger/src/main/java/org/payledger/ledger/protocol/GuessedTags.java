package org.payledger.ledger.protocol;

import java.util.stream.IntStream;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;

/**
 * Before 0.3.0 no result kept its key's slot, and nothing tells such a result from one of 0.3.0. So the search for lost
 * reservations guesses the tags of both. A guess is stored like any other reservation, and does no harm to a request, since none looks
 * for a reservation in a slot that is not its key's.
 */
public final class GuessedTags {
    private GuessedTags() {}

    /** Refunds, voids and reversals bear no prefix in any release, but what they name does from 0.4.0 on. */
    public static boolean arePossibleFor(Recorded recorded) {
        return KeyHash.NO_PREFIX == switch (recorded.cause()) {
            case Cause.Refund refund -> refund.payment().keyPrefix();
            case Cause.HoldEnd end -> end.hold().keyPrefix();
            case Cause.Reversal reversal -> reversal.reverses().keyPrefix();
            default -> recorded.transaction().keyPrefix();
        };
    }

    /** The slots that a search may guess for a transaction's key. */
    public static IntStream slotsOf(Recorded recorded) {
        return arePossibleFor(recorded)
                ? recorded.entries().stream().map(Entry::account).mapToInt(SlotMap::slotOf)
                : IntStream.empty();
    }
}
