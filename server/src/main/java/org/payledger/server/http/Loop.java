package org.payledger.server.http;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.payledger.ledger.gateway.Gateway;

/** What the connections of one event loop share. Only that loop changes it. */
final class Loop {
    private final EventLoop eventLoop;
    private final Gateway gateway;
    private final int budgetBytes;
    private final Queue<Connection> answered = new ArrayDeque<>();
    private final Runnable sendAnswers = this::sendAnswers;
    private final Admission admission = new Admission();
    private boolean sendScheduled;
    private int inFlightBytes;
    private long unreadBytes;

    Loop(EventLoop eventLoop, Gateway gateway, int budgetBytes) {
        this.gateway = gateway;
        this.eventLoop = eventLoop;
        this.budgetBytes = budgetBytes;
    }

    EventLoop eventLoop() {
        return eventLoop;
    }

    Gateway gateway() {
        return gateway;
    }

    Admission admission() {
        return admission;
    }

    /** May be stale when read from another thread. */
    int inFlightBytes() {
        return inFlightBytes;
    }

    boolean reserve(int bytes) {
        if (inFlightBytes + bytes > budgetBytes) return false;
        inFlightBytes += bytes;
        return true;
    }

    void release(int bytes) {
        inFlightBytes -= bytes;
    }

    /** Counts answers that have yet to be written, and returns whether there are too many. */
    boolean addUnread(long bytes) {
        unreadBytes += bytes;
        return unreadBytes > Limits.UNREAD_BYTES;
    }

    /** Has the connection send after the work that is ready now, so that its answers share one system call. */
    void sendSoon(Connection connection) {
        answered.add(connection);
        if (!sendScheduled) {
            sendScheduled = true;
            eventLoop.execute(sendAnswers);
        }
    }

    private void sendAnswers() {
        sendScheduled = false;
        for (int left = answered.size(); left > 0; left--) {
            answered.remove().send();
        }
    }
}
