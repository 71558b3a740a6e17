package org.payledger.net;

/**
 * The calls for this node that came in one packet. Their answers leave in one too, as soon as the last is ready. So a caller's pace
 * bounds the packets in both directions.
 */
final class Arrival {
    final Link link;
    private int unanswered;

    Arrival(Link link) {
        this.link = link;
    }

    void add() {
        unanswered++;
    }

    /** Counts an answer, and returns whether it was the last. */
    boolean answer() {
        return --unanswered == 0;
    }
}
