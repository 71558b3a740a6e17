package org.payledger.ledger.model;

import org.jspecify.annotations.Nullable;

/**
 * An entry of the administrative log, before a shard has written it as a {@link Cause.Administration}.
 *
 * @param action such as {@code api_key.create}
 * @param subject what it was done to. Any key can read it in the feed, so it holds no secret
 */
public record Act(@Nullable Actor actor, String action, String subject) {
    /** @param actor the number of an {@link Actor} */
    public static Act by(long actor, String action, String subject) {
        return new Act(Actor.of(actor), action, subject);
    }
}
