package org.payledger.ledger.store;

/** A shard's tables. Stores may record a table's name, so names never change. */
public enum Table {
    /** Slot and key hash (18 bytes) to the key's reservation, and its result if both were made in one step. One insert per keyed request; nearly every get misses. */
    CLAIMS(true),
    /** Reservation time and key hash (24 bytes) to any other result. One insert per request that took two steps, nearly in order. */
    RESULTS(true),
    /** Slot and account id to this shard's sub-account. Read and rewritten by each posting. */
    ACCOUNTS(false),
    /** Slot and account id to the other shards that hold a part of the account. Only on its home. */
    SPANS(false),
    /** Account id and time to a journal position and balance, for every 32nd entry. Inserted once, read by range. */
    MARKS(false),
    /** A transaction's journal position (6 bytes) to what has happened to it since. Mostly recent positions. */
    STATES(false),
    /** Slot and key hash to facts that a release up to 0.3.0 parked. They move to {@link #NOTICES}. */
    PARKED(false),
    /** Slot and account id of each account that owes. */
    DEBTS(false),
    /** Expiry time and position of each open hold, and then the same by account. */
    DEADLINES(false),
    /** Matters for an operator by digest, and lists of the open and the closed ones by time. */
    EXCEPTIONS(false),
    /** Small named values: the shard's own header, rewritten by every log entry, and cluster-wide settings. */
    REGISTERS(false),
    /** A payment's journal position to each of its refunds and disputes, its pairs, its charges' files, and its older timeline. */
    PAYMENT_PARTS(false),
    /** Each key that has notices waiting for its payment, and each such notice by arrival and by digest. */
    NOTICES(false),
    /** Period, slot and half a key hash (12 bytes) for each use of a key, from cluster version 5. One insert per keyed request. */
    KEY_USES(false),
    /** Slot and key hash to whether the key has been used before, from cluster version 6. One insert per key that notices name, once keys expire. */
    KEY_FINDINGS(true),
    /** A reference or a charge to each of its transactions, and a time to the journal's sums by then, from cluster version 6. Inserted once, read by range. */
    INDEXES(false),
    /** A processor's account and charge to its payment, or to its file while it has none, from cluster version 6. Half the gets miss. */
    CHARGES(false),
    /** A position to the record and rows of an old transaction that is still in use, from cluster version 6. */
    THAWED(false),
    /** A slot, the first bits of a key hash and a list's place to a filter of old uses, from cluster version 6. Inserted once, read by range. */
    USE_FILTERS(false),
    /** Any journal position, and a time, to the uses of one filter, from cluster version 6. */
    USE_LISTS(false),
    /** Slot, account id and a day's place among 200 to what gives a merchant's sales of that day, from cluster version 8. It never moves. */
    SALES(false);

    private final boolean expires;

    Table(boolean expires) {
        this.expires = expires;
    }

    /** Whether rows leave by age, as {@link Store#advance} describes. Such rows are never deleted singly. */
    public boolean expires() {
        return expires;
    }

    /** Whether each key starts with a journal position of six bytes, so that the row {@linkplain Store#evict leaves} with that record. */
    public boolean isByPosition() {
        return this == STATES || this == PAYMENT_PARTS || this == USE_LISTS;
    }
}
