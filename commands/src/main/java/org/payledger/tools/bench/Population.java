package org.payledger.tools.bench;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A run's accounts, by number: the customers, then the merchants, then the fee and dispute accounts. The customers' ids
 * share a random prefix, so that no other generator uses them. So do the merchants', unless a team shares them.
 */
final class Population {
    /** Enough for no payment ever to be refused. */
    static final long CUSTOMER_OPENING_BALANCE = 100_000_000_000L;
    private static final int PREFIXES = 36 * 36 * 36 * 36 * 36;

    private final Workload workload;
    private final String prefix = Integer.toString(PREFIXES + ThreadLocalRandom.current().nextInt(35 * PREFIXES), 36);
    private final String customerPrefix = prefix + "-c";
    private final String merchantPrefix;
    private final Zipf popularity;
    private final Books customerBooks;
    private final Books sharedBooks;
    private final long[] builtInOpening = new long[2];
    /** Whether other generators have paid the merchants amounts that are not in these books. */
    private volatile boolean partial;

    /** @param run the name under which a team shares its merchants */
    Population(Workload workload, int loops, @Nullable String run) {
        this.workload = workload;
        customerBooks = new Books(workload.customers(), 1);
        sharedBooks = new Books(workload.merchants() + builtInOpening.length, loops);
        popularity = new Zipf(workload.merchants());
        partial = run != null;
        merchantPrefix = Objects.requireNonNullElse(run, prefix) + "-m";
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
            case ZIPF -> popularity.draw(random);
        };
    }

    /** Making an id is cheaper than fetching it from memory. */
    String id(int account) {
        if (isBuiltIn(account)) return (account == fees() ? "fees:" : "disputes:") + workload.currency();
        String owner = isCustomer(account) ? customerPrefix : merchantPrefix;
        if (!workload.longNames()) return owner + index(account);
        var bits = new SplittableRandom((long) owner.hashCode() << Integer.SIZE | index(account));
        return new UUID(bits.nextLong(), bits.nextLong()).toString();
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

    /** Brings an account's books into the processor's cache. */
    void fetch(int loop, int account) {
        books(account).fetch(isCustomer(account) ? 0 : loop, index(account));
    }

    boolean touched(int account) {
        return books(account).touched(index(account));
    }

    Books.Start beginRead(int account) {
        return books(account).beginRead(index(account));
    }

    /**
     * The balances that a read may show, if it began at {@code start} and has just ended. A generator takes from a
     * shared account only what it has put in, so the others can raise its balance but never lower it.
     */
    Books.Range endRead(int account, Books.Start start) {
        Books.Range change = books(account).endRead(index(account), start);
        return new Books.Range(Math.max(0, opening(account) + change.least()),
                partial && !isCustomer(account) ? Long.MAX_VALUE : opening(account) + change.most());
    }

    /** What was added to each account that is not a customer's. Only a request that was given up makes that a range. */
    List<Books.Range> sharedChanges() {
        return IntStream.range(0, index(size()))
                .mapToObj(account -> sharedBooks.endRead(account, sharedBooks.beginRead(account))).toList();
    }

    /** Books the {@link #sharedChanges} of all other generators. Call it while no loop is sending. */
    void complete(List<List<Books.Range>> others) {
        for (List<Books.Range> changes : others) {
            for (int account = 0; account < index(size()); account++)
                sharedBooks.include(account, changes.get(account));
        }
        partial = false;
    }

    private Books books(int account) {
        return isCustomer(account) ? customerBooks : sharedBooks;
    }

    private int index(int account) {
        return isCustomer(account) ? account : account - workload.customers();
    }
}
