package org.payledger.tools.drill;

import java.util.SplittableRandom;
import java.util.UUID;
import org.payledger.client.model.NewPayment;

/** The payments of a drill, each a pure function of the seed and its number. */
record Script(long seed, int payments) {
    static final String CURRENCY = "USD";
    static final long OPENING_BALANCE = 1_000_000_000;

    int customers() {
        return Math.max(50, payments / 20);
    }

    int merchants() {
        return Math.clamp(payments / 100, 20, 40_000);
    }

    /** The first few customers keep withdrawing all their money, so some of their payments are refused. */
    int spendthrifts() {
        return Math.min(customers() / 10, 100);
    }

    static String customer(int number) {
        return "customer-" + number;
    }

    static String merchant(int number) {
        return "merchant-" + number;
    }

    String key(int number) {
        var random = random(number).split();
        return new UUID(random.nextLong(), random.nextLong()) + "/" + number;
    }

    static int numberOf(String key) {
        return Integer.parseInt(key.substring(key.indexOf('/') + 1));
    }

    NewPayment payment(int number) {
        var random = random(number);
        String customer = customer(random.nextInt(customers()));
        int merchant = (int) Math.pow(merchants() + 1, random.nextDouble()) - 1;
        long amount = 1 + (long) Math.exp(random.nextGaussian(8, 1.2));
        return new NewPayment(customer, merchant(merchant), amount, amount * 29 / 1_000, CURRENCY);
    }

    /** Whether the processor is charged by key while the payment is still on its way, so that the two race. */
    boolean races(int number) {
        return number % 10 == 0 && random(number).nextInt(customers()) >= spendthrifts();
    }

    /** How long before its payment a racing charge is sent: from nothing to half a second, mostly little. */
    long headStartMillis(int number) {
        return (1L << (number / 10 % 10)) - 1;
    }

    private SplittableRandom random(int number) {
        return new SplittableRandom((seed << 32) + number);
    }
}
