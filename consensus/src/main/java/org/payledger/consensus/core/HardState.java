package org.payledger.consensus.core;

/**
 * What a replica keeps on disk beside its entries.
 *
 * @param ballot the candidacy that it voted for in this term, or {@link #NO_BALLOT}
 * @param damaged whether it has known that it forgot something, and has not become sure since
 */
public record HardState(Lineage lineage, long term, long ballot, boolean damaged) {
    public static final long NO_BALLOT = 0;

    public HardState withDamage() {
        return new HardState(lineage, term, ballot, true);
    }
}
