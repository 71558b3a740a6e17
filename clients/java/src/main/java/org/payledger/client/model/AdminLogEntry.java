package org.payledger.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One act of administration.
 *
 * @param actor the id of the API key that asked for it, or null for a node that joined with a token
 * @param action such as {@code api_key.create}
 * @param clock what the nodes' clocks said, if ledger time had not followed them
 */
public record AdminLogEntry(Instant time, @Nullable String actor, String action, String subject,
        @Nullable Instant clock) {}
