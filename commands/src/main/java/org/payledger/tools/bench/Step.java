package org.payledger.tools.bench;

import java.time.Duration;

/**
 * A stretch of load. The rate climbs through the first half of the warm-up, and only what is due after the warm-up is
 * measured.
 *
 * @param rate payments a second, or {@link #FLAT_OUT}
 * @param flashRate further payments a second to one quiet merchant, from halfway through the measured time
 * @param inFlight the most payments outstanding; flat out, there are always this many
 */
record Step(int rate, int flashRate, int inFlight, Duration warmUp, Duration measured) {
    static final int FLAT_OUT = 0;

    Step at(int newRate, Duration newWarmUp, Duration newMeasured) {
        return new Step(newRate, flashRate, inFlight, newWarmUp, newMeasured);
    }
}
