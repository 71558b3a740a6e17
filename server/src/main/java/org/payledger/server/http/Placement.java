package org.payledger.server.http;

import java.util.List;
import java.util.function.IntSupplier;

/**
 * Chooses the loop for each new connection. Loops take turns, but a busy one sits out a turn for each thousand requests a
 * second that it serves. A stream may bring half of what a loop can do, so two must not share a loop while another is idle,
 * whatever connections came between them. Only the acceptor's loop uses this.
 */
final class Placement {
    static final int REVIEW_MILLIS = 500;
    private static final int REQUESTS_FOR_TURN = 500;

    private final List<IntSupplier> requests;
    private final int[] reviewed;
    private final int[] turnsHad;
    private int last;

    /** @param requests for each loop, how many it has started, which may wrap around */
    Placement(List<IntSupplier> requests) {
        this.requests = requests;
        reviewed = new int[requests.size()];
        turnsHad = new int[requests.size()];
    }

    /** Call it every {@link #REVIEW_MILLIS}. */
    void review() {
        for (int loop = 0; loop < reviewed.length; loop++) {
            int started = requests.get(loop).getAsInt();
            turnsHad[loop] = (started - reviewed[loop]) / REQUESTS_FOR_TURN;
            reviewed[loop] = started;
        }
    }

    int nextLoop() {
        int best = (last + 1) % turnsHad.length;
        for (int later = 2; later <= turnsHad.length; later++) {
            int loop = (last + later) % turnsHad.length;
            if (turnsHad[loop] < turnsHad[best]) best = loop;
        }
        turnsHad[best]++;
        last = best;
        return best;
    }
}
