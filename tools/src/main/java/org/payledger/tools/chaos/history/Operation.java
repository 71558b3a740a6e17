package org.payledger.tools.chaos.history;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Views.Entry;

/** One request. Two keyed operations are equal exactly when their keys and bodies are. */
public sealed interface Operation {
    /** Changes the ledger, so it is sent again until it has a final answer. */
    sealed interface Write extends Operation {}

    sealed interface Keyed extends Write {
        String key();
    }

    record OpenAccount(String id, String kind, String currency, long openingBalance,
            long creditLimit) implements Write {}

    /** Names the payment by its id or by its key. */
    record Notify(String event, @Nullable String payment, @Nullable String paymentKey, Fact fact) implements Write {}

    record Pay(String key, String customer, String merchant, long amount, long fee, String currency,
            @Nullable String note) implements Keyed {}

    record Transfer(String key, String from, String to, long amount, String currency) implements Keyed {}

    record MultiLeg(String key, List<Entry> legs) implements Keyed {}

    record Reverse(String key, String transaction) implements Keyed {}

    /** Without the processor's id for the refund, the ledger makes one up. */
    record Refund(String key, String payment, @Nullable String refund, long amount) implements Keyed {}

    record PlaceHold(String key, String customer, String merchant, long amount, String currency,
            long expiresInSeconds) implements Keyed {}

    record Capture(String key, String hold, long amount, long fee) implements Keyed {}

    record VoidHold(String key, String hold) implements Keyed {}

    record ReadAccount(String account, @Nullable Instant asOf) implements Operation {}

    record ReadPayment(String payment) implements Operation {}

    record ReadKey(String key) implements Operation {}

    record ReadHold(String hold) implements Operation {}

    record TakeSnapshot() implements Operation {}

    /** One page of a list, by its path and query. */
    record ReadPage(String path) implements Operation {}
}
