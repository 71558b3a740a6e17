package org.payledger.ledger.shard.accounts;

/** What may stop a debit. */
public enum Debit {
    /** A lack of funds, or the account's status. */
    VOLUNTARY,
    /** Only a lack of funds. */
    REFUND,
    /** The same, but a part that has the funds asks no home about debts. Nearly every refund gives back a fee. */
    FEE,
    /** Nothing, so the account borrows what it lacks. */
    FORCED
}
