package org.payledger.tools.bench;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * A run's accounts, by number: the customers, then the merchants, then the fee and dispute accounts. Their ids share a
 * random prefix, so that runs and machines never use each other's accounts.
 */
final class Population {
    /** Enough for no payment ever to be refused. */
    static final long CUSTOMER_OPENING_BALANCE = 100_000_000_000L;
    private static final int PREFIXES = 36 * 36 * 36 * 36 * 36;

    private final Workload workload;
    private final String prefix = Integer.toString(PREFIXES + ThreadLocalRandom.current().nextInt(35 * PREFIXES), 36);
    private final double[] cumulativeWeights;
    private final Books customerBooks;
    private final Books sharedBooks;
    private final long[] builtInOpening = new long[2];

    Population(Workload workload, int loops) {
        this.workload = workload;
        customerBooks = new Books(workload.customers(), 1);
        sharedBooks = new Books(workload.merchants() + builtInOpening.length, loops);
        cumulativeWeights = new double[workload.merchants()];
        double sum = 0;
        for (int rank = 0; rank < cumulativeWeights.length; rank++) {
            sum += 1.0 / (rank + 1);
            cumulativeWeights[rank] = sum;
        }
    }

    boolean isCustomer(int account) {
        return account < workload.customers();
    }

    boolean isBuiltIn(int account) {
        return account >= fees();
    }

    int fees() {
        return workload.customers() + workload.merchants();
    }

    int disputes() {
        return fees() + 1;
    }

    int size() {
        return disputes() + 1;
    }

    /** The merchant that gets the least ordinary traffic. */
    int flashMerchant() {
        return fees() - 1;
    }

    int drawMerchant(RandomGenerator random) {
        return workload.customers() + switch (workload.spread()) {
            case ONE -> 0;
            case UNIFORM -> random.nextInt(workload.merchants());
            case ZIPF -> {
                int found = Arrays.binarySearch(cumulativeWeights,
                        random.nextDouble(cumulativeWeights[workload.merchants() - 1]));
                yield found >= 0 ? found : -found - 1;
            }
        };
    }

    String id(int account) {
        if (isCustomer(account)) return prefix + "-c" + account;
        if (!isBuiltIn(account)) return prefix + "-m" + (account - workload.customers());
        return (account == fees() ? "fees:" : "disputes:") + workload.currency();
    }

    long opening(int account) {
        if (isBuiltIn(account)) return builtInOpening[account - fees()];
        return isCustomer(account) ? CUSTOMER_OPENING_BALANCE : 0;
    }

    /** Notes what a built-in account held before the load began. */
    void found(int builtIn, long balance) {
        builtInOpening[builtIn - fees()] = balance;
    }

    void sent(int loop, int account, long change) {
        books(account).sent(isCustomer(account) ? 0 : loop, index(account), change);
    }

    void acknowledged(int loop, int account, long change) {
        books(account).acknowledged(isCustomer(account) ? 0 : loop, index(account), change);
    }

    boolean touched(int account) {
        return books(account).touched(index(account));
    }

    Books.Start beginRead(int account) {
        return books(account).beginRead(index(account));
    }

    /** The balances that a read may show, if it began at {@code start} and has just ended. */
    Books.Range endRead(int account, Books.Start start) {
        Books.Range change = books(account).endRead(index(account), start);
        return new Books.Range(Math.max(0, opening(account) + change.least()), opening(account) + change.most());
    }

    private Books books(int account) {
        return isCustomer(account) ? customerBooks : sharedBooks;
    }

    private int index(int account) {
        return isCustomer(account) ? account : account - workload.customers();
    }
}
