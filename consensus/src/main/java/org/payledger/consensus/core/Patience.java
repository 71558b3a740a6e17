package org.payledger.consensus.core;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * How long a replica bears a leader's silence. A <b>false alarm</b> is a silence that outlasted this, of a leader that was alive. On
 * full machines every leader has those, and each election adds to the backlog. So the second in a short time doubles the wait, and
 * the third doubles it again. None of this is needed for safety.
 */
final class Patience {
    private static final int MOST_DOUBLINGS = 2;
    /** In timeouts, as is the next. A longer silence was a failure, which more patience would only have prolonged. */
    private static final int LONGEST_FALSE_ALARM = 10;
    private static final int REMEMBERED = 1500;

    private final long timeout;
    /** When each node was last heard, if it led then. */
    private final Map<Integer, Long> ledAt = new HashMap<>();
    private final ArrayDeque<Long> falseAlarms = new ArrayDeque<>();

    Patience(long timeout) {
        this.timeout = timeout;
    }

    long nanos(long now) {
        while (!falseAlarms.isEmpty() && now - falseAlarms.getFirst() > REMEMBERED * timeout)
            falseAlarms.removeFirst();
        return timeout << Math.max(0, falseAlarms.size() - 1);
    }

    void heard(int node, Message message, long now) {
        boolean leads = message instanceof Message.Append || message instanceof Message.Offer;
        Long before = leads ? ledAt.put(node, now) : ledAt.remove(node);
        if (before != null && now - before > nanos(now) && now - before <= LONGEST_FALSE_ALARM * timeout)
            countFalseAlarm(now);
    }

    void countFalseAlarm(long now) {
        if (falseAlarms.size() > MOST_DOUBLINGS) falseAlarms.removeFirst();
        falseAlarms.addLast(now);
    }
}
