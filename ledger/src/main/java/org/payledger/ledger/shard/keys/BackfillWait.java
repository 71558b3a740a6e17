package org.payledger.ledger.shard.keys;

import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.Recovery;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Any shard's {@code Backfill} may still bring this one an earlier use of a key. So from cluster version 6, it takes no notice
 * by key and gives away no slot until its janitor has seen them all end. That is logged after every use that they brought, so a
 * forced quorum that loses one also brings the wait back.
 */
public final class BackfillWait {
    private final Rows<Rows.Present> rows;
    private final Header header;
    private final Recovery recovery;
    private final boolean added;
    private boolean waiting;

    /** @param added whether the shard is younger than its ledger, and so cannot tell at which version that began */
    public BackfillWait(Store store, Header header, Recovery recovery, boolean added) {
        this.added = added;
        rows = new Rows<>(store, Table.REGISTERS, Rows.Present.class);
        this.header = header;
        this.recovery = recovery;
        waiting = isOn(store);
    }

    public static boolean isOn(Store store) {
        return store.get(Table.REGISTERS, RowKeys.BACKFILL_WAIT) != null;
    }

    /** Call it before the header takes up a log entry's rules. */
    public void enter(RuleVersion version, boolean hasBackfill) {
        if (!header.follows(RuleVersion.V0_6) && version.atLeast(RuleVersion.V0_6) && header.clock > 0
                && (hasBackfill || added)) {
            waiting = true;
            rows.putEncoded(RowKeys.BACKFILL_WAIT);
        }
    }

    public boolean holdsBack(Command command) {
        return waiting && (command instanceof Command.DeliverByKey || command instanceof Command.CheckKey
                || command instanceof Command.SettleKey || command instanceof Command.BeginMove);
    }

    public Reply refusal() {
        return new Reply.Backfilling(recovery.forcedQuorums());
    }

    /** Once the shard's own pages have run out, tells its janitor to ask the others. */
    public Reply after(Reply page) {
        return page instanceof Reply.Absent && mayEnd() ? refusal() : page;
    }

    /** A mending may first have to start the other shards' walks again. */
    private boolean mayEnd() {
        return waiting && recovery.isSound();
    }

    public Reply end(Command.EndBackfill command) {
        if (!mayEnd() || command.forcedQuorums() != recovery.forcedQuorums()) return Reply.ABSENT;
        waiting = false;
        rows.delete(RowKeys.BACKFILL_WAIT);
        return Reply.OK;
    }
}
