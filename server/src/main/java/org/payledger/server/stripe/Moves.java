package org.payledger.server.stripe;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a charge came to its present name.
 *
 * @param former the names that it has left, since they meant no payment
 * @param leftKey one of those under which its notices wait, or empty
 * @param failedBy the event that failed the charge under that key, or empty if none has yet
 */
record Moves(List<PaymentName> former, String leftKey, String failedBy) {
    static final Moves NONE = new Moves(List.of(), "", "");

    Moves leaving(PaymentName name) {
        return new Moves(Stream.concat(former.stream(), Stream.of(name)).distinct().toList(), leftKey, failedBy);
    }

    Moves withNoticesUnder(String key) {
        return new Moves(former, key, "");
    }

    /** A repeat of that event fails it again, since a forced quorum may have lost the failure. */
    boolean isUnfinishedAt(Envelope event) {
        return !leftKey.isEmpty() && (failedBy.isEmpty() || failedBy.equals(event.name()));
    }

    Moves finishedBy(Envelope event) {
        return new Moves(former, leftKey, event.name());
    }
}
