package org.payledger.tools.chaos.check;

/** What is checked. */
public enum Promise {
    ANSWERS("Every answer is one that the API allows"),
    ONE_RESULT("A key has one result, and rejects any other body"),
    ORDERS("A program that follows the client's manual pays no order twice"),
    DURABLE("Every acknowledged write is in the ledger, with the right entries"),
    ONCE("Nothing else is in the ledger, and nothing is there twice"),
    ZERO_SUM("Every transaction and snapshot sums to zero"),
    ORDER("Each shard's order agrees with the order clients saw"),
    NO_OVERDRAFT("No account is overdrawn at any ledger time, and debt is repaid first"),
    AFFORDABLE("The debits that were accepted were affordable together"),
    BLOCKS("A block stops every debit that is asked for after its answer"),
    TERMS("No debit takes what payout terms withhold, and `payable` follows the payments' facts"),
    FRESH_READS("A read holds all that was acknowledged before it, and nothing unsent"),
    TRUE_REFUSALS("Every refusal was true while its request was open"),
    FACTS("A payment only moves forward, and its money follows its facts"),
    HEALING("A fact that was only listed is found, whatever else the list holds"),
    EXCEPTIONS("A payment has the exceptions that its facts call for, each listed once"),
    HOLDS("A hold ends once, and a transaction is reversed once"),
    SNAPSHOTS("A snapshot holds all that was acknowledged before it, and never changes"),
    LISTS("Statements, payment lists and the feed neither skip nor repeat"),
    SEARCHES("A search finds exactly what has its reference or its charge"),
    TRIAL_BALANCE("A trial balance sums exactly the entries of its period"),
    DATES("No brief jump of the clocks dates a transaction in the future"),
    ACCESS("An API key works until it is revoked, and then on no node"),
    PAYMENTS_FIRST("Payments go on while one node is dead, and beside greedy and stalled callers"),
    RESTORE("A restored ledger has the same balances once callers have sent their requests again"),
    ARCHIVE("The archive alone restores the ledger"),
    AUDIT("The ledger's own audit and verify find nothing on any replica"),
    ONE_HISTORY(
            "No copy, old disk or operator's force request lets a second history start, or costs a sound replica its data"),
    RECOVERY("No node stops without a cause, and all serve again after the faults");

    private final String text;

    Promise(String text) {
        this.text = text;
    }

    /** Whether only a particular fault or scenario puts it to the test, so that other runs' reports leave it out. */
    boolean isOccasional() {
        return this == ONE_HISTORY || this == PAYMENTS_FIRST || this == RESTORE || this == ARCHIVE || this == DATES
                || this == ORDERS || this == BLOCKS || this == TERMS || this == SEARCHES || this == TRIAL_BALANCE;
    }

    public String text() {
        return text;
    }
}
