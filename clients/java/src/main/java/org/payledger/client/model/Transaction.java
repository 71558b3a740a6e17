package org.payledger.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One record of the journal. Its entries sum to zero in each currency; a change of state alone has none.
 *
 * @param reversedBy only in a look-up by id
 * @param pending by how much it changes each account's pending money, if it does
 * @param account the answer that an account's creation or update got
 * @param actor the id of the API key whose attempt was executed. The answer to a write has none
 * @param keepFee like {@code confirmed}, true for a payment that was made with it, and otherwise null
 */
public record Transaction(String id, String type, Instant time, List<Entry> entries, Map<String, String> metadata,
        @Nullable String payment, @Nullable Fact fact, @Nullable String hold, @Nullable String reverses,
        @Nullable String reversedBy, @Nullable String reference, @Nullable String processor,
        @Nullable List<Entry> pending, @Nullable JsonNode account, @Nullable String actor,
        @Nullable Boolean keepFee, @Nullable Boolean confirmed) {
    /**
     * What the processor said.
     *
     * @param trusted false if its account was not known to speak for the payment, and otherwise null
     * @param movements how often money has moved for a dispute, if this fact replaces its earlier ones
     * @param amountWithdrawn what the processor has taken for a won dispute since its win, if anything
     */
    public record Fact(String type, @Nullable String refund, @Nullable String dispute, @Nullable Long amount,
            @Nullable String charge, @Nullable String processorAccount, @Nullable Long amountCaptured,
            @Nullable Long amountReinstated, @Nullable String refundRequest, @Nullable Instant chargeCreated,
            @Nullable Boolean trusted, @Nullable Long chargeAmount, @Nullable Long movements,
            @Nullable Long amountWithdrawn) {}
}
