package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a shard with no quorum answers the force request for another: through its copy that is to be forced.
 *
 * @param forceRequest the id of that copy's own force request
 * @param whole its milestones with all of its {@link Tail}
 * @param kept the same with what it keeps of that, or null until it knows
 * @param accepted the force requests of the other copies beside which it has passed every check
 */
public record Candidacy(long forceRequest, List<Deed> deeds, List<Tail.Lapse> lapses, List<NewRow> rows,
        Milestones whole,
        @Nullable Milestones kept, List<Long> accepted) {
    public int shard() {
        return whole.shard();
    }
}
