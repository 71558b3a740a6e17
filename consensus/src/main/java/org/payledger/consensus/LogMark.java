package org.payledger.consensus;

import org.payledger.codec.Fixed;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;

/**
 * A place in a group's committed log. With the state as of that place, it is all that a replica needs to go on from there.
 *
 * @param lineageId with {@code forcedQuorums}, names the history. Indexes and terms can be compared only within one
 * @param lineageFrom the last index that the latest forced quorum kept
 * @param hash of the entry at this index and all before it
 * @param members the group's, in a form that means something only to this module
 */
public record LogMark(int forcedQuorums, long lineageId, long lineageFrom, long term, long index, @Fixed long hash,
        byte[] members) {
    /** Before the first entry of a group that has never been forced. */
    public static final LogMark START = new LogMark(Lineage.FIRST.forcedQuorums(), Lineage.FIRST.id(), 0, 0, 0, 0,
            Membership.NONE.encode());

    /** The place after the next entry. */
    public LogMark after(LogEntry entry) {
        return new LogMark(forcedQuorums, lineageId, lineageFrom, entry.term(), index + 1, entry.hash(),
                entry.kind() == Entry.Kind.MEMBERS.ordinal() ? entry.data() : members);
    }

    /** Whether an entry's hash shows that it comes straight after this place. */
    public boolean isFollowedBy(LogEntry entry) {
        return new Entry(new Position(entry.term(), index + 1, entry.hash()), Entry.Kind.values()[entry.kind()],
                entry.data())
                .follows(new Position(term, index, hash));
    }

    public Arbiter.History history() {
        return new Arbiter.History(forcedQuorums, lineageId);
    }

    public boolean sharesLineageWith(LogMark other) {
        return forcedQuorums == other.forcedQuorums && lineageId == other.lineageId;
    }
}
