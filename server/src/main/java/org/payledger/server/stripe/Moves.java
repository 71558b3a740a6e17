package org.payledger.server.stripe;

import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.model.Notice;

/**
 * How a charge came to its present name.
 *
 * @param former the names that it has left, since they meant no payment
 * @param refused the notices that were sent under an id which the ledger never issued, as their exceptions describe them
 * @param leftKey a former key under which its notices wait, or empty
 * @param failedBy the event that failed the charge under that key, or empty if none has yet
 */
record Moves(List<PaymentName> former, List<String> refused, String leftKey, String failedBy) {
    static final Moves NONE = new Moves(List.of(), List.of(), "", "");

    Moves leaving(PaymentName name) {
        return new Moves(Stream.concat(former.stream(), Stream.of(name)).distinct().toList(), refused, leftKey,
                failedBy);
    }

    Moves refusing(List<Notice> notices) {
        return new Moves(former, Stream.concat(refused.stream(), notices.stream().map(Notice::describe)).distinct()
                .limit(ChargeFile.MAX_ENTRIES).toList(), leftKey, failedBy);
    }

    Moves withNoticesUnder(String key) {
        return new Moves(former, refused, key, "");
    }

    /** A repeat of that event fails it again, since a forced quorum may have lost the failure. */
    boolean isUnfinishedAt(Envelope event) {
        return !leftKey.isEmpty() && (failedBy.isEmpty() || failedBy.equals(event.name()));
    }

    Moves finishedBy(Envelope event) {
        return new Moves(former, refused, leftKey, event.name());
    }
}
