package org.payledger.server.stripe;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;

/**
 * How a charge came to its present name.
 *
 * @param former the names that it has left, since they meant no payment, and a key whose payment came long after it
 * @param refused the notices that were sent under a name which meant no payment, as their exceptions describe them
 * @param leftKey a former key under which its notices wait, or empty
 * @param failedBy the event that failed the charge under that key, or empty if none has yet
 * @param byCancellation whether its name is that of its intent's cancellation, and no debit's event has given one
 * @param generation a ledger time that grows with each step of a move. Notices under a key bear it, which dates them for its shard
 * @param target the name that it moves to, if the shard of its present key lets it. No notice is sent until that is decided
 */
record Moves(List<PaymentName> former, List<String> refused, String leftKey, String failedBy, boolean byCancellation,
        @Since(8) @Nullable Long generation, @Since(8) @Nullable PaymentName target) {
    static final Moves NONE = new Moves(List.of(), List.of(), "", "", false, null, null);

    /** Begins the next generation, in which it waits to move to a name, or to none. */
    Moves towards(@Nullable PaymentName name, long now) {
        return new Moves(former, refused, leftKey, failedBy, byCancellation, timeAfter(now), name);
    }

    /** A departure that is later than any notice so far, and fails even a payment that has the charge. */
    Charge.Move finalDeparture(long now) {
        return generation == null
                ? Charge.Move.beforeVersion8(now, true)
                : new Charge.Move(timeAfter(now), true, false);
    }

    private long timeAfter(long now) {
        return generation == null ? now : Math.max(now, generation + 1);
    }

    Moves leaving(PaymentName name) {
        return new Moves(Stream.concat(former.stream(), Stream.of(name)).distinct().toList(), refused, leftKey,
                failedBy, byCancellation, generation, target);
    }

    Moves refusing(List<Notice> notices) {
        return new Moves(former, Stream.concat(refused.stream(), notices.stream().map(Notice::describe)).distinct()
                .limit(ChargeFile.MAX_ENTRIES).toList(), leftKey, failedBy, byCancellation, generation, target);
    }

    Moves withNoticesUnder(String key) {
        return new Moves(former, refused, key, "", byCancellation, generation, target);
    }

    boolean isUnfinished() {
        return !leftKey.isEmpty() && failedBy.isEmpty();
    }

    /** A repeat of that event fails it again, since a forced quorum may have lost the failure. */
    boolean isUnfinishedAt(Envelope event) {
        return !leftKey.isEmpty() && (failedBy.isEmpty() || failedBy.equals(event.name()));
    }

    Moves finishedBy(Envelope event) {
        return new Moves(former, refused, leftKey, event.name(), byCancellation, generation, target);
    }

    Moves namedByCancellation(boolean alone) {
        return new Moves(former, refused, leftKey, failedBy, alone, generation, target);
    }
}
