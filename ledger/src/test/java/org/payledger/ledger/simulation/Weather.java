package org.payledger.ledger.simulation;

import java.util.SplittableRandom;

/** How badly the world behaves. Chances are per frame. */
record Weather(double loss, double duplication, double lateness, long maxDelayMicros) {
    static final Weather CALM = new Weather(0, 0, 0, 500);

    static Weather random(SplittableRandom random) {
        return new Weather(sometimes(random, 0.1), sometimes(random, 0.3), sometimes(random, 0.1),
                random.nextLong(100, 20_000));
    }

    private static double sometimes(SplittableRandom random, double most) {
        return random.nextInt(4) == 0 ? 0 : random.nextDouble(most);
    }
}
