package org.payledger.tools.importer;

import org.payledger.codec.Exact;

/**
 * The counts of all that has been applied.
 *
 * <p>An account's <b>gross</b> is the sum of the sizes of its entries. It only grows, so all accounts have been checked since their last
 * entries exactly if the grosses that they had at their last checks add up to the journals'. That needs no note for each entry.
 *
 * @param records without repeats
 * @param timeMicros that of the last record, or 0
 * @param accounts how many records have created
 * @param checkedAccounts how many of those have been checked at least once
 * @param checkedGross of the accounts that need a check
 */
record Tally(long records, long timeMicros, long accounts, long checkedAccounts, Exact checkedGross) {
    static final Tally NONE = new Tally(0, 0, 0, 0, Exact.ZERO);

    Tally withRecords(long more, long lastMicros, long created) {
        return new Tally(records + more, lastMicros, accounts + created, checkedAccounts, checkedGross);
    }

    Tally withChecks(long firstChecks, Exact moreGross) {
        return new Tally(records, timeMicros, accounts, checkedAccounts + firstChecks, checkedGross.add(moreGross));
    }
}
