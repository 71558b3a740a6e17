package org.payledger.tools.bench;

import java.util.SplittableRandom;

/**
 * One loop's random payments, from its own slice of the customers. Their accounts are drawn many at a time, and their
 * books are fetched together, so that the waits for memory overlap.
 */
final class Draws {
    private static final double LOG_MEDIAN_AMOUNT = Math.log(2500);
    private static final double LOG_AMOUNT_DEVIATION = 1.1;
    private static final int AHEAD = 64;

    private final int loop;
    private final int firstCustomer;
    private final int customerLimit;
    private final Population population;
    private final SplittableRandom random;
    private final int[] customers = new int[AHEAD];
    private final int[] merchants = new int[AHEAD];
    private int next = AHEAD;

    Draws(int loop, int loops, int allCustomers, Population population, SplittableRandom random) {
        this.loop = loop;
        this.population = population;
        this.random = random;
        firstCustomer = (int) ((long) allCustomers * loop / loops);
        customerLimit = (int) (allCustomers * (loop + 1L) / loops);
    }

    Payment payment(boolean flashSale) {
        if (next == AHEAD) drawAhead();
        int drawn = next++;
        long amount = amount();
        return new Payment(keyHigh(), keyLow(), customers[drawn],
                flashSale ? population.flashMerchant() : merchants[drawn],
                amount, Math.min(amount, 30 + amount * 29 / 1000));
    }

    int customer() {
        return random.nextInt(firstCustomer, customerLimit);
    }

    long amount() {
        return Math.clamp((long) Math.exp(random.nextGaussian(LOG_MEDIAN_AMOUNT, LOG_AMOUNT_DEVIATION)), 1,
                10_000_000L);
    }

    /** With {@link #keyLow}, a random UUID. */
    long keyHigh() {
        return (random.nextLong() & ~0xf000L) | 0x4000L;
    }

    long keyLow() {
        return (random.nextLong() >>> 2) | Long.MIN_VALUE;
    }

    private void drawAhead() {
        for (int i = 0; i < AHEAD; i++) {
            customers[i] = customer();
            merchants[i] = population.drawMerchant(random);
        }
        for (int i = 0; i < AHEAD; i++) {
            population.fetch(loop, customers[i]);
            population.fetch(loop, merchants[i]);
        }
        next = 0;
    }
}
