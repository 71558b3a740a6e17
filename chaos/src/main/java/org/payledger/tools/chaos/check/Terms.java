package org.payledger.tools.chaos.check;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Views;

/**
 * What a payment was for.
 *
 * @param customer empty if a card payment names none
 */
record Terms(@Nullable String processor, String customer, List<Views.Split> splits, String currency,
        Views.Flags flags) {
    /** @param splits empty if the payment has one merchant */
    static Terms of(@Nullable String processor, String customer, Views.Split whole, List<Views.Split> splits,
            String currency, Views.Flags flags) {
        return new Terms(processor, customer, splits.isEmpty() ? List.of(whole) : splits, currency, flags);
    }

    static Terms of(Operation.Pay pay) {
        return of(pay.processor(), pay.customer(), new Views.Split(pay.merchant(), pay.amount(), pay.fee()),
                pay.splits(), pay.currency(), pay.flags());
    }

    static Terms of(Operation.PlaceHold hold, Operation.Capture capture) {
        return of(hold.processor(), hold.customer(), new Views.Split(hold.merchant(), capture.amount(), capture.fee()),
                capture.splits(), hold.currency(), capture.flags());
    }

    static Terms of(Views.Payment shown) {
        return of(shown.processor(), Objects.requireNonNullElse(shown.customer(), ""),
                new Views.Split(Objects.requireNonNullElse(shown.merchant(), ""), shown.amount(), shown.fee()),
                Objects.requireNonNullElse(shown.splits(), List.of()), shown.currency(),
                new Views.Flags(shown.keepFee(), shown.confirmed()));
    }

    String payer() {
        return processor == null ? customer : "processor:" + processor + ":" + currency;
    }

    long amount() {
        return splits.stream().mapToLong(Views.Split::amount).sum();
    }

    long fee() {
        return splits.stream().mapToLong(Views.Split::fee).sum();
    }

    List<String> merchants() {
        return splits.stream().map(Views.Split::merchant).toList();
    }

    /** Those that list it. */
    List<String> parties() {
        return Stream.concat(Stream.of(customer), merchants().stream()).filter(party -> !party.isEmpty()).toList();
    }
}
