package org.payledger.ledger.protocol;

/**
 * A stretch of a shard's journal that leaves the nodes as one {@link Volume}. A seal follows it.
 *
 * @param time of its last record
 * @param frozenPosition the journal's last when the era was frozen. The volume holds its transactions' rows as they were then
 * @param frozenTime the shard's at that moment, which tells it from an era that a forced quorum has lost
 */
public record Era(long first, long last, long time, long frozenPosition, long frozenTime) {
    public boolean covers(long position) {
        return position >= first && position <= last;
    }
}
