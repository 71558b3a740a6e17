package org.payledger.server.audit.findings;

/**
 * Something wrong with one replica.
 *
 * @param subject the account, transaction or part of the journal that it is about
 */
public record Finding(Kind kind, int node, int shard, String subject, String detail) {
    public enum Kind {
        /** A transaction, or a shard's stored totals, do not sum to zero. */
        UNBALANCED,
        /** An account's row differs from its entries. */
        BALANCE,
        /** The journal is not what was hashed when it was written. */
        CHAIN,
        /** Two replicas' journals differ. */
        DISAGREEMENT,
        /** An account can spend what it was never given. */
        RIGHTS,
        /** No key accounts for a transaction that needs one. */
        KEY,
        /** A record, row or file cannot be read. */
        UNREADABLE,
        /** Two replicas' rows differ. */
        DIVERGENCE,
        /** An account's kind, or what has happened to a transaction, is not stored as the journal has it. */
        STATE,
        /** An object of the archived history is damaged or missing. That is no replica's fault. */
        ARCHIVE
    }

    /** Whether a correct ledger can show this while a forced quorum has yet to be mended. */
    public boolean mayAwaitMending() {
        return kind == Kind.RIGHTS || kind == Kind.KEY;
    }

    public String sentence() {
        return "Node " + node + ", shard " + shard + ": " + subject + " " + detail + ".";
    }
}
