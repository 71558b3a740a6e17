package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A home's record of another part.
 *
 * @param epoch rises each time that the shard is allowed to post, so that a retired part needs fresh permission
 * @param frozen the final sums of a retired part, which has no rights; readers need not visit it
 */
public record Link(int shard, long epoch, Counters counters, @Nullable Frozen frozen) {
    /** @param time no entry of the part is later */
    public record Frozen(Sums sums, long time) {}

    public Link with(Counters next) {
        return new Link(shard, epoch, next, frozen);
    }
}
