package org.payledger.tools.chaos.load;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;

/**
 * The accounts of a run: many rich ones in dollars for the standard mix, and a few in euros that are always close to
 * empty. Shoppers are rich euro customers on every shard, so that the small merchants are split.
 */
public record Population(int customers, int merchants, int smallCustomers, int smallMerchants, int shoppers) {
    static final String PLAIN = "USD";
    static final String CONTENDED = "EUR";
    private static final long RICH = 1_000_000_000_000L;

    public Population(int customers, int merchants) {
        this(customers, merchants, 12, 6, 64);
    }

    public List<OpenAccount> accounts() {
        List<OpenAccount> all = new ArrayList<>();
        for (int i = 0; i < customers; i++)
            all.add(new OpenAccount("c" + i, "customer", PLAIN, RICH, 0));
        for (int i = 0; i < merchants; i++)
            all.add(new OpenAccount("m" + i, "merchant", PLAIN, 0, 0));
        for (int i = 0; i < shoppers; i++)
            all.add(new OpenAccount("shopper" + i, "customer", CONTENDED, RICH, 0));
        for (int i = 0; i < smallCustomers; i++)
            all.add(new OpenAccount("small-c" + i, "customer", CONTENDED, 2000, i % 3 == 0 ? 500 : 0));
        for (int i = 0; i < smallMerchants; i++)
            all.add(new OpenAccount("small-m" + i, "merchant", CONTENDED, 0, i % 3 == 0 ? 500 : 0));
        return all;
    }

    /** A payment of the standard mix, with a log-normal amount. */
    Pay payment(RandomGenerator random) {
        long amount = 1 + (long) Math.exp(random.nextGaussian(7.8, 1.1));
        return new Pay(newId(random), customer(random), merchant(random), amount, amount * 29 / 1000, PLAIN, null);
    }

    String customer(RandomGenerator random) {
        return "c" + random.nextInt(customers);
    }

    /** A log-uniform rank, which is Zipf's law with exponent 1 in continuous form. */
    String merchant(RandomGenerator random) {
        return "m" + ((int) Math.pow(merchants + 1, random.nextDouble()) - 1);
    }

    String shopper(RandomGenerator random) {
        return "shopper" + random.nextInt(shoppers);
    }

    String smallCustomer(RandomGenerator random) {
        return "small-c" + random.nextInt(smallCustomers);
    }

    String smallMerchant(RandomGenerator random) {
        return "small-m" + random.nextInt(smallMerchants);
    }

    String small(RandomGenerator random) {
        return random.nextBoolean() ? smallCustomer(random) : smallMerchant(random);
    }

    static String newId(RandomGenerator random) {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }
}
