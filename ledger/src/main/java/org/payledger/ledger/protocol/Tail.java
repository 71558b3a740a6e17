package org.payledger.ledger.protocol;

import java.util.List;
import org.payledger.ledger.model.KeyHash;

/**
 * What a copy's last log entries would do, which it does not know to be committed.
 *
 * @param forceRequest the id of the request to force it
 * @param after the shard's time before them
 * @param milestones the copy's, if it keeps none of the entries, one of them, and so on
 */
public record Tail(long forceRequest, long after, List<Deed> deeds, List<Lapse> lapses, List<NewRow> rows,
        List<Milestones> milestones) {
    /** A reservation that an entry asks to replace, since its executor had answered that it would give it no result. */
    public record Lapse(KeyHash key, long time) {}

    public int shard() {
        return milestones.getFirst().shard();
    }

    public int entries() {
        return milestones.size() - 1;
    }
}
