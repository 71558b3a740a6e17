package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.ORDERS;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.payledger.tools.chaos.history.Listing;

/** A program that follows the client's manual pays each of its orders at most once, and knows whether it did. */
final class OrderCheck {
    private OrderCheck() {}

    static void run(Listing.Order order, Payments payments, Findings findings) {
        List<String> made = order.keys().stream().map(key -> payments.withKey(key, 0)).filter(Objects::nonNull)
                .map(Payments.Known::id).toList();
        findings.expect(ORDERS, made.equals(Stream.ofNullable(order.payment()).toList()),
                () -> order + " was paid by " + made);
    }
}
