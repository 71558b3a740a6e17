package org.payledger.client.model;

import org.jspecify.annotations.Nullable;

/** An account's status after an update, and its payout terms if the update set them. */
public record AccountUpdate(String id, String kind, String currency, Account.Status status,
        @Nullable PayoutTerms terms) {}
