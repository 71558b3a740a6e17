package org.payledger.ledger.shard;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Sums;

/** This shard's part of an account, while one log entry or read works on it. */
final class Account {
    final String id;
    final byte[] key;
    final AccountKind kind;
    final String currency;
    AccountRow.Role role;
    Sums sums;
    Counters counters;
    long lastPosition;
    long lastTime;
    int unmarked;

    /** What the store holds; null for a new part. */
    @Nullable
    AccountRow stored;
    /** Whether it has been handed out since it was last saved, and so may have changed. */
    boolean inUse = true;

    Account(String id, byte[] key, AccountRow row, boolean isStored) {
        this.id = id;
        this.key = key;
        kind = row.kind();
        currency = row.currency();
        role = row.role();
        sums = row.sums();
        counters = row.counters();
        lastPosition = row.lastPosition();
        lastTime = row.lastTime();
        unmarked = row.unmarked();
        stored = isStored ? row : null;
    }

    AccountRow row() {
        return new AccountRow(kind, currency, role, sums, counters, lastPosition, lastTime, unmarked);
    }

    int slot() {
        return RowKeys.slotOf(key);
    }

    boolean isHome() {
        return role instanceof AccountRow.AtHome;
    }

    Home home() {
        return atHome().home();
    }

    AccountRow.AtHome atHome() {
        return (AccountRow.AtHome) role;
    }

    void setHome(Home home) {
        role = new AccountRow.AtHome(home, atHome().links(), atHome().activeLinks());
    }

    Exact debt() {
        return isHome() ? home().debt() : Exact.ZERO;
    }

    Exact rights() {
        Exact rights = sums.rights(counters);
        return isHome() ? rights.add(Exact.valueOf(home().creditLimit())) : rights;
    }

    /** On a part that is not the home: takes in the home's counters. */
    void receive(Counters home) {
        counters = counters.receive(counters.dueFrom(home));
    }
}
