package org.payledger.tools.bench;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What the ledger may say about some accounts: the credits and debits that were sent, and those that were acknowledged.
 * All four totals only grow. A read must hold everything acknowledged before it began, and nothing sent after it ended.
 *
 * <p>Each stripe of an account has one writing thread, so that a hot account costs the generator no contention.
 */
final class Books {
    private static final int CREDITS_SENT = 0;
    private static final int DEBITS_SENT = 1;
    private static final int CREDITS_ACKNOWLEDGED = 2;
    private static final int DEBITS_ACKNOWLEDGED = 3;
    private static final int TOTALS = 4;

    /** The acknowledged totals when a read began. */
    record Start(long credits, long debits) {}

    /** The changes since the run began that a read may show, both ends included. */
    record Range(long least, long most) {}

    private final AtomicLongArray[] stripes;

    Books(int accounts, int stripeCount) {
        stripes = new AtomicLongArray[stripeCount];
        for (int i = 0; i < stripeCount; i++) {
            stripes[i] = new AtomicLongArray(Math.multiplyExact(accounts, TOTALS));
        }
    }

    void sent(int stripe, int account, long change) {
        add(stripes[stripe], account * TOTALS + (change > 0 ? CREDITS_SENT : DEBITS_SENT), Math.abs(change));
    }

    void acknowledged(int stripe, int account, long change) {
        add(stripes[stripe], account * TOTALS + (change > 0 ? CREDITS_ACKNOWLEDGED : DEBITS_ACKNOWLEDGED),
                Math.abs(change));
    }

    /** Adds what other books have for an account. Call it while no thread writes. */
    void include(int account, Range change) {
        sent(0, account, change.least());
        acknowledged(0, account, change.least());
        sent(0, account, change.most() - change.least());
    }

    /** A read that the compiler may not leave out. */
    void fetch(int stripe, int account) {
        stripes[stripe].getOpaque(account * TOTALS + DEBITS_SENT);
    }

    boolean touched(int account) {
        return total(account, CREDITS_SENT) != 0 || total(account, DEBITS_SENT) != 0;
    }

    Start beginRead(int account) {
        return new Start(total(account, CREDITS_ACKNOWLEDGED), total(account, DEBITS_ACKNOWLEDGED));
    }

    Range endRead(int account, Start start) {
        return new Range(start.credits() - total(account, DEBITS_SENT), total(account, CREDITS_SENT) - start.debits());
    }

    private static void add(AtomicLongArray totals, int index, long amount) {
        totals.setRelease(index, totals.getPlain(index) + amount);
    }

    private long total(int account, int which) {
        long sum = 0;
        for (AtomicLongArray totals : stripes) {
            sum += totals.getAcquire(account * TOTALS + which);
        }
        return sum;
    }
}
