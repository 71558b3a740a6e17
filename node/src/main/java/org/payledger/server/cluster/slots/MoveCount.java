package org.payledger.server.cluster.slots;

import org.payledger.ledger.gateway.moves.Pause;

/**
 * How many moves to make at once. Together they can take all the time of busy machines, and then every pause is long however small the
 * move. So the count grows only while pauses are short, and settles where about one in nine is not.
 */
final class MoveCount {
    private static final long LONG_PAUSE_MICROS = 400_000;
    /** Between regions every pause is long, and fewer moves would make none shorter. */
    private static final int LEAST = 8;
    /** All their keys pass through one node. */
    private static final int MOST = 64;
    private static final double RISE = 0.25;
    private static final double FALL = 2;

    private double count = LEAST;

    int most() {
        return (int) count;
    }

    /** @param underWay how many moves there were as this one ended. Short pauses say nothing of a count that is not used */
    void note(Pause pause, int underWay) {
        if (pause.micros() > LONG_PAUSE_MICROS) count = Math.max(LEAST, count - FALL);
        else if (2 * underWay > count) count = Math.min(MOST, count + RISE);
    }
}
