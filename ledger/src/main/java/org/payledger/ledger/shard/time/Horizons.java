package org.payledger.ledger.shard.time;

import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.Recovery;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * A shard's part in the horizon that all share from cluster version 6. Keys still age by its own gaps, but it forgets
 * them only when it is told to. So no shard has passed a key that another still keeps, and may yet hand over.
 *
 * @param founding whether the shard had slots when the ledger was made
 */
public record Horizons(Header header, OwnedSlots ownedSlots, Recovery recovery, boolean founding) {
    /** Comes before the header takes up a log entry's rules. What earlier rules have forgotten stays so. */
    public void enter(RuleVersion version) {
        if (version.atLeast(RuleVersion.V0_6) && !header.follows(RuleVersion.V0_6)) header.ageing.share(header.clock);
    }

    /**
     * A shard that has never had a slot has made no reservation, and holds nothing back. One that has given all its slots away
     * still counts, since their target may have answered before it had them.
     */
    public Reply answer() {
        long own = founding || ownedSlots.hasChanged() ? header.ageing.lifeAgo(header.clock) : Long.MAX_VALUE;
        return new Reply.Horizon(own, header.ageing.floor(), recovery.shardsKnown());
    }

    public Reply forgetBefore(long time) {
        if (!header.follows(RuleVersion.V0_6)) return Reply.LATER;
        header.ageing.forgetBefore(time);
        return Reply.OK;
    }
}
