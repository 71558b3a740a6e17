package org.payledger.server.http;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.payledger.ledger.gateway.Gateway;

/** What the connections of one event loop share. Only that loop changes it. */
final class Loop {
    /** Refusals are made in advance, since under overload they outnumber the other answers. */
    static final Response FULL = Problem.overloaded("this node has too many requests in flight").response();
    static final Response BUSY = Problem.overloaded("this node is taking requests faster than it can answer them")
            .response();

    private final EventLoop eventLoop;
    private final Gateway gateway;
    private final int budgetBytes;
    private final Queue<Connection> answered = new ArrayDeque<>();
    private final Runnable sendAnswers = this::sendAnswers;
    private final Admission admission = new Admission();
    private final SequencedSet<Connection> strangers = new LinkedHashSet<>();
    private final Lag lag;
    private final RecentKeys recentKeys;
    private boolean sendScheduled;
    private int inFlightBytes;
    private long unreadBytes;

    Loop(EventLoop eventLoop, Gateway gateway, int budgetBytes, RecentKeys recentKeys) {
        this.recentKeys = recentKeys;
        this.gateway = gateway;
        this.eventLoop = eventLoop;
        lag = new Lag(tick -> eventLoop.schedule(tick, Lag.TICK_NANOS, TimeUnit.NANOSECONDS), System::nanoTime);
        this.budgetBytes = budgetBytes;
    }

    EventLoop eventLoop() {
        return eventLoop;
    }

    Gateway gateway() {
        return gateway;
    }

    /** Whether a whole request may go ahead. If so, call {@link #finished} when it has its answer. */
    boolean admit(Exchange exchange, long nanos) {
        Permission permission = exchange.endpoint.route().permission();
        // Operators and their probes must get through to a node that is overloaded.
        if (permission == Permission.ADMIN || (permission == Permission.PUBLIC && exchange.bodyLength() == 0)) {
            admission.force(exchange.reservedBytes);
        } else {
            exchange.keyMark = RecentKeys.mark(exchange.head.headers().get(Request.IDEMPOTENCY_KEY));
            exchange.repeats = recentKeys.contains(exchange.keyMark);
            if (!admission.admit(exchange.reservedBytes, exchange.repeats, lag.queueNanos(nanos), nanos)) {
                lag.refused();
                return false;
            }
        }
        exchange.admittedBytes = exchange.reservedBytes;
        return true;
    }

    void finished(Exchange exchange, int status, long nanos) {
        if (exchange.admittedBytes == 0) return;
        admission.finished(exchange.admittedBytes, nanos);
        if (status != BUSY.status()) recentKeys.add(exchange.keyMark);
    }

    /** Notes a connection on which a body is arriving from a caller who has proved nothing yet. */
    void addStranger(Connection connection) {
        strangers.add(connection);
    }

    void removeStranger(Connection connection) {
        strangers.remove(connection);
    }

    /** May be stale when read from another thread. */
    int inFlightBytes() {
        return inFlightBytes;
    }

    /** Makes room by refusing strangers' uploads, the slowest first, so that they cannot keep others out. */
    boolean reserve(int bytes, Connection asker) {
        while (inFlightBytes + bytes > budgetBytes) {
            if (strangers.isEmpty() || strangers.getFirst().equals(asker)) return false;
            strangers.removeFirst().refuseUpload(FULL);
        }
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
